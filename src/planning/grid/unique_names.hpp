#pragma once

#include <fmt/core.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <set>
#include <string>
#include <unordered_map>

namespace wabp {

/// Issues names that differ from each other in more than letter case.
class UniqueNames {
 public:
  /// Returns `name`, with the suffix "-2", "-3" and so on if it was issued before.
  std::string issue_name(const std::string& name) {
    const auto [entry, is_new] = uses_.try_emplace(boost::to_lower_copy(name), NameUse{name});
    if (is_new) {
      return name;
    }
    for (NameUse& use = entry->second;;) {
      std::string candidate = fmt::format("{}-{}", name, ++use.count);
      if (uses_.try_emplace(boost::to_lower_copy(candidate), NameUse{candidate}).second) {
        numbered_names_.insert({use.first_name, candidate});
        return candidate;
      }
    }
  }

  /// Adds the issued names that depend on the order of the calls.
  void add_numbered_names(std::set<std::string>& names) const {
    names.insert(numbered_names_.begin(), numbered_names_.end());
  }

 private:
  struct NameUse {
    std::string first_name;
    std::size_t count = 1;
  };

  std::unordered_map<std::string, NameUse> uses_;
  std::set<std::string> numbered_names_;
};

}  // namespace wabp

#pragma once

#include <fmt/core.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <string>
#include <unordered_map>

namespace wabp {

/// Issues names that differ from each other in more than letter case.
class UniqueNames {
 public:
  /// Returns `name`, with the suffix "-2", "-3" and so on if it was issued before.
  std::string issue_name(const std::string& name) {
    std::size_t& use_count = use_counts_[boost::to_lower_copy(name)];
    if (++use_count == 1) {
      return name;
    }
    for (;; ++use_count) {
      std::string candidate = fmt::format("{}-{}", name, use_count);
      if (use_counts_.emplace(boost::to_lower_copy(candidate), 1).second) {
        return candidate;
      }
    }
  }

 private:
  std::unordered_map<std::string, std::size_t> use_counts_;
};

}  // namespace wabp

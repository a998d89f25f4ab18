#pragma once

#include <algorithm>
#include <boost/algorithm/cxx11/any_of.hpp>
#include <functional>

#include "common/core/config.hpp"
#include "common/wire/authority_messages.hpp"

namespace wabp {

using boost::algorithm::any_of_equal;

/// Most distinct witnesses in one WitnessSet.
inline constexpr std::size_t kMaxJointWitnesses = 2 * kMaxWitnesses;

inline std::size_t get_master_index(Epoch epoch) { return to_underlying(epoch) % 2; }

inline bool has_witness(const WitnessSet& witnesses, NodeId node) {
  return any_of_equal(witnesses.members, node) || any_of_equal(witnesses.previous_members, node);
}

inline bool have_same_members(const WitnessList& first, const WitnessList& second) {
  return std::is_permutation(first.begin(), first.end(), second.begin(), second.end());
}

/// Returns the largest value that a majority of `values` reach, or zero if there are none. Reorders `values`.
template <class Values>
typename Values::value_type select_majority_value(Values& values) {
  if (values.empty()) {
    return {};
  }
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>(values.size() / 2);
  std::nth_element(values.begin(), middle, values.end(), std::greater<>());
  return *middle;
}

/// Returns the largest value of `get_value(witness)` that a quorum of `witnesses` reach.
template <class Getter>
auto compute_quorum_value(const WitnessSet& witnesses, Getter get_value) {
  const auto compute_majority_value = [&](const WitnessList& members) {
    StaticVector<std::invoke_result_t<Getter, NodeId>, kMaxWitnesses> values;
    std::transform(members.begin(), members.end(), std::back_inserter(values), get_value);
    return select_majority_value(values);
  };
  const auto value = compute_majority_value(witnesses.members);
  return witnesses.previous_members.empty() ? value
                                            : std::min(value, compute_majority_value(witnesses.previous_members));
}

/// Returns the element of `entries` for `witness`. If there is none, adds one or reuses the one that ends first.
template <class Entries>
auto& find_or_replace_entry(Entries& entries, NodeId witness) {
  using Entry = typename Entries::value_type;
  const auto entry =
      std::find_if(entries.begin(), entries.end(), [&](const Entry& other) { return other.witness == witness; });
  if (entry != entries.end()) {
    return *entry;
  }
  if (entries.size() == entries.capacity()) {
    entries.erase(std::min_element(entries.begin(), entries.end(),
                                   [](const Entry& left, const Entry& right) { return left.until < right.until; }));
  }
  return entries.emplace_back(Entry{.witness = witness});
}

}  // namespace wabp

#pragma once

#include <bit>
#include <vector>

#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// Each node's next wakeup time, in a tournament tree. Ties go to the lower identifier.
class WakeupSchedule {
 public:
  struct Wakeup {
    Timestamp time = kNever;
    NodeId node{};
  };

  explicit WakeupSchedule(std::size_t node_count) : leaf_count_(std::bit_ceil(node_count)), tree_(2 * leaf_count_) {}

  const Wakeup& get_earliest() const { return tree_[1]; }
  Timestamp get_time(NodeId node) const { return tree_[leaf_count_ + to_underlying(node)].time; }

  void set_time(NodeId node, Timestamp time) {
    std::size_t index = leaf_count_ + to_underlying(node);
    tree_[index] = {time, node};
    for (index /= 2; index > 0; index /= 2) {
      const std::size_t left = 2 * index;
      tree_[index] = tree_[left + static_cast<std::size_t>(tree_[left + 1].time < tree_[left].time)];
    }
  }

 private:
  std::size_t leaf_count_;
  std::vector<Wakeup> tree_;
};

}  // namespace wabp

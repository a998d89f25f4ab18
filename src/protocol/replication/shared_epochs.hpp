#pragma once

#include <atomic>
#include <map>

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// The highest epoch of each of a node's areas. Both threads raise it, without a lock or an allocation.
class SharedEpochs {
 public:
  explicit SharedEpochs(const std::vector<AreaId>& areas) {
    for (const AreaId area : areas) {
      epochs_.try_emplace(area);
    }
  }

  /// Returns the previous value. `area` must be one of the constructor's.
  Epoch raise_epoch(AreaId area, Epoch epoch) {
    std::atomic<Epoch>& shared_epoch = epochs_.at(area);
    Epoch previous_epoch = shared_epoch;
    while (previous_epoch < epoch && !shared_epoch.compare_exchange_weak(previous_epoch, epoch)) {
    }
    return previous_epoch;
  }

  /// Raises each epoch, here and in `state`, to the higher of the two. Returns whether `state` changed.
  bool merge_epochs(LogState& state) {
    bool has_changed = false;
    for (const auto& [area, shared_epoch] : epochs_) {
      Epoch& stored_epoch = state.highest_epochs[area];
      if (const Epoch epoch = raise_epoch(area, stored_epoch); epoch > stored_epoch) {
        stored_epoch = epoch;
        has_changed = true;
      }
    }
    return has_changed;
  }

 private:
  std::map<AreaId, std::atomic<Epoch>> epochs_;
};

}  // namespace wabp

#pragma once

#include "protection/rule/alignment.hpp"
#include "protection/rule/record_summary.hpp"

namespace wabp {

/// Retains that a branch is misaligned while a disturbance keeps its checkpoints from showing it.
class AlignmentLatch {
 public:
  /// No record may be missing.
  void add_records(Tick tick, ZoneRecords records) {
    const RecordSummary summary(records);
    // A fault can outlast the direction elements' memory.
    const bool has_overcurrent = std::ranges::any_of(records, [](const TerminalRecord* record) {
      return !record->checkpoints.empty() && record->checkpoints.front().has_overcurrent();
    });
    if (summary.has_disturbed_terminal() || summary.has_undervoltage() || has_overcurrent ||
        !summary.has_usable_evidence()) {
      disturbed_tick_ = tick;
    } else if (std::chrono::abs(tick - disturbed_tick_) >
               (std::ssize(records[0]->checkpoints) + 1) * kCheckpointInterval) {
      // No checkpoint is from a disturbance.
      is_set_ = is_misaligned(records);
    }
  }

  bool is_set() const { return is_set_; }

 private:
  Tick disturbed_tick_;
  bool is_set_ = false;
};

}  // namespace wabp

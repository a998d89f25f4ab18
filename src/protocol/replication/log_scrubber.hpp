#pragma once

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// Verifies a whole log in bounded steps: once after it is opened, and then periodically. Its functions throw
/// CorruptionError at any damage.
class LogScrubber {
 public:
  /// `entry_count` is the length of the log when it was opened.
  LogScrubber(LogStore& store, std::uint64_t entry_count) : store_(store), last_sequence_(entry_count) {}

  /// `entry_count` is the present length of the log, which must have no uncommitted records.
  void run_step(std::uint64_t entry_count, Timestamp now);
  /// Verifies the remaining records of the present pass and their index rows at once.
  void verify_remaining_records();

  /// True once the first pass is complete.
  bool is_log_verified() const { return is_log_verified_; }
  Timestamp get_next_deadline(Timestamp now) const;

 private:
  bool has_remaining_records() const { return position_.entry_count < last_sequence_; }
  void verify_next_records();

  LogStore& store_;
  /// The present pass has verified the records up to `position_`, which hold `decision_count_` decisions.
  std::uint64_t last_sequence_;
  LogPosition position_;
  std::uint64_t decision_count_ = 0;
  /// Unset during a pass.
  std::optional<Timestamp> next_pass_at_ = Timestamp{};
  bool is_log_verified_ = false;
};

}  // namespace wabp

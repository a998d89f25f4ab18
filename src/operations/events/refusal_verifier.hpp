#pragma once

#include <future>

#include "operations/history/merged_history.hpp"

namespace wabp {

/// A substation that gets no confirmation refuses every pickup, and only the masters' coverage tells which of those
/// refusals count. This class asks the history, on a thread of its own because the disk may stall.
class RefusalVerifier {
 public:
  /// `log` is the master's own, which has merged each refusal that is added.
  explicit RefusalVerifier(HistorySource log) : log_(std::move(log)) {}

  /// Returns whether `entry` is such a refusal.
  static bool needs_verification(const LogEntry& entry, const AreaConfig& area);

  /// Each `now` is a monotonic time.
  void add_refusal(const RefusalEntry& entry, Duration now);
  /// Returns the refusals that the history lists, and those for which it could not be read. Never blocks.
  std::vector<RefusalEntry> take_verified_refusals(Duration now);

 private:
  HistorySource log_;
  /// By the time at which the coverage of their windows has been logged.
  std::multimap<Duration, RefusalEntry> pending_refusals_;
  std::future<std::vector<RefusalEntry>> query_;
};

}  // namespace wabp

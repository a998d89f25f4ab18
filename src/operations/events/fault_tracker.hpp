#pragma once

#include "operations/history/decision_record.hpp"

namespace wabp {

struct FaultEvent {
  Window window;
  /// The row has only the refusals of substations.
  bool is_substation_refusal = false;
  /// The result of summarize_fault().
  OrderedJson summary;
  /// The outcome of the row's previous event. Empty in its first.
  std::string previous_outcome;
};

/// Turns a master's entries, as they arrive, into the rows that `wabp decisions` will list.
class FaultTracker {
 public:
  /// The time for which a row that is no success waits for entries that would change it.
  static constexpr Duration kSettlingTime = 300ms;
  static constexpr std::size_t kMaxWindowCount = 4096;

  /// `catalog` must outlive the tracker.
  explicit FaultTracker(const AreaCatalog& catalog)
      : catalog_(catalog), grouper_(catalog.get_area().timing.window_length) {}

  /// `entry` must have a window, and `bytes` is its encoding. `now` is a monotonic time. With `is_context`, the entry
  /// causes no event of its own, but counts in the row of another entry.
  void add_entry(const LogEntry& entry, ByteSpan bytes, Duration now, bool is_context = false);

  /// Returns the rows that are new, or whose outcome has changed, oldest first.
  std::vector<FaultEvent> take_events(Duration now);

 private:
  struct TrackedWindow {
    FaultHistory history;
    Duration settles_at{};
    /// Empty until a row with this window has been reported.
    std::string reported_outcome;
    /// Of that report. A late row gains a substation with each proof.
    std::size_t reported_missing_count = 0;
    bool is_context = true;
  };

  /// Returns the row that contains the entries of `window`.
  FaultHistory find_row(const Window& window) const;
  /// Returns false if the row of `window` has yet to settle.
  bool report_row(const Window& window, Duration now, std::vector<FaultEvent>& events);

  const AreaCatalog& catalog_;
  FaultGrouper grouper_;
  std::map<Window, TrackedWindow> windows_;
  /// The keys of `windows_` in the order of their arrival.
  std::deque<Window> arrivals_;
  std::set<Window> changed_windows_;
};

}  // namespace wabp

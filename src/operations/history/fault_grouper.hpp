#pragma once

#include <deque>
#include <functional>

#include "operations/history/fault_history.hpp"
#include "operations/history/log_page.hpp"

namespace wabp {

/// A decision overrides an unexplained differential that began at most this long before it. Local relays clear a fault
/// in less time.
inline constexpr std::chrono::seconds kMaxContinuationTime{1};

/// Joins the windows of one fault into one row. A row depends only on the windows near it, and so not on the range or
/// the order of a query.
class FaultGrouper {
 public:
  /// Returns the next window, or nullopt after the last.
  using WindowReader = std::function<std::optional<FaultHistory>()>;

  /// `max_window_length` is the longest TimingSettings::window_length of any window's catalog.
  explicit FaultGrouper(Duration max_window_length);

  /// Returns the starts of the windows that determine each row with a window from `first` through `last`.
  TickInterval get_context_range(Tick first, Tick last) const;

  /// Returns the next row, in the order of `read_window`, which is ascending or descending by get_sort_key().
  std::optional<FaultHistory> read_row(const WindowReader& read_window);

 private:
  /// Fills `rows_` from the grouping interval that contains `windows_[next_index_]`.
  void group_next_interval(const WindowReader& read_window);
  bool append_window(const WindowReader& read_window);

  std::chrono::milliseconds max_window_length_;
  std::deque<FaultHistory> windows_;
  std::size_t next_index_ = 0;
  std::deque<FaultHistory> rows_;
};

}  // namespace wabp

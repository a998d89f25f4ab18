#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/fault_grouper.hpp"

namespace wabp {

/// Erases each refusal that a substation wrote only because no confirmation reached it, if `coverage` shows that the
/// masters observed it throughout the window. Their logs then hold the report of any fault. Also erases each refusal
/// of an outage, which is a gap.
void erase_superseded_refusals(FaultHistory& window, const AreaCoverage& coverage);

/// Returns whether `entry` is a master's refusal, and its peer in `area` covers each substation of the zone throughout
/// the window. The peer's log then holds the report of any fault.
bool is_observed_by_peer(const RefusalEntry& entry, const AreaConfig& area, const AreaCoverage& coverage,
                         const CatalogHistory& catalogs);

/// Removes from a sequence of windows each refusal that is_observed_by_peer(), if its master lacked frames, or saw only
/// the end of a fault that the peer had decided. It stays if the peer has refused too, or if it joins another row.
class PeerRefusalFilter {
 public:
  /// Returns is_observed_by_peer() for an entry of the given window.
  using Predicate = std::function<bool(const FaultHistory&, const RefusalEntry&)>;

  /// `max_window_length` is the longest TimingSettings::window_length of any window's catalog.
  explicit PeerRefusalFilter(Duration max_window_length);

  /// Returns the greatest distance between a window and another one that its result depends on.
  std::chrono::milliseconds get_context_length() const { return context_length_; }

  /// Returns the next window that keeps an entry. `read_window` is ascending or descending by get_sort_key().
  std::optional<FaultHistory> read_window(const FaultGrouper::WindowReader& read_window, const Predicate& is_observed);

 private:
  struct Report {
    Window window;
    NodeId reporter{};
    /// Nullopt for a decision.
    std::optional<RefusalReason> reason;
  };

  bool append_window(const FaultGrouper::WindowReader& read_window);
  bool is_in_context(const Window& first, const Window& second) const;
  /// Returns whether the zone's latest decision before `window` is recent, and `reporter` did not reach it.
  bool follows_missed_decision(const Window& window, NodeId reporter) const;
  bool has_peer_report(const FaultHistory& window, NodeId reporter) const;

  std::chrono::milliseconds context_length_;
  /// Read, and not yet returned.
  std::deque<FaultHistory> windows_;
  /// Of `windows_` and of the earlier windows in their context, in the same order.
  std::deque<Report> reports_;
  /// How many of `reports_` are of those earlier windows.
  std::size_t returned_report_count_ = 0;
};

}  // namespace wabp

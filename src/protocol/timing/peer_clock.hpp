#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/core/time.hpp"

namespace wabp {

/// The two directions of a route differ by less than this without queues.
inline constexpr Duration kMaxRouteAsymmetry = 8ms;

/// The least receive time minus send time of recent datagrams from and to a peer.
struct PathDelays {
  Duration inbound{};
  Duration outbound{};

  Duration get_round_trip() const { return inbound + outbound; }
  /// Returns the local clock minus the peer's, plus half of the path's asymmetry.
  Duration get_offset() const { return (inbound - outbound) / 2; }
};

/// What the datagrams of one peer show about the local clock. Times are monotonic.
class PeerClock {
 public:
  PeerClock() { minima_.fill(Duration::max()); }

  void on_datagram(Duration delay) { minima_.front() = std::min(minima_.front(), delay); }
  /// Forgets the datagrams of the oldest period.
  void rotate_minima();
  std::optional<Duration> get_inbound_delay() const;

  /// `holdover_error` is the sum of what holdover allows both clocks.
  void on_report(std::optional<Duration> outbound_delay, Duration holdover_error, Duration now);
  /// Takes the latest report as one of a good clock. Delays within `tolerance` count as those of the same route.
  void update_baseline(Duration tolerance);
  /// Takes a delay that has just fallen by over `tolerance`, faster than any drift, as that of a new route.
  void lower_baseline(Duration tolerance);
  void reset_baseline() { baseline_report_count_ = 0; }
  bool has_report(Duration now) const;

  // The rest require has_report().
  Duration get_offset() const { return delays_->get_offset(); }
  /// Returns the change of get_offset() since the baseline.
  Duration get_drift() const { return baseline_report_count_ > 0 ? get_offset() - baseline_.get_offset() : Duration{}; }
  /// Returns the largest magnitude of get_offset() that queues and asymmetry can cause if both clocks are within
  /// `error_bound` and their holdover errors. With `allows_queueing` false, the round trip counts as the least of the
  /// route.
  Duration get_offset_limit(Duration error_bound, bool allows_queueing) const;
  /// Returns whether one delay has fallen and the other risen by over `tolerance` and the holdover errors, which no
  /// queue can cause.
  bool has_drifted(Duration tolerance) const;
  /// Returns whether `step` has brought the offset nearer to zero or to its baseline.
  bool is_correction(Duration step) const;

 private:
  bool has_plausible_delays() const { return delays_ && std::min(delays_->inbound, delays_->outbound) >= Duration{}; }

  /// The least inbound delay of each recent period, newest first.
  std::array<Duration, 7> minima_{};
  std::optional<PathDelays> delays_;
  std::optional<PathDelays> previous_delays_;
  Duration reported_at_{};
  Duration holdover_error_{};
  Duration least_round_trip_ = Duration::max();
  /// The delays of the present route with a good clock, and the number of reports since it was chosen.
  PathDelays baseline_;
  std::size_t baseline_report_count_ = 0;
  /// Consecutive reports whose round trip was not the baseline's.
  int changed_report_count_ = 0;
};

}  // namespace wabp

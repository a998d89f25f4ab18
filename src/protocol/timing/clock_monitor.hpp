#pragma once

#include <optional>
#include <vector>

#include "common/core/alarm.hpp"
#include "common/core/clock_limits.hpp"
#include "common/core/config.hpp"
#include "common/core/coverage.hpp"
#include "common/wire/message.hpp"
#include "protocol/timing/peer_clock.hpp"
#include "protocol/timing/step_overlap.hpp"

namespace wabp {

/// A master's peers are many, so it can tell drift from changes of their paths. A substation's lines show its drift.
enum class ClockRole : std::uint8_t { substation, master };

/// A monotonic time from which every timeout has expired, however recently the host booted.
inline constexpr Duration kDistantPast = -24h;

/// Decides whether a node's clock can be trusted, from its steps, its synchronization and its peers' datagrams; see
/// docs/internals/clocks.md. The clock is bad after the start and after each fault, until the peers have had time to
/// contradict it.
class ClockMonitor {
 public:
  ClockMonitor(const AreaConfig& area, std::size_t peer_count, const ClockReading& start,
               ClockRole role = ClockRole::substation);

  /// Returns true if the clock stepped or turned bad since the previous call.
  bool detect_fault(const ClockReading& clock);
  /// Returns the step that the latest call of detect_fault() saw.
  Duration get_last_step() const { return last_step_; }
  /// Returns the sum of the steps since the clock was last good. If it never was, returns the offset that
  /// on_stale_heartbeat() has shown, or 0.
  Duration estimate_error() const { return trusted_until_ == Tick{} ? start_error_.value_or(Duration{}) : net_step_; }
  /// Returns the latest reading of the good clock, except those after a forward step that has since been undone.
  Tick get_trusted_until() const { return trusted_until_; }
  /// If the latest step over kMaxBridgedStep undid a forward step, returns the good readings between the two.
  TickInterval get_revoked_ticks() const { return revoked_ticks_; }
  const StepOverlap& get_step_overlap() const { return step_overlap_; }
  bool is_good() const { return is_good_; }
  /// Returns whether the clock is good, or is distrusted only for an error that is too small to misdate a log entry.
  bool is_approximately_right() const { return is_good_ || is_approximately_right_; }
  /// Returns whether the clock is distrusted, and its peers show it to be over kMaxBridgedStep behind.
  bool is_behind_peers() const;
  /// Timeouts are kept in monotonic time, which no step changes. The conversions use the latest reading.
  Duration get_monotonic_time() const { return last_reading_.monotonic; }
  Duration to_monotonic(Timestamp time) const { return last_reading_.monotonic + (time - last_reading_.time); }
  Timestamp to_timestamp(Duration monotonic) const {
    return last_reading_.time + (monotonic - last_reading_.monotonic);
  }
  /// For a process that replaces one whose clock was good.
  void trust_clock();
  /// While `is_missing`, a master trusts a step or a drift that its peers do not contradict.
  void set_holder_missing(bool is_missing) { is_holder_missing_ = is_missing; }
  /// Returns the errors that the good clock has if its paths are symmetric, or if it was right before a recent
  /// unconfirmed step or drift, plus get_holdover_error().
  ClockUncertainty get_uncertainty() const { return uncertainty_; }
  /// Returns how far the clock may have drifted, either way, while the kernel was not synchronized.
  Duration get_holdover_error() const;
  std::uint16_t get_holdover_error_us() const { return static_cast<std::uint16_t>(get_holdover_error() / 1us); }
  void raise_alarms(AlarmSet& alarms) const;

  void on_datagram(std::size_t peer_index, const Envelope& envelope) {
    peers_[peer_index].on_datagram(envelope.received_at - envelope.sent_at);
  }
  /// `age` is the receive time minus the send time of a datagram that was dropped for its age: at a substation, a
  /// heartbeat from a good clock, and at a master, any of a substation.
  void on_stale_heartbeat(Duration age);
  /// `outbound_delay` is the peer's get_inbound_delay(), or nullopt if the peer is no reference. `holdover_error` is
  /// its get_holdover_error().
  void on_peer_report(std::size_t peer_index, std::optional<Duration> outbound_delay, Duration holdover_error = {});
  std::optional<Duration> get_inbound_delay(std::size_t peer_index) const {
    return peers_[peer_index].get_inbound_delay();
  }

 private:
  /// Returns how many of the peers with a recent report satisfy `predicate`.
  template <class Predicate>
  std::size_t count_reports(Predicate predicate) const;
  /// Returns the `get_offset` of the largest magnitude that over half of the reports reach, or 0.
  Duration find_majority_offset(Duration (PeerClock::*get_offset)() const);
  bool is_contradicted(Duration majority_offset, std::size_t report_count) const;
  void on_large_step(Tick tick);
  /// The kernel reports synchronization for hours after the time daemon's last update, but raises its error meanwhile.
  void update_synchronization(const ClockReading& previous);
  /// Returns false if the clock is not synchronized, and must not be trusted without that.
  bool update_holdover(Duration elapsed);
  void rotate_minima();
  void update_state(Duration majority_offset);
  /// Each returns whether to trust the clock despite its steps or its drift, and then takes it as the new baseline.
  bool accept_steps(std::size_t report_count);
  bool accept_drift(std::size_t report_count);
  void add_unconfirmed_change(Duration change);
  void reset_drifted_baselines();
  void update_uncertainty(Duration majority_offset);

  Duration error_bound_;
  Duration offset_tolerance_;
  ClockRole role_;
  std::vector<PeerClock> peers_;
  /// Storage for find_majority_offset().
  std::vector<Duration> offsets_;
  ClockReading last_reading_;
  Duration last_step_{};
  Duration majority_offset_{};
  /// ClockReading::max_error at the start, or when the time daemon last lowered it.
  Duration updated_error_;
  /// The most that it has grown between two updates, which shows the time daemon's longest interval.
  std::optional<Duration> largest_error_growth_;
  bool is_synchronized_ = true;
  bool is_good_ = false;
  bool is_approximately_right_ = false;
  bool is_holder_missing_ = false;
  ClockUncertainty uncertainty_;
  /// Sum of the trusted steps and drifts that may have been errors.
  Duration unconfirmed_change_{};
  /// The time without synchronization whose drift the time daemon may not have corrected yet.
  Duration holdover_duration_{};
  /// Sum of the steps since the clock was last good.
  Duration net_step_{};
  /// The latest stale heartbeat's age, plus the steps since.
  std::optional<Duration> start_error_;
  Tick trusted_until_;
  /// Unlike `trusted_until_`, it falls once a backward step is trusted.
  Tick last_trusted_tick_;
  StepOverlap step_overlap_;
  /// From `trusted_until_` at the latest large forward step until the reading after it.
  TickInterval skipped_ticks_;
  TickInterval revoked_ticks_;
  // Monotonic times.
  Duration next_rotation_{};
  Duration next_comparison_{};
  Duration earliest_recovery_{};
  Duration unconfirmed_until_{};
  /// When accept_drift() last returned true.
  Duration last_drift_acceptance_{};
  /// Until this time, a step may correct an error that the clock had at the start.
  Duration starting_until_;
  /// When the peers' offset was last within `offset_tolerance_`, and the kernel's error within `error_bound_`.
  Duration last_agreement_;
  Duration last_synchronization_;
};

}  // namespace wabp

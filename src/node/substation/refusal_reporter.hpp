#pragma once

#include "node/substation/command_executor.hpp"
#include "node/substation/coverage_reporter.hpp"

namespace wabp {

/// Logs a refusal for each possible fault in one area's zones that no master can be expected to report.
class RefusalReporter {
 public:
  RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                  const CommandExecutor& executor, CoverageReporter& coverage);

  /// Call it for every tick that the substation measures.
  void on_records(Tick tick, std::span<const TerminalRecord> records);
  void on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat);
  void on_timer(Timestamp now, Timestamp drained_until);
  void on_clock_fault();
  bool is_holder_silent() const;
  /// Returns whether the heartbeats must tell the masters to allow for a refusal.
  bool has_recent_refusal() const;
  /// Returns whether no master has confirmed the first frames of a possible fault, so that only this process knows it.
  bool has_unconfirmed_suspect() const;
  /// Returns the start of the earliest suspect that is neither reported nor confirmed; Tick::max() if there is none.
  Tick get_first_pending_start() const;
  /// Returns SubstationHeartbeat::unshared_quiet_interval.
  std::optional<TickInterval> find_unshared_quiet_interval(std::size_t master_index) const;

 private:
  struct FaultCandidate {
    std::size_t zone_index = 0;
    Window window;
    Timestamp close_at;
    /// Monotonic: the window's start, and when the suspect is refused unless a master reports it.
    Duration opened_at{};
    Duration report_at{};
    /// get_clock_error() at the window's start.
    Duration clock_error{};
    /// The clock has been trusted since then, and the ticks were no repetition.
    bool is_date_reliable = false;
    /// The start that the fault rule gives, if the substation's own records identify the fault.
    std::optional<Tick> onset;
  };

  void detect_suspect(std::size_t zone_index, Tick tick, std::span<const TerminalRecord> records);
  void add_suspect(std::size_t zone_index, const Window& window, Tick tick);
  /// Returns whether the zone's last execution is that of a pickup from `start`; see FaultCandidate::onset.
  bool is_pickup_executed(std::size_t zone_index, Tick start, std::optional<Tick> onset) const;
  /// Returns the monotonic time at which the masters' silence becomes too long to be explained by lost heartbeats.
  Duration get_silence_deadline() const;
  void update_shared_zones(std::size_t master_index, const MasterHeartbeat& heartbeat);
  /// Returns how far distrusted steps have put the clock ahead, or 0 if that is less than kMaxTickRegression either
  /// way.
  Duration get_clock_error() const;
  void refuse_suspect(const FaultCandidate& suspect, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  const CommandExecutor& executor_;
  CoverageReporter& coverage_;
  /// For each of `zones_`, when its latest suspect window closes.
  std::vector<Tick> covered_until_;
  std::array<ZoneListing, 2> zone_listings_{ZoneListing(zones_), ZoneListing(zones_)};
  /// For each of `zones_`, whether each master has the same zone, as far as its heartbeats have shown.
  std::vector<std::array<bool, 2>> is_zone_shared_;
  Tick last_tick_;
  /// The latest trusted tick before a clock fault. No master covers the ticks of a distrusted clock.
  Tick repeated_until_;
  /// Oldest first.
  std::vector<FaultCandidate> suspects_;
  /// Each master's latest MasterHeartbeat::reported_until.
  std::array<Tick, 2> confirmed_until_{};
  // Monotonic times.
  Duration holder_heard_at_ = kDistantPast;
  /// Each master's latest heartbeat with a good clock.
  std::array<Duration, 2> masters_heard_at_;
  Duration last_refusal_at_ = kDistantPast;
};

}  // namespace wabp

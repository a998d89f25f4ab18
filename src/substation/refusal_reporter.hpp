#pragma once

#include "substation/command_executor.hpp"
#include "substation/restart_gap.hpp"

namespace wabp {

/// Logs a refusal for each possible fault in one area's zones that no master can be expected to report.
class RefusalReporter {
 public:
  RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                  const CommandExecutor& executor, Timestamp started_at);

  /// Call it for every tick that the substation measures.
  void on_records(Tick tick, std::span<const TerminalRecord> records);
  void on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat);
  void on_outage_notice(const OutageNotice& outage, Timestamp now);
  /// Refuses every zone up to the start of this process, if its predecessor may have lost a report too.
  void on_restart_notice(const RestartNotice& notice, Timestamp now);
  void on_coverage_notice(const CoverageNotice& notice, Timestamp now);
  /// Notes that the predecessor of this process has lost no report.
  void close_restart_gap() { restart_gap_.close_gap(); }
  bool has_restart_gap() const { return restart_gap_.is_open(); }
  void on_timer(Timestamp now, Timestamp drained_until);
  void on_clock_fault(Timestamp now);
  bool is_holder_silent(Timestamp now) const;
  /// Returns whether the heartbeats must raise Alarm::no_holder, so that the masters allow for a refusal.
  bool has_recent_refusal(Timestamp now) const;
  /// Returns whether no master has confirmed the first frames of a possible fault, so that only this process knows it.
  bool has_unconfirmed_suspect() const;

 private:
  struct UnreportedInterval {
    Tick from;
    Tick until;

    /// Adds the part of an interval that has not been reported yet.
    void extend(Tick added_from, Tick added_until);
  };

  struct Suspect {
    std::size_t zone_index = 0;
    Window window;
    Timestamp close_at;
    Timestamp report_at;
  };

  void detect_measurement_gap(Tick tick);
  void detect_suspect(std::size_t zone_index, Tick tick, std::span<const TerminalRecord> records);
  void add_suspect(std::size_t zone_index, const Window& window, Tick tick);
  /// Refuses every zone for the first window of `interval`, if it is not empty, and removes that window from it.
  void report_first_window(UnreportedInterval& interval, Timestamp now);
  /// Returns when the masters' silence becomes too long to be explained by lost heartbeats.
  Timestamp get_silence_deadline() const;
  Duration get_uptime() const { return station_.clock_monitor.get_monotonic_time() - start_monotonic_; }
  Tick get_start_tick(Timestamp now) const { return to_tick(now - get_uptime()); }
  /// Refuses every zone from `from`, or from the start of `restart_gap_`, until the start of this process.
  void refuse_before_start(Tick from, Timestamp now);
  void refuse_all_zones(Tick first_start, Tick last_start, RefusalReason reason, Timestamp now);
  void refuse_suspect(const Suspect& suspect, Timestamp now);
  /// `last_start` is the start of the last window that `refusal` covers.
  void log_refusal(const Refusal& refusal, Tick last_start, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  const CommandExecutor& executor_;
  /// For each of `zones_`, when its latest suspect window closes.
  std::vector<Tick> covered_until_;
  /// Oldest first.
  std::vector<Suspect> suspects_;
  Timestamp holder_heard_at_;
  /// Each master's latest MasterHeartbeat::reported_until.
  std::array<Tick, 2> confirmed_until_{};
  /// Each master's latest heartbeat with a good clock.
  std::array<Timestamp, 2> masters_heard_at_;
  Timestamp last_refusal_at_;
  std::optional<Tick> last_measured_tick_;
  Duration last_measured_monotonic_{};
  /// The time in which this process did not measure.
  UnreportedInterval gap_;
  /// On the masters' clock, so that a step of the local clock does not affect it.
  UnreportedInterval outage_;
  Duration start_monotonic_;
  RestartGap restart_gap_;
  Tick refused_before_start_from_ = Tick::max();
};

}  // namespace wabp

#pragma once

#include "common/core/config.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protocol/replication/byte_queue.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

/// Logs the changes of breaker positions, and a terminal's currents and voltages around each command, refusal and
/// opening in a disturbance. The masters merge these entries, so the recordings wait in memory while the area streams.
class DisturbanceRecorder {
 public:
  /// A chattering input gets no more entries in one kChatterInterval. Each disturbance starts a new interval.
  static constexpr int kMaxSwitchingCount = 10;

  /// Both must outlive the recorder.
  DisturbanceRecorder(const SubstationConfig& config, const StationMonitor& monitor);

  /// `log` must outlive the recorder. Earlier entries are dropped, because the replaced process logs them.
  void set_log(LogService& log) { log_ = &log; }
  /// Undoes the source's exchange of phases B and C, so that the recordings name them as the plant does.
  void set_acb_rotation(bool is_acb) { is_acb_ = is_acb; }
  /// `readings` must be the monitor's latest, and `records` are those of its tick.
  void add_tick(const Measurement& readings, std::span<const TerminalRecord> records);
  /// Like add_tick(), for a tick whose position changes the replaced process has logged.
  void restore_tick(const Measurement& readings, std::span<const TerminalRecord> records);
  /// Records the substation's terminals and breakers of the window's zone.
  void request_recording(const Window& window);
  /// The command that is being executed has sent a trip signal to `breaker`.
  void on_trip_signal(TerminalId breaker) { signaled_breakers_.push_back(breaker); }
  /// Call it before `command` is logged. Requests its recording, and logs its trip signals unless the verdict tells
  /// them.
  void on_command(const CommandEntry& command);
  /// Completes at most one recording for each tick since the previous call, and logs the entries that are due.
  void on_timer(Duration monotonic_time, bool is_streaming, bool is_picked_up);
  /// Logs what has been measured of each recording. Call it before an orderly exit.
  void flush_entries();
  /// Returns whether a recording needs further samples, and the source may still deliver them.
  bool is_recording(Timestamp now) const;

 private:
  struct Terminal {
    std::size_t bus_index = 0;
    double current_tolerance_pu = 0;
    /// The requested time that no entry covers yet. There is none unless `from` precedes `until`.
    Tick from;
    Tick until;
    Tick last_pickup;
    /// The latest valid position.
    std::optional<bool> is_closed;
    Tick changed_at;
    Tick last_valid_tick;
    /// The latest tick at which the position had been unknown for longer than a breaker travels.
    Tick last_unknown_tick;
    /// The time of the latest BreakerEvent::position_unknown.
    Tick logged_unknown_tick;
    /// The change happened while the position was unknown, at some time before `changed_at`.
    bool is_change_undated = false;
    /// The position that the entries show.
    bool is_logged_closed = false;
    Tick chatter_interval_start;
    int switching_count = 0;
    /// The start of the latest window that has restarted the interval.
    Tick last_window_start;
  };

  std::size_t get_slot(Tick tick) const {
    return static_cast<std::size_t>(tick.time_since_epoch() / kRecordingInterval) % slot_ticks_.size();
  }

  /// Returns the position input itself, which the monitor holds closed until the current ends.
  const TerminalMeasurement& get_position_input(const Measurement& readings, std::size_t terminal_index) const;
  void read_position(std::size_t terminal_index, const TerminalMeasurement& reading);
  void update_position(std::size_t terminal_index, bool is_closed);
  void log_position(std::size_t terminal_index);
  void log_unknown_position(std::size_t terminal_index, Tick tick);
  /// Logs the present position if the previous interval has suppressed it.
  void restart_chatter_interval(std::size_t terminal_index);
  const CoreMeasurement& select_core(const Measurement& measurement, std::size_t terminal_index) const;
  void request_range(Terminal& terminal, Tick from, Tick until) const;
  /// Turns the start of the terminal's requested time into one entry.
  void capture_samples(std::size_t terminal_index);
  void append_entry(const LogEntry& entry);
  void hold_entry(const LogEntry& entry);
  void release_entries(std::size_t max_size);

  const SubstationConfig& config_;
  const StationMonitor& monitor_;
  LogService* log_ = nullptr;
  std::vector<Terminal> terminals_;
  /// The samples reach back this much further than kMaxRecordingLength, for a long dead-station delay.
  std::chrono::milliseconds extra_history_;
  std::vector<Tick> slot_ticks_;
  /// The samples of one slot are adjacent.
  std::vector<RecordedSample> samples_;
  Tick last_tick_;
  Tick last_sample_tick_;
  int capture_budget_ = 0;
  bool is_acb_ = false;
  bool has_request_ = false;
  StaticVector<TerminalId, kMaxZoneBreakers> signaled_breakers_;
  ByteQueue held_entries_;
  /// Since when `held_entries_` has not been empty.
  std::optional<Duration> held_since_;
  Duration next_release_time_{};
};

}  // namespace wabp

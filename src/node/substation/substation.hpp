#pragma once

#include <memory>

#include "common/core/capacity.hpp"
#include "node/substation/area_member.hpp"
#include "node/substation/urgency_detector.hpp"

namespace wabp {

/// The state machine of one substation. It does not allocate after construction.
class Substation final : public Node {
 public:
  /// All arguments before `start`, except `keys`, must outlive the substation. A replacement passes the `measurements`
  /// that it has warmed up.
  Substation(const SubstationConfig& config, const KeyRing& keys, Transport& transport, LogService& log,
             MeasurementSource& measurement_source, BreakerDriver& breaker_driver, const ClockReading& start,
             std::unique_ptr<MeasurementState> measurements = nullptr);
  Substation(const Substation&) = delete;
  Substation& operator=(const Substation&) = delete;

  void on_datagram(ByteSpan datagram, Timestamp received_at, const ClockReading& clock,
                   NetworkIndex network = 0) override;
  void on_timer(const ClockReading& clock, Timestamp drained_until) override;
  Timestamp get_next_deadline() const override;

  /// Describes the state at the latest event.
  void fill_status(SubstationStatus& status) const;
  /// Returns the alarms of the latest heartbeats.
  AlarmSet get_reported_alarms() const { return reported_alarms_; }

  DisturbanceRecorder& get_recorder() { return station_.recorder; }

  /// False while a window may be open, or a breaker-failure timer or a recording may run; a snapshot holds none.
  bool is_replaceable() const;
  /// Returns the part of a snapshot that MeasurementState::begin_warm_up() needs.
  SubstationSnapshot make_preview() const;
  /// Call it last: it closes the logged coverage.
  SubstationSnapshot make_snapshot();
  /// Call before the first event.
  void restore_snapshot(const SubstationSnapshot& snapshot);

 private:
  /// Sets all that does not depend on an area.
  void fill_station_status(SubstationStatus& status) const;
  void update_clock(const ClockReading& clock);
  /// `master_area` is the area of which the sender is a master, or nullptr. Returns false for an unexpected message.
  template <class T>
  bool on_message(const Envelope& envelope, AreaMember* master_area, const T& message);
  /// Returns false unless `datagram` is from `master` to another substation of `area`.
  bool relay_datagram(NodeId sender, const AreaConfig& area, ByteSpan datagram);
  /// Keeps a stored order if it was given to an area that the substation has left.
  /// Logs an EpochEntry at the start and with the first epoch.
  void log_epoch();
  /// Returns false if `tick` repeats an earlier one and must be skipped. After a large regression it resets the
  /// monitor.
  bool admit_tick(Tick tick);
  /// Returns the stored records of the latest `tick_count` ticks.
  std::vector<SubstationSnapshot::TickRecords> copy_latest_records(int tick_count) const;
  std::span<const TerminalRecord> monitor_measurement(const Measurement& measurement, bool is_clock_good);
  void process_measurement(const Measurement& measurement);

  OverflowMonitor overflows_;
  StationServices station_;
  Transport& transport_;
  MeasurementSource& measurement_source_;
  std::vector<std::unique_ptr<AreaMember>> members_;
  Timestamp now_;
  /// The latest tick that was read, and the highest for which records were made.
  Tick last_read_tick_;
  Tick last_recorded_tick_;
  /// The measured time after a backward step for which the monitor's references are still from before it.
  Duration remaining_step_time_{};
  /// Whether the latest EpochEntry has an epoch.
  std::optional<bool> has_logged_epoch_;
  Duration next_heartbeat_monotonic_{};
  AlarmSet reported_alarms_;
};

}  // namespace wabp

#pragma once

#include "node/substation/core_reporter.hpp"
#include "node/substation/disturbance_recorder.hpp"
#include "node/substation/packed_measurement.hpp"
#include "node/substation/persistence_interlock.hpp"
#include "node/substation/record_history.hpp"
#include "node/substation/trip_input_monitor.hpp"
#include "node/substation/urgency_detector.hpp"
#include "protection/measurement/station_monitor.hpp"

namespace wabp {

struct SubstationSnapshot;

/// The parts of a substation that follow its measurements. A replacement process warms them up while its predecessor
/// still protects; see journal/reload-warm-up.md.
class MeasurementState {
 public:
  /// `config` must outlive the state.
  explicit MeasurementState(const SubstationConfig& config);
  MeasurementState(const MeasurementState&) = delete;
  MeasurementState& operator=(const MeasurementState&) = delete;

  /// Returns those of this process's first `measurements` that warm_up() must take. `preview` is from
  /// Substation::make_preview(), and has this configuration's layout.
  std::span<const PackedMeasurement> begin_warm_up(const SubstationSnapshot& preview,
                                                   std::span<const PackedMeasurement> measurements);
  /// Takes a tick that the predecessor handles. It has no effect before begin_warm_up().
  void warm_up(const PackedMeasurement& packed);
  /// Returns the latest tick of warm_up(), if it has taken any.
  std::optional<Tick> get_warm_up_tick() const { return warm_up_tick_; }

  /// These two pass on the suspicions that may be older than a warm-up. Call the second after it.
  void add_to_snapshot(SubstationSnapshot& snapshot);
  void restore_snapshot(const SubstationSnapshot& snapshot);

  StationMonitor monitor;
  PersistenceInterlock interlock;
  CoreReporter core_reporter;
  RecordHistory history;
  DisturbanceRecorder recorder;
  UrgencyDetector urgency_detector;
  TripInputMonitor trip_inputs;

 private:
  const SubstationConfig& config_;
  /// Present from begin_warm_up().
  std::optional<Measurement> unpacked_;
  bool is_clock_good_ = false;
  std::optional<Tick> warm_up_tick_;
};

}  // namespace wabp

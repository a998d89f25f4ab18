#include "node/substation/measurement_state.hpp"

#include "common/core/equipment_ports.hpp"
#include "node/substation/substation_snapshot.hpp"

namespace wabp {

MeasurementState::MeasurementState(const SubstationConfig& config)
    : monitor(config),
      interlock(config),
      core_reporter(config),
      history(config.terminals.size()),
      recorder(config, monitor),
      urgency_detector(config),
      trip_inputs(config),
      config_(config) {}

std::span<const PackedMeasurement> MeasurementState::begin_warm_up(const SubstationSnapshot& preview,
                                                                   std::span<const PackedMeasurement> measurements) {
  measurements = skip_initial_fault(measurements, config_);
  if (measurements.empty()) {
    return {};
  }
  unpacked_ = make_empty_measurement(get_layout(config_));
  is_clock_good_ = preview.is_clock_good;
  monitor.skip_startup();
  if (!preview.records.empty()) {
    monitor.restore_failed_cts(measurements.front().tick, preview.records.back().records);
  }
  return measurements;
}

void MeasurementState::warm_up(const PackedMeasurement& packed) {
  const Duration regression = warm_up_tick_ ? *warm_up_tick_ - packed.tick : -1ms;
  if (!unpacked_ || (regression >= 0ms && regression < kMaxTickRegression) || !unpack_measurement(packed, *unpacked_)) {
    return;
  }
  if (core_reporter.update_core_counts(*unpacked_) || regression >= kMaxTickRegression) {
    monitor.reset_state();
  }
  warm_up_tick_ = packed.tick;
  // These records may differ from those that the predecessor sends, so they are not kept as evidence.
  const std::span<const TerminalRecord> records = monitor.process_measurement(*unpacked_, is_clock_good_);
  const Measurement& completed = monitor.get_completed(*unpacked_);
  interlock.add_tick(completed, records, monitor);
  recorder.restore_tick(*unpacked_, records);
  trip_inputs.add_measurement(completed);
  urgency_detector.add_tick(completed, records);
}

}  // namespace wabp

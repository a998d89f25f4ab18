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

void MeasurementState::add_to_snapshot(SubstationSnapshot& snapshot) {
  snapshot.suspect_bays = monitor.list_suspect_bays();
  for (std::size_t index = 0; index < config_.terminals.size(); ++index) {
    for (const CtMonitor* ct : monitor.list_cts(index)) {
      if (const std::optional<std::size_t> core = ct->get_suspected_open_core()) {
        snapshot.suspected_open_cores.push_back({config_.terminals[index].id, *core == 1});
      }
    }
  }
}

void MeasurementState::restore_snapshot(const SubstationSnapshot& snapshot) {
  monitor.restore_suspect_bays(snapshot.suspect_bays);
  for (const auto& [terminal, is_second_core] : snapshot.suspected_open_cores) {
    for (CtMonitor* ct : monitor.list_cts(find_terminal_index(config_, terminal))) {
      ct->suspect_open_core(is_second_core ? 1 : 0);
    }
  }
}

}  // namespace wabp

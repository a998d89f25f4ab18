#include "measurement/redundant_reading.hpp"

#include "core/phasor_math.hpp"

namespace wabp {
namespace {

/// The errors of class 5P, as a share of the sum of the currents' magnitudes.
constexpr double kBusSumErrorRatio = 0.025;
/// Below this voltage, a high mismatch may be the current of a bus fault.
constexpr double kMaxFaultedBusVoltagePu = 0.9;

void copy_phase(const CoreMeasurement& source, std::size_t phase, CoreMeasurement& target) {
  target.current[phase] = source.current[phase];
  target.tick_current[phase] = source.tick_current[phase];
  target.distortion_pu[phase] = source.distortion_pu[phase];
}

CoreMeasurement compute_bus_balance(const BusSample& sample, std::size_t position) {
  CoreMeasurement balance;
  for (std::size_t phase = 0; phase < balance.current.size() && !sample.has_unmetered_feeder; ++phase) {
    double error_pu = 0;
    for (std::size_t other = 0; other < sample.currents.size(); ++other) {
      if (other != position) {
        balance.current[phase] -= sample.currents[other][phase];
        balance.tick_current[phase] -= sample.tick_currents[other][phase];
        error_pu += kBusSumErrorRatio * get_magnitude(sample.currents[other][phase]);
      }
    }
    if (get_magnitude(balance.current[phase]) < std::max(error_pu, get_magnitude(sample.mismatch[phase]))) {
      copy_phase({}, phase, balance);
    }
  }
  return balance;
}

CoreMeasurement select_smaller_core(const CoreMeasurement& first, const CoreMeasurement& second) {
  CoreMeasurement smaller;
  for (std::size_t phase = 0; phase < smaller.current.size() && first.is_valid && second.is_valid; ++phase) {
    copy_phase(std::norm(first.current[phase]) < std::norm(second.current[phase]) ? first : second, phase, smaller);
  }
  return smaller;
}

}  // namespace

RedundantReading compute_redundant_reading(const TerminalMeasurement& measurement, const BusSample& sample,
                                           std::size_t position) {
  const CoreMeasurement second_core = measurement.second_core.value_or(CoreMeasurement{});
  const bool has_bus_sum = !sample.has_unmetered_feeder && get_min_magnitude(sample.voltage) > kMaxFaultedBusVoltagePu;
  return {select_smaller_core(measurement, second_core), compute_bus_balance(sample, position),
          (measurement.is_valid && second_core.is_valid) || has_bus_sum};
}

}  // namespace wabp

#include "protection/measurement/redundant_reading.hpp"

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The errors of saturated CTs can add up to a spurious current's magnitude, so its angle must agree too.
constexpr double kMinBalanceToMismatchRatio = 2;
/// The errors of class 5P, as a share of the sum of the currents' magnitudes.
constexpr double kBusSumErrorRatio = 0.025;

void copy_phase(const CoreMeasurement& source, std::size_t phase, CoreMeasurement& target) {
  target.current[phase] = source.current[phase];
  target.tick_current[phase] = source.tick_current[phase];
  target.distortion_pu[phase] = source.distortion_pu[phase];
}

CoreMeasurement compute_bus_remainder(const BusSample& sample, std::size_t position) {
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
    if (get_magnitude(balance.current[phase]) < error_pu) {
      copy_phase({}, phase, balance);
    }
  }
  return balance;
}

void sort_cores(const CoreMeasurement& first, const CoreMeasurement& second, RedundantReading& reading) {
  for (std::size_t phase = 0; phase < first.current.size() && first.is_valid && second.is_valid; ++phase) {
    const bool is_first_smaller = std::norm(first.current[phase]) < std::norm(second.current[phase]);
    copy_phase(is_first_smaller ? first : second, phase, reading.smaller_core);
    copy_phase(is_first_smaller ? second : first, phase, reading.larger_core);
  }
}

}  // namespace

RedundantReading compute_redundant_reading(const TerminalMeasurement& measurement, const BusSample& sample,
                                           std::size_t position) {
  const CoreMeasurement second_core = measurement.second_core.value_or(CoreMeasurement{});
  RedundantReading reading{.bus_remainder = compute_bus_remainder(sample, position)};
  sort_cores(measurement, second_core, reading);
  for (std::size_t phase = 0; phase < sample.mismatch.size(); ++phase) {
    // In a bus fault, the remainder of an open breaker is as large as the mismatch.
    if (std::min(get_magnitude(reading.bus_remainder.current[phase]),
                 get_magnitude(sample.currents[position][phase])) >=
        kMinBalanceToMismatchRatio * get_magnitude(sample.mismatch[phase])) {
      copy_phase(reading.bus_remainder, phase, reading.bus_balance);
    }
  }
  if (measurement.is_valid && second_core.is_valid) {
    reading.bus_remainder = reading.bus_balance;
  }
  return reading;
}

}  // namespace wabp

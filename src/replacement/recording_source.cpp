#include "replacement/recording_source.hpp"

#include <algorithm>

#include "core/phasor_math.hpp"

namespace wabp {

RecordingSource::RecordingSource(MeasurementSource& source, const SubstationConfig& config) : source_(source) {
  repeated_.buses.resize(config.buses.size());
  repeated_.terminals.resize(config.terminals.size());
  readings_.resize(kTickCount * get_channel_count());
}

const Measurement* RecordingSource::read_measurement(Timestamp now) {
  if (repeat_count_ > 0) {
    load_measurement(count_ - repeat_count_--, repeated_);
    return &repeated_;
  }
  const Measurement* measurement = source_.read_measurement(now);
  if (measurement != nullptr && measurement->buses.size() + measurement->terminals.size() == get_channel_count()) {
    store_measurement(*measurement);
  }
  return measurement;
}

void RecordingSource::rewind_to(Tick tick) {
  while (repeat_count_ < std::min(count_, kTickCount) && ticks_[(count_ - repeat_count_ - 1) % kTickCount] > tick) {
    ++repeat_count_;
  }
}

std::vector<Measurement> RecordingSource::copy_measurements() const {
  std::vector<Measurement> measurements(std::min(count_, kTickCount), repeated_);
  for (std::size_t index = 0; index < measurements.size(); ++index) {
    load_measurement(count_ - measurements.size() + index, measurements[index]);
  }
  return measurements;
}

void RecordingSource::store_measurement(const Measurement& measurement) {
  const std::size_t slot = count_++ % kTickCount;
  ticks_[slot] = measurement.tick;
  Reading* reading = readings_.data() + slot * get_channel_count();
  for (const BusMeasurement& bus : measurement.buses) {
    *reading++ = {.phasors = convert_precision<float>(bus.voltage), .is_valid = bus.is_valid};
  }
  for (const TerminalMeasurement& terminal : measurement.terminals) {
    *reading++ = {convert_precision<float>(terminal.current), static_cast<float>(terminal.second_harmonic_pu),
                  terminal.is_breaker_closed, terminal.is_valid, convert_precision<float>(terminal.tick_current)};
  }
}

void RecordingSource::load_measurement(std::size_t number, Measurement& measurement) const {
  const std::size_t slot = number % kTickCount;
  measurement.tick = ticks_[slot];
  const Reading* reading = readings_.data() + slot * get_channel_count();
  for (BusMeasurement& bus : measurement.buses) {
    bus = {convert_precision<double>(reading->phasors), reading->is_valid};
    ++reading;
  }
  for (TerminalMeasurement& terminal : measurement.terminals) {
    terminal = {{convert_precision<double>(reading->phasors), reading->is_valid, reading->second_harmonic_pu,
                 convert_precision<double>(reading->tick_current)},
                reading->is_breaker_closed};
    ++reading;
  }
}

}  // namespace wabp

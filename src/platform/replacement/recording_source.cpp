#include "platform/replacement/recording_source.hpp"

#include <algorithm>
#include <utility>

namespace wabp {

RecordingSource::RecordingSource(MeasurementSource& source, const SubstationConfig& config)
    : source_(source), repeated_(make_empty_measurement(get_layout(config))) {}

const Measurement* RecordingSource::read_measurement(Timestamp now) {
  if (repeat_count_ > 0) {
    unpack_measurement(get_recorded(repeat_count_--), repeated_);
    return &repeated_;
  }
  const Measurement* measurement = source_.read_measurement(now);
  if (is_recording_ && measurement != nullptr && measurement->buses.size() == repeated_.buses.size() &&
      measurement->terminals.size() == repeated_.terminals.size()) {
    pack_measurement(*measurement, recorded_[count_++ % kTickCount]);
    held_count_ = std::min(held_count_ + 1, kTickCount);
  }
  return measurement;
}

void RecordingSource::rewind_to(Tick tick) {
  while (repeat_count_ < held_count_ && get_recorded(repeat_count_ + 1).tick > tick) {
    ++repeat_count_;
  }
}

std::vector<PackedMeasurement> RecordingSource::take_measurements(std::size_t kept_count) {
  std::vector<PackedMeasurement> measurements;
  for (; held_count_ > std::max(kept_count, repeat_count_); --held_count_) {
    measurements.push_back(std::exchange(get_recorded(held_count_), {}));
  }
  return measurements;
}

}  // namespace wabp

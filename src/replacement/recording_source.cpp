#include "replacement/recording_source.hpp"

#include <algorithm>
#include <utility>

namespace wabp {

RecordingSource::RecordingSource(MeasurementSource& source, const SubstationConfig& config)
    : source_(source), repeated_(make_empty_measurement(config)) {
  const std::size_t max_size = get_max_packed_size(config);
  for (PackedMeasurement& packed : recorded_) {
    packed.readings.reserve(max_size);
  }
}

const Measurement* RecordingSource::read_measurement(Timestamp now) {
  if (repeat_count_ > 0) {
    unpack_measurement(get_recorded(repeat_count_--), repeated_);
    return &repeated_;
  }
  const Measurement* measurement = source_.read_measurement(now);
  if (measurement != nullptr && measurement->buses.size() == repeated_.buses.size() &&
      measurement->terminals.size() == repeated_.terminals.size()) {
    pack_measurement(*measurement, recorded_[count_++ % kTickCount]);
  }
  return measurement;
}

void RecordingSource::rewind_to(Tick tick) {
  while (repeat_count_ < std::min(count_, kTickCount) && get_recorded(repeat_count_ + 1).tick > tick) {
    ++repeat_count_;
  }
}

std::vector<PackedMeasurement> RecordingSource::take_measurements() {
  std::vector<PackedMeasurement> measurements;
  for (std::size_t age = std::min(count_, kTickCount); age > 0; --age) {
    measurements.push_back(std::exchange(get_recorded(age), {}));
  }
  count_ = repeat_count_ = 0;
  return measurements;
}

}  // namespace wabp

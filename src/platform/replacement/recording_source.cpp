#include "platform/replacement/recording_source.hpp"

#include <algorithm>
#include <utility>

namespace wabp {

RecordingSource::RecordingSource(MeasurementSource& source, const SubstationConfig& config)
    : source_(source),
      repeated_(make_empty_measurement(get_layout(config))),
      max_packed_size_(get_max_packed_size(config)) {
  reserve_buffers();
}

void RecordingSource::release_buffers() {
  // The predecessor has just stopped, so it is at most a few ticks behind.
  constexpr std::size_t kKeptTickCount = 40;
  held_count_ = std::min(held_count_, kKeptTickCount);
  for (std::size_t index = 0; index < kTickCount - held_count_; ++index) {
    recorded_[(count_ + index) % kTickCount] = {};
  }
}

void RecordingSource::reserve_buffers() {
  for (PackedMeasurement& packed : recorded_) {
    packed.readings.reserve(max_packed_size_);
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
    held_count_ = std::min(held_count_ + 1, kTickCount);
  }
  return measurement;
}

void RecordingSource::rewind_to(Tick tick, const std::function<void(Measurement&)>& amend) {
  while (repeat_count_ < held_count_ && get_recorded(repeat_count_ + 1).tick > tick) {
    if (PackedMeasurement& packed = get_recorded(++repeat_count_); amend && unpack_measurement(packed, repeated_)) {
      amend(repeated_);
      pack_measurement(repeated_, packed);
    }
  }
}

std::vector<PackedMeasurement> RecordingSource::take_measurements() {
  std::vector<PackedMeasurement> measurements;
  for (std::size_t age = held_count_; age > 0; --age) {
    measurements.push_back(std::exchange(get_recorded(age), {}));
  }
  held_count_ = repeat_count_ = 0;
  return measurements;
}

}  // namespace wabp

#pragma once

#include <algorithm>

#include "core/config.hpp"
#include "core/equipment_ports.hpp"

namespace wabp {

/// Keeps the latest measurements of a source, from which a replacement process rebuilds its references.
class RecordingSource final : public MeasurementSource {
 public:
  static constexpr std::size_t kTickCount = 400;

  RecordingSource(MeasurementSource& source, const SubstationConfig& config) : source_(source), ring_(kTickCount) {
    for (Measurement& measurement : ring_) {
      measurement.buses.resize(config.buses.size());
      measurement.terminals.resize(config.terminals.size());
    }
  }

  const Measurement* read_measurement(Timestamp now) override {
    if (repeat_count_ > 0) {
      return &ring_[(count_ - repeat_count_--) % kTickCount];
    }
    const Measurement* measurement = source_.read_measurement(now);
    if (measurement != nullptr) {
      ring_[count_++ % kTickCount] = *measurement;
    }
    return measurement;
  }
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }
  bool has_failed_input(Timestamp now) const override { return source_.has_failed_input(now); }

  /// Makes read_measurement() return the recorded measurements after `tick` again.
  void rewind_to(Tick tick) {
    while (repeat_count_ < std::min(count_, kTickCount) &&
           ring_[(count_ - repeat_count_ - 1) % kTickCount].tick > tick) {
      ++repeat_count_;
    }
  }

  /// Oldest first.
  std::vector<Measurement> copy_measurements() const {
    std::vector<Measurement> measurements;
    for (std::size_t index = count_ - std::min(count_, kTickCount); index < count_; ++index) {
      measurements.push_back(ring_[index % kTickCount]);
    }
    return measurements;
  }

 private:
  MeasurementSource& source_;
  std::vector<Measurement> ring_;
  std::size_t count_ = 0;
  std::size_t repeat_count_ = 0;
};

}  // namespace wabp

#pragma once

#include "common/core/equipment_ports.hpp"
#include "node/substation/packed_measurement.hpp"

namespace wabp {

/// Keeps the latest measurements of a source in single precision. A replacement process builds its references from
/// them. Recording allocates.
class RecordingSource final : public MeasurementSource {
 public:
  /// The longest latch of the fault rule, 400 ms, and the reference cycles before it.
  static constexpr std::size_t kTickCount = 450;

  RecordingSource(MeasurementSource& source, const SubstationConfig& config);

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }
  bool has_failed_input(Timestamp now) const override { return source_.has_failed_input(now); }

  /// Makes read_measurement() return the recorded measurements after `tick` again.
  void rewind_to(Tick tick);
  /// Returns the recorded measurements, oldest first, and forgets them. It leaves the latest `kept_count`, and those
  /// that read_measurement() has yet to repeat.
  std::vector<PackedMeasurement> take_measurements(std::size_t kept_count = 0);
  void stop_recording() { is_recording_ = false; }

 private:
  /// `age` is 1 for the latest.
  PackedMeasurement& get_recorded(std::size_t age) { return recorded_[(count_ - age) % kTickCount]; }

  MeasurementSource& source_;
  Measurement repeated_;
  std::array<PackedMeasurement, kTickCount> recorded_;
  bool is_recording_ = true;
  /// The number of measurements ever recorded, and of those still held.
  std::size_t count_ = 0;
  std::size_t held_count_ = 0;
  std::size_t repeat_count_ = 0;
};

}  // namespace wabp

#pragma once

#include <functional>

#include "common/core/equipment_ports.hpp"
#include "node/substation/packed_measurement.hpp"

namespace wabp {

/// Keeps the latest measurements of a source in single precision. A replacement process rebuilds its references from
/// them.
class RecordingSource final : public MeasurementSource {
 public:
  /// The longest latch of the fault rule, 400 ms, and the reference cycles before it.
  static constexpr std::size_t kTickCount = 450;

  RecordingSource(MeasurementSource& source, const SubstationConfig& config);

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }
  bool has_failed_input(Timestamp now) const override { return source_.has_failed_input(now); }

  /// Makes read_measurement() return the recorded measurements after `tick` again, each after a call of `amend`.
  void rewind_to(Tick tick, const std::function<void(Measurement&)>& amend = {});

  /// Forgets all but the measurements that rewind_to() may need, and frees their memory for a snapshot.
  void release_buffers();
  /// Restores the memory, so that read_measurement() does not allocate.
  void reserve_buffers();

  /// Requires that one has been read.
  const PackedMeasurement& get_latest() { return get_recorded(1); }
  /// Returns the recorded measurements, oldest first, and forgets them.
  std::vector<PackedMeasurement> take_measurements();

 private:
  /// `age` is 1 for the latest.
  PackedMeasurement& get_recorded(std::size_t age) { return recorded_[(count_ - age) % kTickCount]; }

  MeasurementSource& source_;
  Measurement repeated_;
  std::array<PackedMeasurement, kTickCount> recorded_;
  std::size_t max_packed_size_;
  /// The number of measurements ever recorded, and of those still held.
  std::size_t count_ = 0;
  std::size_t held_count_ = 0;
  std::size_t repeat_count_ = 0;
};

}  // namespace wabp

#pragma once

#include "core/config.hpp"
#include "core/equipment_ports.hpp"

namespace wabp {

/// Keeps the latest measurements of a source in single precision. A replacement process rebuilds its references from
/// them.
class RecordingSource final : public MeasurementSource {
 public:
  static constexpr std::size_t kTickCount = 400;

  RecordingSource(MeasurementSource& source, const SubstationConfig& config);

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override { return source_.get_wakeup_time(required_tick); }
  bool has_failed_input(Timestamp now) const override { return source_.has_failed_input(now); }

  /// Makes read_measurement() return the recorded measurements after `tick` again.
  void rewind_to(Tick tick);

  /// Oldest first.
  std::vector<Measurement> copy_measurements() const;

 private:
  /// One bus or terminal at one tick.
  struct Reading {
    std::array<std::complex<float>, 3> phasors;
    float second_harmonic_pu = 0;
    bool is_breaker_closed = true;
    bool is_valid = false;
    std::array<std::complex<float>, 3> tick_current{};
  };

  std::size_t get_channel_count() const { return repeated_.buses.size() + repeated_.terminals.size(); }
  void store_measurement(const Measurement& measurement);
  /// `number` counts the recorded measurements from 0. `measurement` must have the substation's layout.
  void load_measurement(std::size_t number, Measurement& measurement) const;

  MeasurementSource& source_;
  Measurement repeated_;
  std::array<Tick, kTickCount> ticks_;
  std::vector<Reading> readings_;
  std::size_t count_ = 0;
  std::size_t repeat_count_ = 0;
};

}  // namespace wabp

#pragma once

#include "common/core/equipment_ports.hpp"
#include "platform/adapters/comtrade/comtrade_record.hpp"
#include "platform/adapters/phasor/measurement_assembler.hpp"

namespace wabp {

/// Replays a disturbance record in real time. Before the record it repeats the phasors of its first window, so that the
/// substation has a pre-fault reference. After the record, measurements are invalid.
class ReplaySource final : public MeasurementSource, public BreakerDriver {
 public:
  /// Throws InputError if `config` does not fit the substation or the record.
  ReplaySource(const SubstationConfig& substation, const ComtradeReplayConfig& config,
               const std::vector<std::string>& unmetered_feeders, const ComtradeRecord& record);

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override;
  void trip_breaker(TerminalId breaker, Timestamp now) override;

 private:
  struct PositionChannel {
    std::size_t terminal_index = 0;
    std::vector<bool> is_closed;
  };

  MeasurementAssembler assembler_;
  Timestamp start_time_;
  Timestamp stop_time_ = kNever;
  bool stops_after_trip_;
  std::vector<Duration> sample_offsets_;
  /// For each waveform, its samples in volts or amperes.
  std::vector<std::vector<PhaseSamples>> input_samples_;
  std::vector<PositionChannel> positions_;
  Tick first_window_end_;
  std::size_t next_sample_ = 0;
  Tick next_tick_;
};

}  // namespace wabp

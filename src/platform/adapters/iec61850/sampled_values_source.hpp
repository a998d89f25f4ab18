#pragma once

#include "common/core/equipment_ports.hpp"
#include "platform/adapters/iec61850/frame_handler.hpp"
#include "platform/adapters/iec61850/sampled_values.hpp"
#include "platform/adapters/iec61850/stream_clock_monitor.hpp"
#include "platform/adapters/iec61850/stream_supervisor.hpp"
#include "platform/adapters/phasor/measurement_assembler.hpp"

namespace wabp {

/// The position of a waveform in a stream.
struct StreamChannel {
  Waveform waveform;
  std::string sv_id;
  std::optional<std::uint32_t> conf_rev;
  std::size_t first_index = 0;
  /// True from a sample that arrives within `max_delay` until a tick times out without the channel.
  bool is_live = false;
  UnitIndex unit = kNoUnit;
  /// The tick that last ended `is_live`.
  Tick timed_out_tick{};
};

/// Makes a substation's measurements from the streams of its merging units. Does no I/O.
class SampledValuesSource final : public MeasurementSource, public FrameHandler {
 public:
  /// Throws InputError if `config` does not fit the substation.
  SampledValuesSource(const SubstationConfig& substation, SampledValuesConfig config,
                      const std::vector<std::string>& unmetered_feeders);

  void on_frame(ByteSpan frame, Timestamp received_at) override;
  void on_drained(Timestamp now) override { drained_until_ = now; }
  Timestamp get_drain_deadline() const override { return next_tick_ + config_.max_delay; }

  /// A tick is available once every live stream has reached it, or `max_delay` after it.
  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick /*required_tick*/) const override { return kNever; }
  /// True for kAlarmHoldTime after a stream has had a gap that may be too short for a heartbeat to report.
  bool has_failed_input(Timestamp now) const override;

 private:
  /// The units that sample a terminal's first and second core, and the voltage of its bus section.
  struct TerminalUnits {
    std::array<UnitIndex, 2> cores{};
    UnitIndex voltage = kNoUnit;
  };

  struct TimedSample {
    Timestamp time;
    PhaseSamples values{};
  };

  std::optional<Timestamp> compute_sample_time(const SampledValuesAsdu& asdu, Timestamp received_at) const;
  /// Adds `sample` unless its time may be wrong. A faster process bus can overtake samples, which looks like a clock
  /// step until the slower one has delivered them, so the samples in between are held.
  void verify_sample(std::size_t channel_index, const TimedSample& sample, Timestamp received_at);
  void add_sample(std::size_t channel_index, Timestamp time, const PhaseSamples& samples, Timestamp received_at);
  bool has_reached(std::size_t channel_index, Tick tick) const;
  bool is_tick_complete(Tick tick) const;
  /// Sets Measurement::max_skew, and the unit of each terminal.
  void add_unit_clocks(Measurement& measurement) const;
  /// Returns Measurement::clocks_continuous_since.
  Timestamp find_continuity_start(Tick tick) const;

  SampledValuesConfig config_;
  std::vector<StreamChannel> channels_;
  /// For each of `channels_`.
  std::vector<StreamSupervisor> supervisors_;
  std::vector<StreamClockMonitor> clock_monitors_;
  /// The first rejected samples since the latest skip.
  std::vector<std::vector<TimedSample>> held_samples_;
  MeasurementAssembler assembler_;
  /// For each of SubstationConfig::terminals. Empty if the substation has a single unit.
  std::vector<TerminalUnits> terminal_units_;
  /// Every frame received before this has been handled.
  Timestamp drained_until_;
  Tick next_tick_;
  /// The estimators interpolate up to this interval between samples.
  Duration max_sample_interval_;
  Timestamp last_short_gap_end_;
};

}  // namespace wabp

#pragma once

#include <optional>
#include <vector>

#include "common/core/equipment_ports.hpp"
#include "common/core/random.hpp"
#include "platform/adapters/simulated/ct_core.hpp"

namespace wabp {

struct SimulatedSourceConfig {
  NodeId substation{};
  std::size_t bus_count = 0;
  std::size_t terminal_count = 0;
  double frequency_hz = 60;
  std::uint64_t seed = 0;
  /// Also samples the waveforms, for SimulatedSource::get_samples().
  bool is_sampled = false;
  bool has_sample_noise = true;
  /// One element for each terminal. Empty if no CT has a second core.
  std::vector<bool> has_second_core;
};

/// Gives `one_core_percent` of the CTs one core, as has_second_core() draws them.
SimulatedSourceConfig make_source_config(NodeId substation, std::size_t bus_count,
                                         std::span<const TerminalId> terminals, double frequency_hz,
                                         double one_core_percent, std::uint64_t seed);

/// Makes one substation's measurement for each tick from the grid simulator's updates, with a one-cycle filter ramp,
/// instrument errors and noise. Does no I/O and does not allocate after construction.
class SimulatedSource final : public MeasurementSource {
 public:
  /// A tick past the horizon is withheld for this long, so a short stall of the feed delays measurements but does not
  /// invalidate them. After that it is returned as invalid.
  static constexpr std::chrono::milliseconds kFeedTimeout = 200ms;
  /// Older unread ticks are skipped.
  static constexpr std::chrono::milliseconds kMaxBacklog = 256ms;

  explicit SimulatedSource(const SimulatedSourceConfig& config);

  /// See StateHistory::add_update().
  bool add_update(const StationUpdate& update) { return history_.add_update(update); }
  /// Declares that every update with an effective tick up to `horizon` has been added.
  void set_horizon(Tick horizon) { horizon_ = horizon; }
  /// `offset` is the substation's clock minus the true time.
  void set_clock_offset(Duration offset);
  /// Like set_clock_offset(), for a reader that may miss the steps of its host's clock. A step makes the next readings
  /// invalid, as it does those of a merging unit.
  void follow_clock_offset(Duration offset);
  Duration get_clock_offset() const { return clock_offset_; }
  /// On the substation's clock.
  Tick get_first_tick_past_horizon() const;
  /// Discards the unread ticks, as a restart of the reader does.
  void discard_backlog() { next_tick_.reset(); }

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override;
  bool is_sampled() const { return !samples_.empty(); }
  /// Returns the samples of the last measurement's tick. Needs SimulatedSourceConfig::is_sampled. `channel_index`
  /// counts the buses, then the terminals, and `core_index` is 1 for a second core.
  const TickSamples& get_samples(std::size_t channel_index, std::size_t core_index) const {
    return samples_[channel_index][core_index];
  }

 private:
  /// One tick's noise for one core of each channel: three standard normal values for each channel.
  struct NoiseSlices {
    const Phasor* phasor = nullptr;
    const Phasor* tick_phasor = nullptr;
    const Phasor* increment = nullptr;
  };

  NoiseSlices select_noise(std::uint64_t random_bits) const;
  PhaseSamples read_increment(const Instrument& instrument, double sample_noise_deviation, const Phasor* noise) const;
  void read_core(const CtCore& core, const NoiseSlices& noise, CoreMeasurement& reading) const;
  void fill_measurement(bool is_valid);
  void fill_samples();

  double frequency_hz_;
  Duration filter_length_;
  bool has_sample_noise_;
  Random random_;
  std::span<const Phasor> noise_table_;
  StateHistory history_;
  /// By bus.
  std::vector<Instrument> vts_;
  /// Each terminal's first core, followed by its second one.
  std::vector<CtCore> cores_;
  std::vector<StateTap> taps_;
  std::vector<StateTap> tick_taps_;
  std::vector<StateTap> increment_taps_;
  /// Valid unless `taps_` is empty.
  StateTap sample_tap_;
  Duration clock_offset_{};
  /// The reading time that stays invalid after the latest step of follow_clock_offset().
  Duration remaining_invalid_time_{};
  Tick horizon_;
  std::optional<Tick> next_tick_;
  Tick last_read_at_;
  Measurement measurement_;
  /// By channel. Empty unless the source is sampled.
  std::vector<std::array<TickSamples, kMaxCoreCount>> samples_;
};

}  // namespace wabp

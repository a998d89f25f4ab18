#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "adapters/simulated/station_update.hpp"
#include "core/equipment_ports.hpp"
#include "core/random.hpp"

namespace wabp {

struct SimulatedSourceConfig {
  NodeId substation{};
  std::size_t bus_count = 0;
  std::size_t terminal_count = 0;
  double frequency_hz = 60;
  std::uint64_t seed = 0;
  /// Without the filter, a measurement is the state during the millisecond before its tick.
  bool is_filtered = true;
};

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

  /// Ignores, and returns false for, an update that is older than the last one or has another number of channels.
  bool add_update(const StationUpdate& update);
  /// Declares that every update with an effective tick up to `horizon` has been added.
  void set_horizon(Tick horizon) { horizon_ = horizon; }
  /// `offset` is the substation's clock minus the true time.
  void set_clock_offset(Duration offset);
  Duration get_clock_offset() const { return clock_offset_; }
  /// On the substation's clock.
  Tick get_first_tick_past_horizon() const;
  /// Discards the unread ticks, as a restart of the reader does.
  void discard_backlog() { next_tick_.reset(); }

  const Measurement* read_measurement(Timestamp now) override;
  Timestamp get_wakeup_time(Tick required_tick) const override;

 private:
  /// The interval from one update to the next.
  struct Segment {
    Timestamp start;
    /// Index of the first channel in `channel_states_`.
    std::size_t channel_offset = 0;
    bool is_disturbance = false;
  };
  struct FilterTap {
    const ChannelState* channels = nullptr;
    double weight = 0;
  };

  void select_taps(Timestamp true_time, Duration length, std::vector<FilterTap>& taps) const;
  ThreePhase compute_phasors(std::span<const FilterTap> taps, std::size_t channel_index, double noise_deviation,
                             const Phasor* noise) const;
  void fill_measurement(bool is_valid);

  double frequency_hz_;
  Duration filter_length_;
  Random random_;
  std::span<const Phasor> noise_table_;
  /// Ratio and angle error of each channel and phase.
  std::vector<ThreePhase> instrument_gains_;
  /// `instrument_gains_`, rotated by the clock offset.
  std::vector<ThreePhase> gains_;
  boost::circular_buffer<Segment> segments_;
  std::vector<ChannelState> channel_states_;
  std::vector<FilterTap> taps_;
  std::vector<FilterTap> tick_taps_;
  Duration clock_offset_{};
  Tick horizon_;
  std::optional<Tick> next_tick_;
  Tick last_read_at_;
  Measurement measurement_;
};

}  // namespace wabp

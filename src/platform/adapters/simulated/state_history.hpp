#pragma once

#include <boost/circular_buffer.hpp>
#include <span>
#include <vector>

#include "platform/adapters/simulated/station_update.hpp"

namespace wabp {

/// One state's share in a linear function of a substation's channels, such as a mean or a sample.
struct StateTap {
  const ChannelState* channels = nullptr;
  /// Multiplies the state's phasors.
  Phasor phasor_weight;
  /// Multiplies the state's DC offsets.
  double offset_weight = 0;
};

/// The recent states of one substation, on the true time scale. Does not allocate after construction.
class StateHistory {
 public:
  StateHistory(std::size_t bus_count, std::size_t terminal_count, double frequency_hz);

  /// Ignores, and returns false for, an update that is older than the last one or has another number of channels.
  bool add_update(const StationUpdate& update);
  bool is_empty() const { return segments_.empty(); }
  /// Returns the start of the oldest state once older ones are being dropped, and nothing before.
  std::optional<Timestamp> get_retention_start() const;
  /// Returns the earliest start of a step that may still show in a phasor or an increment at `time`, or kNever.
  Timestamp find_disturbance_start(Timestamp time) const;

  /// Selects the mean of the phasors over the `length` before `end`, with the newest state first.
  void select_phasor_taps(Timestamp end, Duration length, std::vector<StateTap>& taps) const;
  /// Selects CoreMeasurement::increment at `end`, which is the real part of the sum. Selects nothing in a steady state.
  void select_increment_taps(Timestamp end, std::vector<StateTap>& taps) const;
  /// Returns the tap whose real part is the waveform at `time`. The history must not be empty.
  StateTap make_sample_tap(Timestamp time) const;

 private:
  /// The interval from one update to the next.
  struct Segment {
    Timestamp start;
    /// Index of the first channel in `channel_states_`.
    std::size_t channel_offset = 0;
    /// From this time on, the DC offsets change an increment by less than its noise.
    Timestamp settled_at;
    /// Until this time, the step at `start`, a DC offset or saturation is large enough to wake an idle substation.
    Timestamp disturbed_until;
  };

  /// Returns the segment that holds the instant before `time`, or else the oldest.
  const Segment& find_segment(Timestamp time) const;
  bool has_step(const Segment& earlier, const StationUpdate& update) const;
  StateTap make_waveform_tap(const Segment& segment, Timestamp time, double weight) const;
  /// Calls `visit_overlap(segment, start, end)` for each segment's part of the interval, the newest first.
  void for_each_overlap(Timestamp start, Timestamp end, auto visit_overlap) const;

  std::size_t bus_count_;
  std::size_t channel_count_;
  double frequency_hz_;
  Duration cycle_;
  boost::circular_buffer<Segment> segments_;
  std::vector<ChannelState> channel_states_;
};

}  // namespace wabp

#include "platform/adapters/simulated/state_history.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// One update for each tick of the lookahead, the filter and a reader's delay. Older updates are dropped, and the ticks
/// that need them are skipped.
constexpr std::size_t kSegmentCapacity = 192;

/// A larger step wakes an idle substation.
constexpr double kVoltageDisturbancePu = 0.01;
constexpr double kCurrentDisturbancePu = 0.05;
/// A tenth of an increment's noise.
constexpr double kNegligibleOffsetPu = 0.0004;

bool is_step(const ChannelState& before, const ChannelState& after, double threshold_pu) {
  for (std::size_t phase = 0; phase < 3; ++phase) {
    if (std::norm(after.get_phasor(phase) - before.get_phasor(phase)) > threshold_pu * threshold_pu) {
      return true;
    }
  }
  return before.is_breaker_closed != after.is_breaker_closed || before.open_disconnectors != after.open_disconnectors ||
         before.has_position != after.has_position || before.unknown_disconnectors != after.unknown_disconnectors ||
         before.ct_condition != after.ct_condition;
}

double get_max_offset_pu(const StationUpdate& update) {
  double largest = 0;
  for (const ChannelState& channel : update.channels) {
    for (const std::int32_t offset : channel.dc_offsets) {
      largest = std::max(largest, std::abs(static_cast<double>(offset)));
    }
  }
  return largest / kChannelUnitsPerPu;
}

Duration compute_decay_time(double initial_pu, double final_pu) {
  return initial_pu > final_pu ? from_milliseconds(kDcTimeConstantMs * std::log(initial_pu / final_pu)) : Duration{};
}

}  // namespace

StateHistory::StateHistory(std::size_t bus_count, std::size_t terminal_count, double frequency_hz)
    : bus_count_(bus_count),
      channel_count_(bus_count + terminal_count),
      frequency_hz_(frequency_hz),
      cycle_(from_milliseconds(1000 / frequency_hz)),
      segments_(kSegmentCapacity),
      channel_states_(kSegmentCapacity * channel_count_) {}

bool StateHistory::add_update(const StationUpdate& update) {
  if (update.channels.empty() || update.channels.size() != channel_count_) {
    return false;
  }
  Segment segment{.start = get_state_start(update.effective_tick)};
  if (!segments_.empty() && segments_.back().start > segment.start) {
    return false;
  }
  if (!segments_.empty() && segments_.back().start == segment.start) {
    segments_.pop_back();
  }
  const double offset_pu = get_max_offset_pu(update);
  segment.settled_at = segment.start + compute_decay_time(offset_pu, kNegligibleOffsetPu);
  if (!segments_.empty()) {
    segment.channel_offset = (segments_.back().channel_offset + channel_count_) % channel_states_.size();
    // Small steps within one cycle add up in an increment.
    const double offset_increment_pu = -offset_pu * std::expm1(-to_milliseconds(cycle_) / kDcTimeConstantMs);
    if (offset_increment_pu > kCurrentDisturbancePu || has_step(segments_.back(), update) ||
        has_step(find_segment(segment.start - cycle_), update)) {
      segment.disturbed_until =
          segment.start + cycle_ + 1ms + compute_decay_time(offset_increment_pu, kCurrentDisturbancePu);
    }
  }
  if (std::ranges::any_of(update.channels,
                          [](const ChannelState& state) { return state.get_saturating_current_pu() > 0; })) {
    segment.disturbed_until = kNever;
  }
  std::copy(update.channels.begin(), update.channels.end(), &channel_states_[segment.channel_offset]);
  segments_.push_back(segment);
  return true;
}

bool StateHistory::has_step(const Segment& earlier, const StationUpdate& update) const {
  for (std::size_t index = 0; index < channel_count_; ++index) {
    if (is_step(channel_states_[earlier.channel_offset + index], update.channels[index],
                index < bus_count_ ? kVoltageDisturbancePu : kCurrentDisturbancePu)) {
      return true;
    }
  }
  return false;
}

std::optional<Timestamp> StateHistory::get_retention_start() const {
  return segments_.full() ? std::optional(segments_.front().start) : std::nullopt;
}

Timestamp StateHistory::find_disturbance_start(Timestamp time) const {
  Timestamp start = kNever;
  for_each_overlap(time - cycle_ - 1ms, kNever, [&](const Segment& segment, Timestamp /*start*/, Timestamp /*end*/) {
    start = segment.disturbed_until > time ? segment.start : start;
  });
  return start;
}

const StateHistory::Segment& StateHistory::find_segment(Timestamp time) const {
  return *std::find_if(segments_.rbegin(), std::prev(segments_.rend()),
                       [&](const Segment& segment) { return segment.start < time; });
}

void StateHistory::for_each_overlap(Timestamp start, Timestamp end, auto visit_overlap) const {
  for (auto segment = segments_.rbegin(); segment != segments_.rend() && end > start; ++segment) {
    if (segment->start < end) {
      const Timestamp overlap_start = std::max(segment->start, start);
      visit_overlap(*segment, overlap_start, std::exchange(end, overlap_start));
    }
  }
}

void StateHistory::select_phasor_taps(Timestamp end, Duration length, std::vector<StateTap>& taps) const {
  taps.clear();
  const double scale = 1 / static_cast<double>(length.count());
  for_each_overlap(end - length, end, [&](const Segment& segment, Timestamp from, Timestamp until) {
    taps.push_back({&channel_states_[segment.channel_offset], static_cast<double>((until - from).count()) * scale});
  });
}

StateTap StateHistory::make_waveform_tap(const Segment& segment, Timestamp time, double weight) const {
  return {&channel_states_[segment.channel_offset], weight * compute_carrier(time, frequency_hz_),
          weight * compute_dc_decay(std::max(time - segment.start, Duration{}))};
}

void StateHistory::select_increment_taps(Timestamp end, std::vector<StateTap>& taps) const {
  taps.clear();
  const Timestamp start = end - cycle_ - 1ms;
  if (segments_.empty() || start < segments_.front().start || start >= find_segment(end).settled_at) {
    return;
  }
  for (const auto& [window_end, sign] : {std::pair(end, 1.0), {end - cycle_, -1.0}}) {
    for_each_overlap(
        window_end - 1ms, window_end, [&, sign = sign](const Segment& segment, Timestamp from, Timestamp until) {
          // The value in the middle of a millisecond is within 0.6% of the mean.
          taps.push_back(make_waveform_tap(segment, from + (until - from) / 2, sign * to_milliseconds(until - from)));
        });
  }
}

StateTap StateHistory::make_sample_tap(Timestamp time) const { return make_waveform_tap(find_segment(time), time, 1); }

}  // namespace wabp

#include "protocol/timing/offset_bound.hpp"

#include <utility>

namespace wabp {
namespace {

/// The rate at which a time daemon may slew a clock, by docs/requirements.md.
constexpr int kMaxSlewPpm = 1000;
/// The part of kMaxVisibleOffset that is left for the steps and fast slews of the peer, which this node cannot see.
constexpr Duration kPeerChangeAllowance = 1ms;
constexpr Duration kMaxProvenBound = kMaxVisibleOffset - kPeerChangeAllowance;
/// Steps and fast slews count this many times, so that kPeerChangeAllowance of them ends each of a node's proofs.
constexpr auto kChangeWeight = kMaxProvenBound / kPeerChangeAllowance;
/// Keeps the sum from overflowing. A clock that has changed by more needs a new round trip in any case.
constexpr Duration kMaxCountedChange = 1s;

Duration compute_max_slew(Duration elapsed) { return elapsed / (1'000'000 / kMaxSlewPpm); }

}  // namespace

void DriftAccumulator::add_reading(const ClockReading& clock, Duration step) {
  Duration change = std::chrono::abs(step);
  if (clock.slew_offset != last_slew_reading_.slew_offset) {
    const ClockReading previous = std::exchange(last_slew_reading_, clock);
    // The slew is sampled twice a second, so it began at most that long ago, however long it was constant before.
    const Duration elapsed = std::min<Duration>(clock.monotonic - previous.monotonic, 1s);
    change += std::max(std::chrono::abs(clock.slew_offset - previous.slew_offset) - compute_max_slew(elapsed), 0ns);
  }
  total_ += kChangeWeight * std::min(change, kMaxCountedChange);
  // Two clocks may slew in opposite directions. Subtracting two totals loses no remainder.
  total_ += 2 * (compute_max_slew(clock.monotonic) - compute_max_slew(std::exchange(last_reading_, clock).monotonic));
}

Duration OffsetBound::get_bound(Duration drift_total) const { return base_ ? *base_ + drift_total : Duration::max(); }

void OffsetBound::add_round_trip(const PathDelays& delays, Duration drift_total) {
  const auto [shorter_delay, longer_delay] = std::minmax(delays.inbound, delays.outbound);
  const Duration bound = get_bound(drift_total);
  // A negative delay is a lower bound. One above `bound` shows that the peer's clock has changed.
  if (const Duration new_bound = std::max(longer_delay, -shorter_delay); new_bound < bound || -shorter_delay > bound) {
    base_ = new_bound - drift_total;
  }
}

void OffsetBound::add_phase_offset(Duration error, Duration cycle, Duration drift_total) {
  const Duration bound = get_bound(drift_total);
  if (error < bound && bound < cycle - error - kPeerChangeAllowance) {
    base_ = error - drift_total;
  }
}

Duration OffsetBound::get_margin(Duration drift_total) const {
  return kMaxProvenBound - std::min(get_bound(drift_total), kMaxProvenBound);
}

void OffsetBound::restore_margin(Duration margin, Duration drift_total) {
  if (margin > Duration{}) {
    base_ = kMaxProvenBound - std::min(margin, kMaxProvenBound) - drift_total;
  }
}

}  // namespace wabp

#include "authority/lapse_monitor.hpp"

#include <utility>

#include "authority/quorum.hpp"
#include "authority/timing.hpp"

namespace wabp {
namespace {

// journal/delay-spikes.md explains these values.
constexpr Duration kMinSpikeHeight = 2ms;
/// A delay that lasts longer is a route change, which the grants follow within a round trip.
constexpr Duration kMaxSpikeLength = 80ms;
constexpr int kRoundTripSmoothingLength = 128;
constexpr Duration kMarginStep = 3ms;
constexpr Duration kFloorStep = 5ms;
constexpr Duration kMaxExtension = 25ms;
/// An extension loses 1 ms in 10 s.
constexpr int kDecayRatio = 10'000;

}  // namespace

void LapseMonitor::Extension::add_step(Duration step, Timestamp now) {
  zero_at_ = now + std::min(get_value(now) + step, kMaxExtension) * kDecayRatio;
}

Duration LapseMonitor::Extension::get_value(Timestamp now) const {
  return std::max(zero_at_ - now, Duration{}) / kDecayRatio;
}

Duration LapseMonitor::get_floor_extension(Timestamp now) const {
  // One delayed decision does not justify a slower handover.
  return std::max(floor_extension_.get_value(now) - kFloorStep, Duration{});
}

void LapseMonitor::record_bid(const Envelope& envelope, const Bid& bid) {
  MasterState& master = masters_[get_master_index(bid.epoch)];
  const Timestamp now = envelope.received_at;
  // After a holder's failure, a fast handover takes precedence until spikes delay decisions again.
  if (MasterState& peer = masters_[1 - get_master_index(bid.epoch)];
      envelope.sent_at > peer.sent_at + kMaxSpikeLength && std::exchange(peer.holds_authority, false)) {
    floor_extension_ = {};
  }
  if (envelope.sent_at - std::exchange(master.sent_at, envelope.sent_at) > max_bid_gap_ && master.holds_authority) {
    master.bid_gap_ended_at = now;
  }
  if (std::exchange(master.holds_authority, bid.holds_authority) && !bid.holds_authority && !master.lapse &&
      now > master.bid_gap_ended_at + 2 * kMaxWitnessDelay) {
    master.lapse = Lapse{bid.epoch, now};
  }
  // A stall between reading the clock and sending delays one bid, so the smaller of two round trips counts.
  const Duration round_trip = now - envelope.sent_at + bid.witness_delay;
  const Duration excess_delay =
      std::min(round_trip, std::exchange(master.round_trip, round_trip)) - master.mean_round_trip;
  if (!master.lapse) {
    master.mean_round_trip += excess_delay / (master.mean_round_trip == Duration{} ? 1 : kRoundTripSmoothingLength);
  } else if (resolve_lapse(*master.lapse, bid, excess_delay, now)) {
    // A spike that causes a handover can make both masters lapse, and counts once.
    masters_[0].lapse = masters_[1].lapse = std::nullopt;
  }
}

bool LapseMonitor::resolve_lapse(Lapse& lapse, const Bid& bid, Duration excess_delay, Timestamp now) {
  if (now > lapse.started_at + kMaxSpikeLength) {
    return true;
  }
  lapse.peak_excess_delay = std::max(lapse.peak_excess_delay, excess_delay);
  lapse.has_delayed_decision |= bid.epoch == lapse.epoch && !bid.staged_targets.empty();
  if (lapse.peak_excess_delay < kMinSpikeHeight || excess_delay > lapse.peak_excess_delay / 2) {
    return false;
  }
  margin_extension_.add_step(kMarginStep, now);
  if (lapse.has_delayed_decision) {
    floor_extension_.add_step(kFloorStep, now);
  }
  return true;
}

}  // namespace wabp

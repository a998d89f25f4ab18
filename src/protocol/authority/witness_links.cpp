#include "protocol/authority/witness_links.hpp"

#include "protocol/authority/tail_estimator.hpp"

namespace wabp {
namespace {

constexpr Duration kAnswerTimeout = 25ms;
constexpr Duration kMaxRequestAge = 2 * kMaxWitnessDelay;
/// A spike shows for twice its height: while its late answers arrive, and while its rise decays. A higher one would
/// fill several episodes, and is a failure that no lease outlasts.
constexpr Duration kMaxRise = TailEstimator::kEpisodeLength / 2;

void add_round_trip(WitnessLink& link, Duration round_trip, Timestamp now) {
  auto& round_trips = link.round_trips;
  if (round_trips.size() == round_trips.capacity()) {
    if (const Duration rise = round_trip - *std::min_element(round_trips.begin(), round_trips.end());
        rise <= kMaxRise) {
      link.rise_until = std::max(link.rise_until, now + rise);
    }
    round_trips.erase(round_trips.begin());
  }
  round_trips.push_back(round_trip);
}

}  // namespace

void WitnessLinks::record_answer(const Envelope& envelope, const Grant& answer) {
  WitnessLink& link = find_or_replace_entry(links_, envelope.sender);
  if (answer.request_age) {
    const Duration request_age = std::clamp(*answer.request_age, -kMaxRequestAge, kMaxRequestAge);
    add_round_trip(link, request_age + (envelope.received_at - envelope.sent_at), envelope.received_at);
  }
  const bool is_reordered = envelope.sent_at < link.answer_sent_at && envelope.received_at < link.until;
  if (is_reordered || envelope.received_at - envelope.sent_at > kMaxWitnessDelay + kDelayTolerance) {
    return;
  }
  link.answer = answer;
  link.delay.add_sample(envelope);
  link.answer_sent_at = envelope.sent_at;
  link.answer_received_at = envelope.received_at;
  link.until = envelope.received_at + kAnswerTimeout;
}

const WitnessLink* WitnessLinks::find_heard_link(NodeId witness, Timestamp now) const {
  const auto link =
      std::find_if(links_.begin(), links_.end(), [&](const WitnessLink& other) { return other.witness == witness; });
  return link != links_.end() && now < link->until ? &*link : nullptr;
}

Duration WitnessLinks::compute_round_trip_rise(const WitnessSet& witnesses, Timestamp now) const {
  return compute_quorum_value(witnesses, [&](NodeId witness) {
    const WitnessLink* link = find_heard_link(witness, now);
    return link == nullptr ? Duration{} : link->rise_until - now;
  });
}

Duration WitnessLinks::get_delay(NodeId witness) const {
  const WitnessLink* link = find_heard_link(witness, Timestamp{});
  return link == nullptr ? Duration{} : std::min(link->delay.get_delay(), kMaxWitnessDelay);
}

}  // namespace wabp

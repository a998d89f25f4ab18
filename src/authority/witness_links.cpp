#include "authority/witness_links.hpp"

namespace wabp {
namespace {

constexpr Duration kAnswerTimeout = 25ms;

}  // namespace

void WitnessLinks::record_answer(const Envelope& envelope, const Grant& answer) {
  WitnessLink& link = find_or_replace_entry(links_, envelope.sender);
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

Duration WitnessLinks::get_delay(NodeId witness) const {
  const WitnessLink* link = find_heard_link(witness, Timestamp{});
  return link == nullptr ? Duration{} : std::min(link->delay.get_delay(), kMaxWitnessDelay);
}

}  // namespace wabp

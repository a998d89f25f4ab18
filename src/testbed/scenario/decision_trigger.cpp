#include "testbed/scenario/decision_trigger.hpp"

#include "common/wire/datagram.hpp"

namespace wabp {
namespace {

bool is_awaited(const DecisionTrigger& trigger, const Window& window) {
  return window.stage == 1 && window.start >= trigger.earliest_window_start &&
         window.start <= trigger.latest_window_start.value_or(Tick::max());
}

}  // namespace

TriggerOutcome DecisionDetector::observe_datagram(ByteSpan datagram) {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if (header && header->is_from_watchdog()) {
    return TriggerOutcome::waiting;
  }
  if (const TriggerOutcome outcome = observed_count_ == 0 ? classify_datagram(datagram) : TriggerOutcome::fired;
      outcome != TriggerOutcome::fired) {
    return outcome;
  }
  // A real master's send calls include the copy for its second network, which follows the first at once.
  const std::pair identity = header ? std::pair(header->receiver, header->flagged_sequence) : last_identity_;
  if (std::exchange(last_identity_, identity) == identity && header && observed_count_ > 0) {
    return TriggerOutcome::waiting;
  }
  return observed_count_++ == trigger_.sent_count ? TriggerOutcome::fired : TriggerOutcome::waiting;
}

TriggerOutcome DecisionDetector::classify_datagram(ByteSpan datagram) const {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if (!header || header->sender != trigger_.master) {
    return TriggerOutcome::waiting;
  }
  MessageReader reader(datagram);
  for (Message message; reader.read_message(message);) {
    const ProvenDecision* content = find_decision(message);
    const bool is_decision = content != nullptr && is_awaited(trigger_, content->decision.window);
    const auto* bid = std::get_if<Bid>(&message);
    if (trigger_.requires_authority &&
        (bid != nullptr ? !bid->holds_authority : is_decision && std::holds_alternative<StagedDecision>(message))) {
      return TriggerOutcome::not_holder;
    }
    if (is_decision) {
      return TriggerOutcome::fired;
    }
  }
  return TriggerOutcome::waiting;
}

}  // namespace wabp

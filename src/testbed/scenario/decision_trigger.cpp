#include "testbed/scenario/decision_trigger.hpp"

#include "common/wire/datagram.hpp"

namespace wabp {
namespace {

bool is_awaited(const DecisionTrigger& trigger, const Window& window) {
  return window.stage == 1 && window.start >= trigger.earliest_window_start &&
         window.start <= trigger.latest_window_start.value_or(Tick::max());
}

}  // namespace

bool DecisionDetector::observe_datagram(ByteSpan datagram) {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if ((header && header->is_from_watchdog()) || (observed_count_ == 0 && !has_new_decision(datagram))) {
    return false;
  }
  // A real master's send calls include the copy for its second network, which follows the first at once.
  const std::pair identity = header ? std::pair(header->receiver, header->flagged_sequence) : last_identity_;
  if (std::exchange(last_identity_, identity) == identity && header && observed_count_ > 0) {
    return false;
  }
  return observed_count_++ == trigger_.sent_count;
}

bool DecisionDetector::has_new_decision(ByteSpan datagram) const {
  const std::optional<DatagramHeader> header = decode_header(datagram);
  if (!header || header->sender != trigger_.master) {
    return false;
  }
  MessageReader reader(datagram);
  for (Message message; reader.read_message(message);) {
    const ProvenDecision* content = find_decision(message);
    if (content != nullptr && is_awaited(trigger_, content->decision.window)) {
      return true;
    }
  }
  return false;
}

}  // namespace wabp

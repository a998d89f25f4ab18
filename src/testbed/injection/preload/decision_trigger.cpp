#include <sys/socket.h>
#include <algorithm>
#include <csignal>

#include "testbed/injection/preload/interposition.hpp"
#include "wire/datagram.hpp"

namespace wabp {
namespace {

const ProvenDecision* find_decision(const Message& message) {
  if (const auto* command = std::get_if<Command>(&message)) {
    return &command->content;
  }
  const auto* staged = std::get_if<StagedDecision>(&message);
  return staged != nullptr ? &staged->content : nullptr;
}

bool should_fire(DecisionTrigger& trigger, ByteSpan datagram) {
  MessageReader reader(datagram);
  Message message;
  while (reader.read_message(message)) {
    const ProvenDecision* proven = find_decision(message);
    if (proven != nullptr && proven->decision.window.stage == 1 &&
        proven->decision.window.start >= trigger.earliest_window_start) {
      const bool has_several_targets = !proven->remote_records.empty();
      return !(std::exchange(trigger.fires_between_sends, false) && has_several_targets);
    }
  }
  return false;
}

void check_trigger(const void* bytes, std::size_t size) {
  DecisionTrigger& trigger = get_injection_page().trigger;
  const ByteSpan datagram(static_cast<const std::uint8_t*>(bytes), size);
  if (trigger.state != DecisionTrigger::State::armed || !should_fire(trigger, datagram)) {
    return;
  }
  const int signal_number = trigger.signal_number;
  trigger.fired_at = Timestamp{read_true_clock(CLOCK_REALTIME)};
  trigger.datagram_size = size;
  std::copy(datagram.begin(), datagram.end(), trigger.datagram.begin());
  trigger.state = DecisionTrigger::State::fired;
  std::raise(signal_number);
}

}  // namespace

WABP_INTERPOSED ssize_t sendto(int descriptor, const void* bytes, size_t size, int flags, const sockaddr* address,
                               socklen_t address_size) {
  check_trigger(bytes, size);
  return WABP_ORIGINAL(sendto)(descriptor, bytes, size, flags, address, address_size);
}

WABP_INTERPOSED ssize_t sendmsg(int descriptor, const msghdr* header, int flags) {
  if (header->msg_iovlen == 1) {
    check_trigger(header->msg_iov->iov_base, header->msg_iov->iov_len);
  }
  return WABP_ORIGINAL(sendmsg)(descriptor, header, flags);
}

}  // namespace wabp

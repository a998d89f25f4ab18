#include <sys/socket.h>
#include <algorithm>
#include <csignal>
#include <thread>

#include "testbed/injection/preload/interposition.hpp"

namespace wabp {
namespace {

void fire_trigger(InjectionPage& page, ByteSpan datagram) {
  TriggerSlot& slot = page.trigger;
  const TriggerEffect effect = slot.effect;
  slot.fired_at = read_true_time();
  slot.datagram_size = std::min(datagram.size(), slot.datagram.size());
  std::copy_n(datagram.begin(), slot.datagram_size, slot.datagram.begin());
  page.is_send_paused = effect == TriggerEffect::pause;
  if (slot.scope == FailureScope::host) {
    page.signal_watchdog(effect == TriggerEffect::kill ? SIGKILL : SIGSTOP);
  }
  slot.state = TriggerSlot::State::fired;
  if (effect == TriggerEffect::kill) {
    std::raise(SIGKILL);
  }
  while (page.is_send_paused) {
    std::this_thread::sleep_for(100us);
  }
}

void check_trigger(const void* bytes, std::size_t size) {
  InjectionPage& page = get_injection_page();
  if (page.trigger.state != TriggerSlot::State::armed) {
    return;
  }
  thread_local std::optional<DecisionDetector> detector;
  if (!detector) {
    detector.emplace(DecisionTrigger{.master = page.trigger.master,
                                     .earliest_window_start = page.trigger.earliest_window_start,
                                     .latest_window_start = page.trigger.latest_window_start,
                                     .sent_count = page.trigger.sent_count,
                                     .requires_authority = page.trigger.requires_authority});
  }
  const ByteSpan datagram{static_cast<const std::uint8_t*>(bytes), size};
  const TriggerOutcome outcome = detector->observe_datagram(datagram);
  if (outcome == TriggerOutcome::waiting) {
    return;
  }
  detector.reset();
  if (outcome == TriggerOutcome::fired) {
    fire_trigger(page, datagram);
  } else {
    page.trigger.fired_at = read_true_time();
    page.trigger.state = TriggerSlot::State::not_holder;
  }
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

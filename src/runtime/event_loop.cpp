#include "runtime/event_loop.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// Bounds the reaction time to a stop request and to a backward clock step.
constexpr Duration kMaxSleep = 20ms;
/// After a later wake-up, a pause or a clock step, the socket is read even if the wait found it empty.
constexpr Duration kMaxWakeLateness = 1ms;

}  // namespace

EventLoop::EventLoop(Node& node, DatagramReceiver& receiver, std::vector<std::shared_ptr<Pollable>> pollables,
                     bool is_busy_polling)
    : node_(node), receiver_(receiver), pollables_(std::move(pollables)), is_busy_polling_(is_busy_polling) {
  for (const auto& pollable : pollables_) {
    descriptors_.push_back({.fd = pollable->get_descriptor(), .events = POLLIN});
    has_pollable_descriptor_ |= pollable->get_descriptor() >= 0;
  }
  descriptors_.push_back({.fd = receiver.get_descriptor(), .events = POLLIN});
  if (has_pollable_descriptor_ && !is_busy_polling) {
    descriptor_set_.emplace(descriptors_);
  }
}

void EventLoop::run_iteration() {
  const std::optional<Timestamp> empty_at = wait_for_work();
  const Timestamp drained_until = empty_at ? *empty_at : deliver_datagrams();
  process_pollables();
  const ClockReading clock = clock_.read_clock();
  node_.on_timer(clock, std::min(drained_until, clock.time));
}

std::optional<Timestamp> EventLoop::wait_for_work() {
  if (is_busy_polling_ || has_backlog_) {
    if (has_pollable_descriptor_) {
      wait_for_events(descriptors_, Duration{});
    }
    return std::nullopt;
  }
  Timestamp deadline = node_.get_next_deadline();
  for (const auto& pollable : pollables_) {
    deadline = std::min(deadline, pollable->get_next_deadline());
  }
  const Timestamp now = read_system_time();
  const Timestamp wake_at = std::clamp(deadline, now, now + kMaxSleep);
  const bool is_complete =
      descriptor_set_ ? descriptor_set_->wait_for_input(wake_at - now) : wait_for_events(descriptors_, wake_at - now);
  if (!is_complete || std::ranges::any_of(descriptors_, &pollfd::revents)) {
    return std::nullopt;
  }
  // The kernel checks the descriptors once more after the timeout.
  const Duration lateness = read_system_time() - wake_at;
  return lateness >= Duration{} && lateness <= kMaxWakeLateness ? std::optional(wake_at) : std::nullopt;
}

Timestamp EventLoop::deliver_datagrams() {
  const Timestamp before_receive = read_system_time();
  const std::span<const ReceivedDatagram> batch = receiver_.receive_batch();
  has_backlog_ = batch.size() == receiver_.get_batch_size();
  if (batch.empty()) {
    return before_receive;
  }
  const ClockReading clock = clock_.read_clock();
  for (const ReceivedDatagram& datagram : batch) {
    node_.on_datagram(datagram.bytes, datagram.received_at, clock);
  }
  return has_backlog_ ? batch.back().received_at : before_receive;
}

void EventLoop::process_pollables() {
  const Timestamp now = read_system_time();
  for (std::size_t index = 0; index < pollables_.size(); ++index) {
    if (descriptors_[index].revents != 0 || pollables_[index]->get_next_deadline() <= now) {
      pollables_[index]->process_events(now);
    }
  }
}

}  // namespace wabp

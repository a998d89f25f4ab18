#include "platform/runtime/event_loop.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// Bounds the reaction time to a stop request and to a backward clock step.
constexpr Duration kMaxSleep = 20ms;
/// After a later wake-up, a pause or a clock step, the socket is read even if the wait found it empty.
constexpr Duration kMaxWakeLateness = 1ms;

}  // namespace

EventLoop::EventLoop(Node& node, const std::vector<DatagramReceiver*>& receivers,
                     std::vector<std::shared_ptr<Pollable>> pollables, bool is_busy_polling)
    : node_(node), pollables_(std::move(pollables)), is_busy_polling_(is_busy_polling) {
  for (const auto& pollable : pollables_) {
    descriptors_.push_back({.fd = pollable->get_descriptor(), .events = POLLIN});
    has_pollable_descriptor_ |= pollable->get_descriptor() >= 0;
  }
  for (DatagramReceiver* receiver : receivers) {
    inputs_.push_back({receiver});
    descriptors_.push_back({.fd = receiver->get_descriptor(), .events = POLLIN});
  }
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

EventLoop::Input* EventLoop::find_oldest_input() {
  Input* oldest = nullptr;
  for (Input& input : inputs_) {
    if (!input.pending.empty() &&
        (oldest == nullptr || input.pending.front().received_at < oldest->pending.front().received_at)) {
      oldest = &input;
    }
  }
  return oldest;
}

Timestamp EventLoop::deliver_datagrams() {
  const Timestamp before_receive = read_system_time();
  for (Input& input : inputs_) {
    input.may_have_more = !input.pending.empty();
    if (input.pending.empty()) {
      input.pending = input.receiver->receive_batch();
      input.may_have_more = input.pending.size() == input.receiver->get_batch_size();
    }
  }
  has_backlog_ = false;
  Input* input = find_oldest_input();
  const ClockReading clock = input != nullptr ? clock_.read_clock() : ClockReading{};
  for (; input != nullptr; input = find_oldest_input()) {
    const ReceivedDatagram& datagram = input->pending.front();
    input->pending = input->pending.subspan(1);
    node_.on_datagram(datagram.bytes, datagram.received_at, clock, input - inputs_.data());
    has_backlog_ = input->pending.empty() && input->may_have_more;
    if (has_backlog_) {
      return inputs_.size() == 1 ? datagram.received_at : std::min(datagram.received_at, before_receive);
    }
  }
  return before_receive;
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

#include "testbed/emulator/delivery_queue.hpp"

#include "runtime/clock.hpp"

namespace wabp {

DeliveryQueue::DeliveryQueue(std::size_t initial_capacity) : slots_(initial_capacity) {
  for (Slot& slot : slots_) {
    free_slots_.push_back(&slot);
  }
}

void DeliveryQueue::push_datagram(Timestamp due_at, const SocketAddress& destination, ByteSpan bytes, bool is_command) {
  const std::lock_guard lock(heap_mutex_);
  if (free_slots_.empty()) {
    free_slots_.push_back(&slots_.emplace_back());
  }
  Slot* slot = free_slots_.back();
  free_slots_.pop_back();
  slot->destination = destination;
  slot->is_command = is_command;
  slot->bytes.assign(bytes.data(), bytes.data() + bytes.size());
  heap_.emplace(due_at, push_count_++, slot);
  update_next_due_time();
}

std::size_t DeliveryQueue::send_due_datagrams(Timestamp now, const UdpSocket& socket, DeliveryLog& log) {
  std::unique_lock lock(send_mutex_, std::defer_lock);
  if (get_next_due_time() > now || !lock.try_lock()) {
    return 0;
  }
  std::size_t sent_count = 0;
  for (std::optional<HeapEntry> entry; sent_count < kMaxBatchSize && (entry = pop_due_entry(now)); ++sent_count) {
    const auto [due_at, sequence, slot] = *entry;
    if (!socket.send_datagram(slot->destination, as_span(slot->bytes)) && errno == EAGAIN) {
      ++log.summary.overflow_count;
    }
    const Timestamp sent_at = read_system_time();
    log.summary.lateness.record_action(due_at, sent_at);
    if (slot->is_command) {
      log.commands.push_back({slot->destination, due_at, sent_at});
    }
  }
  return sent_count;
}

std::optional<DeliveryQueue::HeapEntry> DeliveryQueue::pop_due_entry(Timestamp now) {
  const std::unique_lock lock(heap_mutex_, std::try_to_lock);
  if (!lock || get_next_due_time() > now) {
    return std::nullopt;
  }
  const HeapEntry entry = heap_.top();
  heap_.pop();
  update_next_due_time();
  if (Slot* sent_slot = std::exchange(popped_slot_, std::get<Slot*>(entry))) {
    free_slots_.push_back(sent_slot);
  }
  return entry;
}

void DeliveryQueue::update_next_due_time() {
  next_due_at_.store(heap_.empty() ? kNever : std::get<Timestamp>(heap_.top()), std::memory_order_relaxed);
}

}  // namespace wabp

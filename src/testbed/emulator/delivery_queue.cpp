#include "testbed/emulator/delivery_queue.hpp"

#include "platform/runtime/clock.hpp"

namespace wabp {

DeliveryQueue::DeliveryQueue(DatagramSender sender, std::size_t initial_capacity)
    : sender_(std::move(sender)), slots_(initial_capacity) {
  for (OutgoingDatagram& slot : slots_) {
    free_slots_.push_back(&slot);
  }
}

void DeliveryQueue::push_datagram(Timestamp due_at, const Delivery& delivery, ByteSpan bytes) {
  const std::lock_guard lock(heap_mutex_);
  if (free_slots_.empty()) {
    free_slots_.push_back(&slots_.emplace_back());
  }
  OutgoingDatagram* slot = free_slots_.back();
  free_slots_.pop_back();
  slot->delivery = delivery;
  slot->due_at = due_at;
  slot->size = bytes.size();
  std::ranges::copy(bytes, slot->bytes.begin());
  heap_.emplace(due_at, push_count_++, slot);
  // Each store invalidates the cache line in the backup threads.
  if (due_at < get_next_due_time()) {
    update_next_due_time();
  }
}

std::size_t DeliveryQueue::get_size() {
  const std::lock_guard lock(heap_mutex_);
  return heap_.size();
}

bool DeliveryQueue::send_due_datagrams(Timestamp now, DeliveryLog& log) {
  std::unique_lock lock(send_mutex_, std::defer_lock);
  if (get_next_due_time() > now || !lock.try_lock() || !pop_batch(now)) {
    return false;
  }
  log.summary.overflow_count += sender_.send_datagrams(as_span(batch_));
  const Timestamp sent_at = read_system_time();
  for (const OutgoingDatagram* datagram : batch_) {
    log.summary.lateness.record_action(datagram->due_at, sent_at, datagram->delivery.copy_count);
    if (datagram->delivery.is_command) {
      log.commands.push_back({datagram->delivery.destination, datagram->due_at, sent_at});
    }
  }
  return true;
}

bool DeliveryQueue::pop_batch(Timestamp now) {
  const std::unique_lock lock(heap_mutex_, std::try_to_lock);
  if (!lock) {
    return false;
  }
  free_slots_.insert(free_slots_.end(), batch_.begin(), batch_.end());
  batch_.clear();
  for (std::size_t copy_count = 0;
       copy_count < batch_.capacity() && !heap_.empty() && std::get<Timestamp>(heap_.top()) <= now; heap_.pop()) {
    batch_.push_back(std::get<OutgoingDatagram*>(heap_.top()));
    copy_count += batch_.back()->delivery.copy_count;
  }
  update_next_due_time();
  return !batch_.empty();
}

void DeliveryQueue::update_next_due_time() {
  next_due_at_.store(heap_.empty() ? kNever : std::get<Timestamp>(heap_.top()), std::memory_order_relaxed);
}

}  // namespace wabp

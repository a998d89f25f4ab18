#include "testbed/emulator/delivery_queue.hpp"

#include <netinet/udp.h>
#include <cstring>

#include "runtime/clock.hpp"

namespace wabp {
namespace {

/// Returns false if the kernel or the route does not support UDP segmentation.
bool send_segmented_copies(const UdpSocket& socket, const Delivery& delivery, ByteSpan bytes) {
  std::array<iovec, DeliveryQueue::kMaxCopyCount> buffers{};
  buffers.fill({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
  sockaddr_in address = to_native_address(delivery.destination);
  const auto segment_size = static_cast<std::uint16_t>(bytes.size());
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof segment_size)> control_buffer{};
  const msghdr header{.msg_name = &address,
                      .msg_namelen = sizeof address,
                      .msg_iov = buffers.data(),
                      .msg_iovlen = delivery.copy_count,
                      .msg_control = control_buffer.data(),
                      .msg_controllen = control_buffer.size()};
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  control->cmsg_len = CMSG_LEN(sizeof segment_size);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  return ::sendmsg(socket.get_descriptor(), &header, 0) >= 0;
}

/// Returns the number of copies that did not fit into the socket's send buffer.
std::size_t send_copies(const UdpSocket& socket, const Delivery& delivery, ByteSpan bytes) {
  if (delivery.copy_count > 1 && send_segmented_copies(socket, delivery, bytes)) {
    return 0;
  }
  std::size_t overflow_count = 0;
  for (std::size_t index = 0; index < delivery.copy_count; ++index) {
    if (!socket.send_datagram(delivery.destination, bytes) && errno == EAGAIN) {
      ++overflow_count;
    }
  }
  return overflow_count;
}

}  // namespace

DeliveryQueue::DeliveryQueue(std::size_t initial_capacity) : slots_(initial_capacity) {
  for (Slot& slot : slots_) {
    free_slots_.push_back(&slot);
  }
}

void DeliveryQueue::push_datagram(Timestamp due_at, const Delivery& delivery, ByteSpan bytes) {
  const std::lock_guard lock(heap_mutex_);
  if (free_slots_.empty()) {
    free_slots_.push_back(&slots_.emplace_back());
  }
  Slot* slot = free_slots_.back();
  free_slots_.pop_back();
  slot->delivery = delivery;
  slot->bytes.assign(bytes.data(), bytes.data() + bytes.size());
  heap_.emplace(due_at, push_count_++, slot);
  update_next_due_time();
}

std::size_t DeliveryQueue::get_size() {
  const std::lock_guard lock(heap_mutex_);
  return heap_.size();
}

std::size_t DeliveryQueue::send_due_datagrams(Timestamp now, const UdpSocket& socket, DeliveryLog& log) {
  std::unique_lock lock(send_mutex_, std::defer_lock);
  if (get_next_due_time() > now || !lock.try_lock()) {
    return 0;
  }
  std::size_t sent_count = 0;
  for (std::optional<HeapEntry> entry; sent_count < kMaxBatchSize && (entry = pop_due_entry(now));) {
    const auto [due_at, sequence, slot] = *entry;
    log.summary.overflow_count += send_copies(socket, slot->delivery, as_span(slot->bytes));
    sent_count += slot->delivery.copy_count;
    const Timestamp sent_at = read_system_time();
    log.summary.lateness.record_action(due_at, sent_at, slot->delivery.copy_count);
    if (slot->delivery.is_command) {
      log.commands.push_back({slot->delivery.destination, due_at, sent_at});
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

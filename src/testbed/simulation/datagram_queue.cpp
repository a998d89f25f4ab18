#include "testbed/simulation/datagram_queue.hpp"

#include <algorithm>

namespace wabp {

DatagramPool::Buffer* DatagramPool::copy_datagram(ByteSpan datagram) {
  if (free_buffers_.empty()) {
    free_buffers_.push_back(&buffers_.emplace_back());
  }
  Buffer* buffer = free_buffers_.back();
  free_buffers_.pop_back();
  buffer->size = std::min(datagram.size(), buffer->data.size());
  std::copy_n(datagram.begin(), buffer->size, buffer->data.begin());
  return buffer;
}

Timestamp DatagramQueue::get_next_arrival() const {
  if (!received_.empty()) {
    return received_.front().arrival;
  }
  return in_flight_.empty() ? kNever : in_flight_.top().arrival;
}

void DatagramQueue::receive_until(Timestamp now) {
  for (; !in_flight_.empty() && in_flight_.top().arrival <= now; in_flight_.pop()) {
    if (received_.size() < kSocketCapacity) {
      received_.push_back(in_flight_.top());
    } else {
      pool_.release_buffer(in_flight_.top().buffer);
    }
  }
}

void DatagramQueue::pop_received() {
  pool_.release_buffer(received_.front().buffer);
  received_.pop_front();
}

void DatagramQueue::discard_until(Timestamp now) {
  receive_until(now);
  while (!received_.empty()) {
    pop_received();
  }
}

}  // namespace wabp

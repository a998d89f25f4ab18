#pragma once

#include <deque>
#include <queue>
#include <tuple>
#include <vector>

#include "core/node.hpp"
#include "core/static_vector.hpp"
#include "runtime/socket_address.hpp"

namespace wabp {

using DatagramBuffer = StaticVector<std::uint8_t, kMaxDatagramSize>;

struct DelayedDatagram {
  SocketAddress destination;
  DatagramBuffer bytes;
};

/// Datagrams in flight, ordered by due time and then by insertion. Reuses its buffers.
class DelayQueue {
 public:
  void push_datagram(Timestamp due_at, const SocketAddress& destination, ByteSpan bytes) {
    if (free_slots_.empty()) {
      free_slots_.push_back(&slots_.emplace_back());
    }
    DelayedDatagram* slot = free_slots_.back();
    free_slots_.pop_back();
    slot->destination = destination;
    slot->bytes.assign(bytes.data(), bytes.data() + bytes.size());
    heap_.emplace(due_at, push_count_++, slot);
  }

  /// Returns kNever if the queue is empty.
  Timestamp get_next_due_time() const { return heap_.empty() ? kNever : std::get<Timestamp>(heap_.top()); }

  /// The queue must not be empty. The result is valid until the next push_datagram().
  const DelayedDatagram& pop_datagram() {
    free_slots_.push_back(std::get<DelayedDatagram*>(heap_.top()));
    heap_.pop();
    return *free_slots_.back();
  }

 private:
  using HeapEntry = std::tuple<Timestamp, std::uint64_t, DelayedDatagram*>;

  std::deque<DelayedDatagram> slots_;
  std::vector<DelayedDatagram*> free_slots_;
  std::priority_queue<HeapEntry, std::vector<HeapEntry>, std::greater<>> heap_;
  std::uint64_t push_count_ = 0;
};

}  // namespace wabp

#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <queue>
#include <tuple>

#include "common/core/static_vector.hpp"
#include "testbed/emulator/datagram_sender.hpp"
#include "testbed/emulator/emulator_messages.hpp"

namespace wabp {

/// What one thread has delivered.
struct DeliveryLog {
  EmulatorSummary summary;
  std::deque<CommandDelivery> commands;
};

/// Datagrams in flight, which leave in the order of their due times and then of their insertion. Thread-safe.
class alignas(64) DeliveryQueue {
 public:
  /// Allocates and touches the memory of `initial_capacity` datagrams. The queue grows past that on demand.
  DeliveryQueue(DatagramSender sender, std::size_t initial_capacity);

  /// `bytes` must not exceed kMaxEmulatorDatagramSize.
  void push_datagram(Timestamp due_at, const Delivery& delivery, ByteSpan bytes);

  std::size_t get_size();
  /// Returns kNever if the queue is empty.
  Timestamp get_next_due_time() const { return next_due_at_.load(std::memory_order_relaxed); }

  /// Sends one batch of the datagrams that are due at `now`, so that a backlog does not delay the thread's other
  /// queues. Returns false if it sent nothing. Never waits for another thread.
  bool send_due_datagrams(Timestamp now, DeliveryLog& log);

 private:
  using HeapEntry = std::tuple<Timestamp, std::uint64_t, OutgoingDatagram*>;

  /// Releases the slots of `batch_` and refills it. Returns false if no datagram is due.
  bool pop_batch(Timestamp now);
  void update_next_due_time();

  std::atomic<Timestamp> next_due_at_{kNever};
  /// Guards the next two members. Held during the system call, which keeps the datagrams' order.
  alignas(64) std::mutex send_mutex_;
  DatagramSender sender_;
  StaticVector<OutgoingDatagram*, DatagramSender::kMaxBatchSize> batch_;
  /// Guards the members below.
  std::mutex heap_mutex_;
  std::deque<OutgoingDatagram> slots_;
  std::vector<OutgoingDatagram*> free_slots_;
  std::priority_queue<HeapEntry, std::vector<HeapEntry>, std::greater<>> heap_;
  std::uint64_t push_count_ = 0;
};

}  // namespace wabp

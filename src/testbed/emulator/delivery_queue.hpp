#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <queue>
#include <tuple>

#include "core/static_vector.hpp"
#include "runtime/udp_socket.hpp"
#include "testbed/emulator/emulator_messages.hpp"

namespace wabp {

/// What one thread has delivered.
struct DeliveryLog {
  EmulatorSummary summary;
  std::deque<CommandDelivery> commands;
};

struct Delivery {
  SocketAddress destination;
  bool is_command = false;
  /// Up to DeliveryQueue::kMaxCopyCount. The copies leave in one system call, and arrive as separate datagrams.
  std::size_t copy_count = 1;
};

/// Datagrams in flight, which leave in the order of their due times and then of their insertion. Thread-safe.
class alignas(64) DeliveryQueue {
 public:
  /// Bounds the time for which a queue with a backlog delays the other queues of a thread.
  static constexpr std::size_t kMaxBatchSize = 4;

  /// One UDP_SEGMENT send holds at most 64 KiB.
  static constexpr std::size_t kMaxCopyCount = 50;

  /// Allocates and touches the memory of `initial_capacity` datagrams. The queue grows past that on demand.
  explicit DeliveryQueue(std::size_t initial_capacity);

  void push_datagram(Timestamp due_at, const Delivery& delivery, ByteSpan bytes);

  std::size_t get_size();
  /// Returns kNever if the queue is empty.
  Timestamp get_next_due_time() const { return next_due_at_.load(std::memory_order_relaxed); }

  /// Sends the datagrams that are due at `now` until it has sent kMaxBatchSize, and returns their number. Never waits:
  /// returns 0 while another thread is sending.
  std::size_t send_due_datagrams(Timestamp now, const UdpSocket& socket, DeliveryLog& log);

 private:
  struct Slot {
    Delivery delivery;
    StaticVector<std::uint8_t, kMaxDatagramSize> bytes;
  };
  using HeapEntry = std::tuple<Timestamp, std::uint64_t, Slot*>;

  /// Also releases the slot of its previous result.
  std::optional<HeapEntry> pop_due_entry(Timestamp now);
  void update_next_due_time();

  std::atomic<Timestamp> next_due_at_{kNever};
  /// Held during the system calls, which keeps their order.
  alignas(64) std::mutex send_mutex_;
  /// Guards the members below.
  std::mutex heap_mutex_;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
  Slot* popped_slot_ = nullptr;
  std::priority_queue<HeapEntry, std::vector<HeapEntry>, std::greater<>> heap_;
  std::uint64_t push_count_ = 0;
};

}  // namespace wabp

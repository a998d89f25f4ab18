#pragma once

#include <array>
#include <deque>
#include <queue>
#include <vector>

#include "common/core/node.hpp"

namespace wabp {

/// Reuses datagram buffers, most recently released first, so that they stay in the cache.
class DatagramPool {
 public:
  struct Buffer {
    std::size_t size = 0;
    std::array<std::uint8_t, kMaxDatagramSize> data{};

    ByteSpan get_bytes() const { return {data.data(), size}; }
  };

  Buffer* copy_datagram(ByteSpan datagram);
  void release_buffer(Buffer* buffer) { free_buffers_.push_back(buffer); }

 private:
  std::deque<Buffer> buffers_;
  std::vector<Buffer*> free_buffers_;
};

/// The datagrams in flight to one node, and its socket's receive buffer.
class DatagramQueue {
 public:
  /// About as many small datagrams as the daemons' kernel buffer holds.
  static constexpr std::size_t kSocketCapacity = 8192;

  struct Entry {
    Timestamp arrival;
    DatagramPool::Buffer* buffer = nullptr;
    NetworkIndex network = 0;

    bool operator>(const Entry& other) const { return arrival > other.arrival; }
  };

  void add_datagram(ByteSpan datagram, Timestamp arrival, NetworkIndex network = 0) {
    in_flight_.push({arrival, pool_.copy_datagram(datagram), network});
  }
  /// Returns the arrival time of the oldest unread datagram, or kNever.
  Timestamp get_next_arrival() const;

  /// Moves the datagrams that have arrived into the receive buffer, and drops those that overflow it.
  void receive_until(Timestamp now);
  /// Returns the oldest datagram in the receive buffer, or nullptr.
  const Entry* peek_received() const { return received_.empty() ? nullptr : &received_.front(); }
  void pop_received();
  void discard_until(Timestamp now);

 private:
  DatagramPool pool_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> in_flight_;
  std::deque<Entry> received_;
};

}  // namespace wabp

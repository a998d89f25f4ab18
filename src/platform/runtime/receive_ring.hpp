#pragma once

#include "common/core/static_vector.hpp"
#include "platform/runtime/udp_socket.hpp"

namespace wabp {

/// Takes over the reception of a UDP socket. The kernel copies each datagram into a memory-mapped packet ring, so
/// reading it needs no system call. The ring precedes the IP layer: firewall rules and reassembly do not apply.
class ReceiveRing final : public DatagramReceiver {
 public:
  static constexpr std::size_t kSlotCount = 16320;

  /// Throws std::system_error, as it does without CAP_NET_RAW.
  explicit ReceiveRing(const UdpSocket& socket);
  ReceiveRing(const ReceiveRing&) = delete;
  ReceiveRing& operator=(const ReceiveRing&) = delete;
  ~ReceiveRing() override;

  int get_descriptor() const override { return descriptor_.get(); }
  std::size_t get_batch_size() const override { return kBatchSize; }
  std::span<const ReceivedDatagram> receive_batch() override;
  std::uint64_t count_receive_drops() const override;

 private:
  static constexpr std::size_t kBatchSize = 32;

  /// Returns the slot that is `offset` slots after `first_slot_index_`.
  std::uint8_t* get_slot(std::size_t offset) const;

  FileDescriptor descriptor_;
  std::uint8_t* ring_ = nullptr;
  /// The slot of `batch_.front()`.
  std::size_t first_slot_index_ = 0;
  /// The kernel resets its count at each reading.
  mutable std::uint64_t drop_count_ = 0;
  StaticVector<ReceivedDatagram, kBatchSize> batch_;
};

}  // namespace wabp

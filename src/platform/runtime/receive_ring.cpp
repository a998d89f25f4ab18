#include "platform/runtime/receive_ring.hpp"

#include <linux/filter.h>
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/mman.h>
#include <atomic>

#include "common/core/prefetch.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// Holds the kernel's header, PacketHeaders and more than kMaxDatagramSize bytes.
constexpr std::size_t kSlotSize = 1344;
constexpr std::size_t kBlockSize = 64 << 10;
constexpr std::size_t kSlotsPerBlock = kBlockSize / kSlotSize;
constexpr std::size_t kBlockCount = ReceiveRing::kSlotCount / kSlotsPerBlock;
static_assert(kBlockCount * kSlotsPerBlock == ReceiveRing::kSlotCount);

struct PacketHeaders {
  iphdr ip;
  udphdr udp;
};

template <class Value>
void set_ring_option(int descriptor, int level, int option, const Value& value) {
  check_system_call(::setsockopt(descriptor, level, option, &value, sizeof value), "configure the receive ring");
}

void attach_filter(int descriptor, std::vector<sock_filter> program) {
  set_ring_option(descriptor, SOL_SOCKET, SO_ATTACH_FILTER,
                  sock_fprog{static_cast<std::uint16_t>(program.size()), program.data()});
}

constexpr sock_filter kDropPacket = BPF_STMT(BPF_RET, 0);

/// Accepts the unfragmented UDP packets without IP options that are addressed to `address`.
std::vector<sock_filter> make_address_filter(const SocketAddress& address) {
  std::vector<sock_filter> program;
  const auto require_field = [&](std::uint16_t width, std::uint32_t offset, std::uint32_t value,
                                 std::uint32_t mask = UINT32_MAX) {
    program.insert(program.end(), {BPF_STMT(BPF_LD | BPF_ABS | width, offset), BPF_STMT(BPF_ALU | BPF_AND, mask),
                                   BPF_JUMP(BPF_JMP | BPF_JEQ, value, 1, 0), kDropPacket});
  };
  require_field(BPF_H, offsetof(PacketHeaders, udp.dest), address.port);
  require_field(BPF_B, 0, IPVERSION << 4U | sizeof(iphdr) / 4);
  require_field(BPF_B, offsetof(iphdr, protocol), IPPROTO_UDP);
  require_field(BPF_H, offsetof(iphdr, frag_off), 0, IP_MF | IP_OFFMASK);
  require_field(BPF_W, offsetof(iphdr, daddr), address.host, address.host == INADDR_ANY ? 0 : UINT32_MAX);
  require_field(BPF_W, SKF_AD_OFF + SKF_AD_PKTTYPE, PACKET_HOST);
  program.push_back(BPF_STMT(BPF_RET, sizeof(PacketHeaders) + kMaxDatagramSize + 1));
  return program;
}

tpacket2_hdr& get_slot_header(std::uint8_t* slot) { return *reinterpret_cast<tpacket2_hdr*>(slot); }

/// A packet that ends within its headers gives an empty datagram.
ReceivedDatagram read_slot(std::uint8_t* slot, const KernelTimes& now) {
  const tpacket2_hdr& header = get_slot_header(slot);
  const ByteSpan packet(slot + header.tp_net, std::max<std::size_t>(header.tp_snaplen, sizeof(PacketHeaders)));
  const auto& [ip, udp] = *reinterpret_cast<const PacketHeaders*>(packet.data());
  // Ethernet pads short packets.
  const ByteSpan padded = packet.subspan(sizeof(PacketHeaders));
  return {.bytes = padded.first(std::min(padded.size(), ntohs(udp.len) - sizeof udp)),
          .source = {ntohl(ip.saddr), ntohs(udp.source)},
          .received_at = now.convert_timestamp(std::chrono::seconds{header.tp_sec} + Duration{header.tp_nsec})};
}

}  // namespace

ReceiveRing::ReceiveRing(const UdpSocket& socket)
    : descriptor_(check_system_call(::socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0),
                                    "open the receive ring, which needs CAP_NET_RAW")) {
  attach_filter(get_descriptor(), make_address_filter(socket.get_local_address()));
  set_ring_option(get_descriptor(), SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  set_ring_option(get_descriptor(), SOL_PACKET, PACKET_RX_RING,
                  tpacket_req{kBlockSize, kBlockCount, kSlotSize, kSlotCount});
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETHERTYPE_IP)};
  check_system_call(::bind(get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "bind the receive ring");
  attach_filter(socket.get_descriptor(), {kDropPacket});
  void* mapping = ::mmap(nullptr, kBlockCount * kBlockSize, PROT_READ | PROT_WRITE, MAP_SHARED, get_descriptor(), 0);
  check_system_call(mapping == MAP_FAILED ? -1 : 0, "map the receive ring");
  ring_ = static_cast<std::uint8_t*>(mapping);
}

ReceiveRing::~ReceiveRing() { ::munmap(ring_, kBlockCount * kBlockSize); }

std::uint64_t ReceiveRing::count_receive_drops() const {
  tpacket_stats statistics{};
  socklen_t size = sizeof statistics;
  ::getsockopt(get_descriptor(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  return drop_count_ += statistics.tp_drops;
}

std::uint8_t* ReceiveRing::get_slot(std::size_t offset) const {
  const std::size_t index = (first_slot_index_ + offset) % kSlotCount;
  return ring_ + index / kSlotsPerBlock * kBlockSize + index % kSlotsPerBlock * kSlotSize;
}

std::span<const ReceivedDatagram> ReceiveRing::receive_batch() {
  for (std::size_t offset = 0; offset < batch_.size(); ++offset) {
    std::atomic_ref(get_slot_header(get_slot(offset)).tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  }
  first_slot_index_ = (first_slot_index_ + batch_.size()) % kSlotCount;
  // Other cores wrote the slots. Requesting all of them first overlaps the cache misses.
  std::size_t count = 0;
  for (; count < kBatchSize; ++count) {
    tpacket2_hdr& header = get_slot_header(get_slot(count));
    if ((std::atomic_ref(header.tp_status).load(std::memory_order_acquire) & TP_STATUS_USER) == 0) {
      break;
    }
    __builtin_prefetch(get_slot(count + kBatchSize));
    prefetch_bytes(&header, header.tp_net + header.tp_snaplen);
  }
  batch_.clear();
  const KernelTimes now = count > 0 ? read_kernel_times() : KernelTimes{};
  for (std::size_t offset = 0; offset < count; ++offset) {
    batch_.push_back(read_slot(get_slot(offset), now));
  }
  return as_span(batch_);
}

}  // namespace wabp

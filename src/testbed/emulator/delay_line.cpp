#include "testbed/emulator/delay_line.hpp"

#include "common/wire/datagram.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr std::size_t kInitialHeldCount = 1024;
constexpr Duration kMaxDelayLineSleep = 20ms;

/// Precedes the datagram.
struct HoldHeader {
  Timestamp due_at;
  /// Limits the hold, whatever the error of the sending host's clock.
  Duration delay{};
};
static_assert(sizeof(HoldHeader) == kMaxEmulatorDatagramSize - kMaxDatagramSize);

}  // namespace

HeldDatagram make_held_datagram(ByteSpan datagram, Timestamp sent_at, Timestamp due_at) {
  HeldDatagram held(sizeof(HoldHeader) + datagram.size(), boost::container::default_init);
  Encoder encoder({held.data(), held.size()});
  encoder.write(HoldHeader{due_at, due_at - sent_at});
  encoder.write_bytes(datagram.data(), datagram.size());
  return held;
}

DelayLine::DelayLine(UdpSocket socket, std::vector<std::optional<SocketAddress>> local_addresses)
    : socket_(std::move(socket)),
      local_addresses_(std::move(local_addresses)),
      queue_(DatagramSender(socket_, std::nullopt), kInitialHeldCount) {}

void DelayLine::run_until_stopped(ControlChannel& channel) {
  DeliveryLog log;
  std::uint64_t startup_drop_count = 0;
  for (Timestamp stop_at = kNever; read_system_time() < stop_at && !channel.is_closed();) {
    std::array descriptors{channel.make_poll_entry(), pollfd{.fd = socket_.get_descriptor(), .events = POLLIN}};
    const Timestamp now = read_system_time();
    wait_for_events(descriptors, std::min({queue_.get_next_due_time(), stop_at, now + kMaxDelayLineSleep}) - now);
    if (descriptors[1].revents != 0) {
      receive_datagrams();
    }
    while (queue_.send_due_datagrams(read_system_time(), log)) {
    }
    if (descriptors[0].revents != 0) {
      channel.receive_messages<EmulatorRequest>([&]<class Request>(const Request& request) {
        if constexpr (std::is_same_v<Request, BeginScenario>) {
          log = {};
          startup_drop_count = socket_.count_receive_drops();
        } else if constexpr (std::is_same_v<Request, StopRun>) {
          stop_at = request.at;
        }
      });
    }
  }
  log.summary.overflow_count += socket_.count_receive_drops() - startup_drop_count;
  channel.send_message(EmulatorReport{log.summary});
}

void DelayLine::receive_datagrams() {
  for (const ReceivedDatagram& received : socket_.receive_batch()) {
    Decoder decoder(received.bytes);
    const auto hold = decoder.read_value<HoldHeader>();
    if (!decoder.is_valid() || received.bytes.size() > kMaxEmulatorDatagramSize) {
      continue;
    }
    const ByteSpan datagram = received.bytes.subspan(sizeof hold);
    const std::optional<DatagramHeader> header = decode_header(datagram);
    if (!header || to_underlying(header->receiver) >= local_addresses_.size()) {
      continue;
    }
    if (const std::optional<SocketAddress>& address = local_addresses_[to_underlying(header->receiver)]) {
      const Duration hold_time = std::max(std::min(hold.due_at - received.received_at, hold.delay), Duration{});
      queue_.push_datagram(received.received_at + hold_time, {*address}, datagram);
    }
  }
}

}  // namespace wabp

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "apps/end_to_end/program_test.hpp"
#include "platform/adapters/equipment.hpp"
#include "platform/adapters/iec61850/packet_socket.hpp"
#include "platform/adapters/test_station.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {
namespace {

struct ArrivalRecorder final : FrameHandler {
  void on_frame(ByteSpan /*frame*/, Timestamp received_at) override { last_arrival = received_at; }

  std::optional<Timestamp> last_arrival;
};

class PacketSocketTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!enter_network_namespace()) {
      GTEST_SKIP() << "cannot create a network namespace";
    }
    create_link();
    sender.emplace("yard", std::nullopt);
    receiver.emplace("station", EtherType::goose, recorder);
  }

  void create_link() const { create_virtual_links({{"station", "yard"}}, directory.get_path()); }

  std::string run_ip(const std::string& arguments) const {
    const ProgramInvocation invocation{.arguments = {"/bin/sh", "-c", "ip " + arguments},
                                       .output_file = directory.write_file("output", "")};
    EXPECT_EQ(ChildProcess::spawn_program(invocation).wait_for_exit(), 0);
    return directory.read_file("output");
  }

  bool send_tagged_frame() const {
    return sender->send_frame(as_span(encode_ethernet_frame({{.destination = {1}, .vlan_tci = 5}, {}})));
  }

  /// Returns whether the sender reported a frame as sent and the receiver got one.
  bool transfer_frame() {
    recorder->last_arrival.reset();
    return wait_until([this] {
      const bool is_sent = send_tagged_frame();
      if (receiver->get_next_deadline() <= read_system_time()) {
        receiver->process_events(read_system_time());
      }
      return is_sent && recorder->last_arrival.has_value();
    });
  }

  TemporaryDirectory directory;
  std::shared_ptr<ArrivalRecorder> recorder = std::make_shared<ArrivalRecorder>();
  std::optional<PacketSocket> sender;
  std::optional<FrameReceiver> receiver;
};

TEST_F(PacketSocketTest, SendFailsWhileTheInterfaceIsDownOrHasNoCarrier) {
  for (const std::string interface : {"yard", "station"}) {
    ASSERT_TRUE(transfer_frame());
    run_ip("link set " + interface + " down");
    EXPECT_TRUE(wait_until([this] { return !send_tagged_frame(); })) << interface;
    run_ip("link set " + interface + " up");
  }
}

/// The kernel updates IFF_RUNNING of a TAP device at most once a second, as for a network card and unlike a veth pair.
TEST_F(PacketSocketTest, TripOutputFailsAtOnceAfterALinkFlap) {
  const FileDescriptor device(::open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"trip"}, .ifr_ifru = {.ifru_flags = IFF_TAP}};
  if (::ioctl(device.get(), TUNSETIFF, &request) != 0) {
    GTEST_SKIP() << "cannot create a TAP device";
  }
  run_ip("link set trip up");
  const SubstationConfig station = make_test_station();
  const Equipment equipment = open_equipment(
      {.substation = station,
       .equipment = {.simulated = SimulatedEquipmentConfig{.distributor_address = "127.0.0.1:9"},
                     .goose_trips = GooseTripConfig{
                         .interface = "trip", .gocb_ref = "trips", .dat_set = "trips", .go_id = "trips"}}});
  const auto measure_detection_time = [&](int has_carrier) {
    const Duration start = read_monotonic_time();
    EXPECT_EQ(::ioctl(device.get(), TUNSETCARRIER, &has_carrier), 0);
    EXPECT_TRUE(wait_until([&] {
      equipment.breaker_driver->trip_breaker(station.terminals[0].id, read_system_time());
      equipment.goose_publisher->process_events(read_system_time());
      return equipment.breaker_driver->has_failed_output() == (has_carrier == 0);
    }));
    return read_monotonic_time() - start;
  };
  measure_detection_time(0);
  // The median tolerates stalls of the host, and the link events of other namespaces, which shorten the kernel's delay.
  std::array<Duration, 9> detection_times{};
  for (Duration& time : detection_times) {
    measure_detection_time(1);
    time = measure_detection_time(0);
  }
  std::ranges::sort(detection_times);
  EXPECT_LT(to_milliseconds(detection_times[detection_times.size() / 2]), 200);
}

TEST_F(PacketSocketTest, BothEndsBindToAnInterfaceThatIsCreatedAgain) {
  ASSERT_TRUE(transfer_frame());
  run_ip("link delete yard");
  EXPECT_FALSE(send_tagged_frame());
  create_link();
  EXPECT_TRUE(transfer_frame());
  EXPECT_THAT(run_ip("-details link show station"), testing::HasSubstr("promiscuity 1"))
      << "a card's VLAN filter is off only in promiscuous mode";
}

/// Also runs with a TAI offset of 38 s; see CMakeLists.txt.
TEST_F(PacketSocketTest, ArrivalTimeIsOnTheSharedTimeScale) {
  const Timestamp sent_after = read_system_time();
  ASSERT_TRUE(transfer_frame());
  EXPECT_GT(recorder->last_arrival.value(), sent_after - 100ms);
  EXPECT_LT(recorder->last_arrival.value(), read_system_time() + 100ms);
}

}  // namespace
}  // namespace wabp

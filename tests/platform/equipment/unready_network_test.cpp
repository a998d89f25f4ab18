#include "apps/end_to_end/operator_test.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/udp_transport.hpp"
#include "support/full_pipe.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {
namespace {

/// Has a network namespace with one subnet, on which no other host answers.
class UnreadyNetworkTest : public OperatorTest {
 protected:
  void SetUp() override {
    if (!enter_network_namespace()) {
      GTEST_SKIP() << "cannot create a network namespace";
    }
    create_virtual_links({{"wan", "switch"}}, directory.get_path());
    run_program({"wabp", "plan", get_example_grid_path(), "--output", get_path("run")});
  }

  static void assign_address() { ASSERT_EQ(std::system("ip address add 192.0.2.1/24 dev wan"), 0); }

  const std::filesystem::path master_file = get_path("run/nodes/area0-primary/config.toml");
  const std::filesystem::path substation_file = get_path("run/nodes/Aldwick/config.toml");
};

TEST_F(UnreadyNetworkTest, AbsentPeersBlockNoDatagramToAnother) {
  constexpr int kDefaultMaxBufferSize = 212'992;
  constexpr int kAbsentPeerCount = 100;
  assign_address();
  UdpSocket peer(resolve_address("192.0.2.1:0"));
  RuntimeConfig config{.listen_address = "192.0.2.1:4700",
                       .peers = {{NodeId{0}, "", to_string(peer.get_local_address())}}};
  for (int index = 1; index <= kAbsentPeerCount; ++index) {
    config.peers.push_back({static_cast<NodeId>(index), "", "192.0.2." + std::to_string(index + 1) + ":4700"});
  }
  UdpTransport transport(config, {.buffer_size = kDefaultMaxBufferSize});
  const std::vector<std::uint8_t> bytes(100);
  const auto receive_source = [](UdpSocket& socket) {
    pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, 5s);
    const std::span<const ReceivedDatagram> batch = socket.receive_batch();
    return batch.empty() ? "nothing" : to_string(batch.front().source);
  };
  for (int round = 0; round < 300; ++round) {
    for (const PeerAddress& destination : config.peers) {
      transport.send_datagram(destination.id, bytes, TrafficClass::urgent);
    }
    ASSERT_EQ(receive_source(peer), config.listen_address);
    peer.send_datagram(resolve_address(config.listen_address), bytes);
    ASSERT_EQ(receive_source(transport.get_sockets().front()), config.peers[0].address);
  }
  EXPECT_EQ(transport.get_failure_counters().abandoned_datagrams, 0);
  EXPECT_THROW(UdpTransport(config, {}), std::system_error);
}

TEST_F(UnreadyNetworkTest, OnlyInvalidFilesGiveTheStatusThatPreventsARestart) {
  SubstationDaemonConfig substation = read_substation_config(substation_file);
  substation.equipment.goose_trips = GooseTripConfig{.interface = "absent", .gocb_ref = "Trips", .dat_set = "Trips"};
  write_config_file(substation_file, substation);
  run_program({"wabp-substation", substation_file}, 1);

  MasterDaemonConfig master = read_master_config(master_file);
  {
    const ChildProcess predecessor = start_program({"wabp-master", master_file});
    ASSERT_TRUE(wait_until([&] { return read_output().find("listening on") != std::string::npos; }));
    run_program({"wabp-master", master_file}, 1);
  }
  master.runtime.peers[0].address = "192.0.2.2:port";
  write_config_file(master_file, master);
  run_program({"wabp-master", master_file}, 2);
}

TEST_F(UnreadyNetworkTest, MasterServesItsOtherPeersWhileOneNameDoesNotResolve) {
  MasterDaemonConfig config = read_master_config(master_file);
  std::ranges::find(config.runtime.peers, "Aldwick", &PeerAddress::name)->address = "peer.invalid:4700";
  write_config_file(master_file, config);
  ChildProcess master = start_program({"wabp-master", master_file});
  UdpSocket standby_socket(
      resolve_address(std::ranges::find(config.runtime.peers, "area0-standby", &PeerAddress::name)->address));
  EXPECT_TRUE(wait_until([&] { return !standby_socket.receive_batch().empty(); }));
  EXPECT_TRUE(wait_until([&] { return read_output().find("peer Aldwick is unreachable") != std::string::npos; }));
  master.send_signal(SIGTERM);
  expect_exit_status(master, 0);
}

TEST_F(UnreadyNetworkTest, MasterRunsWithoutItsHttpAddressAndStandardErrorAndServesOnceItHasTheAddress) {
  MasterDaemonConfig config = read_master_config(master_file);
  const std::filesystem::path token_file = directory.write_file("token", std::string(32, 'a'));
  std::filesystem::permissions(token_file, std::filesystem::perms::owner_read);
  config.admin = {.listen_address = "192.0.2.1:9100", .token_file = token_file};
  write_config_file(master_file, config);
  const FullPipe pipe(get_path("pipe"));
  ChildProcess master = ChildProcess::spawn_program(
      {.arguments = {WABP_PROGRAM_DIRECTORY "/wabp-master", master_file}, .output_file = get_path("pipe")});
  const auto standby = std::ranges::find(config.runtime.peers, "area0-standby", &PeerAddress::name);
  UdpSocket standby_socket(resolve_address(standby->address));
  ASSERT_TRUE(wait_until([&] { return !standby_socket.receive_batch().empty(); }));

  assign_address();
  EXPECT_TRUE(wait_until([&] { return query_run({"status"})["areas"][0]["state"] == "unprotected"; }));
  master.send_signal(SIGTERM);
  expect_exit_status(master, 0);
}

}  // namespace
}  // namespace wabp

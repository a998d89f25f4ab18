#include <fmt/core.h>

#include "planning/planner/revision_fixture.hpp"

namespace wabp {
namespace {

using testing::HasSubstr;

/// Four substations on a ring of links.
class SecondNetworkPlan : public RevisionTest {
 protected:
  SecondNetworkPlan() {
    grid_path = directory.get_path();
    directory.write_file("substations.csv",
                         "name,x_km,y_km,kv,load_mw\nA,0,0,220,9\nB,60,0,220,9\nC,60,60,220,9\nD,0,60,220,9\n");
    directory.write_file("lines.csv", "name,from,to\nL1,A,B\nL2,B,C\nL3,C,D\nL4,D,A\n");
    write_links("");
  }

  void write_links(const std::string& risk_group, const std::string& bandwidth = "1000") const {
    directory.write_file("links.csv",
                         fmt::format("name,from,to,delay_ms,bandwidth_mbit_s,risk_group\nAB,A,B,1,{1},{0}\n"
                                     "BC,B,C,1.1,{1},\nCD,C,D,1.2,{1},{0}\nDA,D,A,1.3,{1},\n",
                                     risk_group, bandwidth));
  }

  /// Substation D has one address.
  std::string plan_two_networks(int expected_exit_status = 0) const {
    std::string table = "node,address,address_b,admin_address\nD,127.0.1.9:5000,,\n";
    int index = 1;
    for (const char* name : {"A", "B", "C", "area0-primary", "area0-standby"}) {
      table += fmt::format("{0},127.0.1.{1}:5000,127.0.2.{1}:5000,127.0.3.{1}:9100\n", name, index++);
    }
    return plan_grid({"--addresses", directory.write_file("addresses.txt", table)}, expected_exit_status);
  }

  std::optional<std::string> find_second_peer_address(const std::string& name) const {
    const std::vector<PeerAddress> peers = read_master().runtime.peers;
    return std::ranges::find(peers, name, &PeerAddress::name)->address_b;
  }
};

TEST_F(SecondNetworkPlan, WritesBothAddressesAndDisjointRoutes) {
  plan_two_networks();
  EXPECT_EQ(read_master().runtime.listen_address_b, "127.0.2.4:5000");
  EXPECT_EQ(read_master().admin.listen_address, "127.0.3.4:9100");
  EXPECT_EQ(read_substation("A").admin.value().listen_address, "127.0.3.1:9100");
  EXPECT_EQ(find_second_peer_address("A"), "127.0.2.1:5000");
  EXPECT_EQ(find_second_peer_address("D"), std::nullopt);
  EXPECT_THAT(read_substation("D").runtime.peers, testing::Each(testing::Field(&PeerAddress::address_b, std::nullopt)));
  const Json routes = read_plan()["network_routes"];
  EXPECT_EQ(routes.size(), 7);
  for (const Json& route : routes) {
    NameSet links = route["links_a"];
    links.merge(route["links_b"].get<NameSet>());
    EXPECT_EQ(links.size(), route["links_a"].empty() ? 0 : 4) << route;
  }
}

TEST_F(SecondNetworkPlan, RevisionKeepsSecondAddressesUntilAnEmptyCellRemovesOne) {
  plan_two_networks();
  const FileContents files = read_node_files();
  plan_grid();
  plan_grid({"--addresses", directory.write_file("first.txt", "node,address\nA,127.0.1.1:5000\n")});
  EXPECT_EQ(read_node_files(), files);
  EXPECT_THAT(
      plan_grid({"--addresses", directory.write_file("none.txt", "node,address,address_b\nA,127.0.1.1:5000,\n")}),
      HasSubstr("address_b from 127.0.2.1:5000 to none"));
  EXPECT_EQ(find_second_peer_address("A"), std::nullopt);
  EXPECT_EQ(find_second_peer_address("B"), "127.0.2.2:5000");
}

TEST_F(SecondNetworkPlan, RiskGroupOfBothRoutesIsAViolation) {
  write_links("duct");
  EXPECT_THAT(plan_two_networks(1), HasSubstr("share risk group duct, which no route avoids"));
}

TEST_F(SecondNetworkPlan, SecondRoutesCountTowardsTheLinkLoads) {
  plan_grid();
  const double load_percent = read_plan()["summary"]["worst_link_load_percent"];
  write_links("", std::to_string(1000 * load_percent / 49));
  plan_grid();
  EXPECT_THAT(plan_two_networks(1), HasSubstr("with both networks, storm traffic takes"));
}

TEST_F(SecondNetworkPlan, BadSecondAddressIsRefusedWithItsLine) {
  plan_grid();
  const auto plan_row = [&](const std::string& row) {
    return plan_grid({"--addresses", directory.write_file("bad.txt", "node,address,address_b\n" + row)}, 2);
  };
  EXPECT_THAT(plan_row("A,127.0.1.1:5000,127.0.2.1"), HasSubstr("bad.txt:2: address_b \"127.0.2.1\" is not host:port"));
  EXPECT_THAT(plan_row("A,127.0.1.1:5000,127.0.1.1:5000"), HasSubstr("equals the node's first address"));
  EXPECT_THAT(plan_row("A,127.0.1.1:5000,127.0.1.2:5000\nB,127.0.1.2:5000,"), HasSubstr("both have the address"));
}

}  // namespace
}  // namespace wabp

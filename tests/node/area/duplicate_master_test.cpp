#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/metrics.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {
namespace {

/// A second process has the holder's configuration and keys, but the other nodes do not send to its address.
class DuplicateMasterTest : public testing::Test, protected AreaHarness {
 protected:
  DuplicateMasterTest() : AreaHarness("[[event]]\nat_ms = 2500\naction = 'fault'\n") {
    config.master = get_host(holder).master_config;
    config.master.name = "Control centre";
  }

  void start_duplicate() {
    Host& host = get_host(holder);
    duplicate_log = make_deterministic_log_service(host.master_config, duplicate_disk, Incarnation{1});
    duplicate.emplace(host.master_config, host.keys, host, *duplicate_log, read_clock());
  }

  /// Returns the part of `duration` in which the master at the configured address held no authority.
  Duration run_with_duplicate(Duration duration) {
    Duration vacancy{};
    for (const Timestamp end = now + duration; now < end; run_for(1ms)) {
      duplicate->on_timer(read_clock(), now);
      vacancy += get_status(holder).authority.holds_authority ? 0ms : 1ms;
    }
    return vacancy;
  }

  void expect_named_duplicate() {
    const AreaCatalog catalog(config);
    const MasterStatus status = get_status(holder);
    const OrderedJson alarms = summarize_area(catalog, {make_status_json(catalog, status)})["alarms"];
    const OrderedJson expected_alarm{{"alarm", "duplicate_node"}, {"nodes", {"Control centre"}}};
    EXPECT_EQ(std::ranges::count(alarms, expected_alarm), 1) << alarms;
    for (const char* name : {"clock_", "witness_unreachable", "no_holder", "datagrams_rejected"}) {
      EXPECT_THAT(alarms.dump(), testing::Not(testing::HasSubstr(name)));
    }
    EXPECT_THAT(make_metrics_response(catalog, status).body, testing::HasSubstr("duplicate=\"Control centre\"} 1"));
  }

  const NodeId holder = get_holder();
  const NodeId peer = get_peer_master(area, holder);
  MasterDaemonConfig config;
  MemoryLogStore duplicate_disk;
  std::unique_ptr<DeterministicLogService> duplicate_log;
  std::optional<Master> duplicate;
};

TEST_F(DuplicateMasterTest, WithThePeerDeadIsNamedAndCostsNoAuthority) {
  kill_node(peer);
  start_duplicate();
  EXPECT_EQ(run_with_duplicate(3s), 0ms);
  expect_named_duplicate();
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(DuplicateMasterTest, IsNamedByThePeerToo) {
  start_duplicate();
  EXPECT_EQ(run_with_duplicate(1s), 0ms);
  expect_named_duplicate();
  EXPECT_EQ(get_status(peer).duplicate_node, holder);
}

TEST_F(DuplicateMasterTest, ThatStartedFirstYieldsToTheMasterAtTheConfiguredAddress) {
  kill_node(peer);
  kill_node(holder);
  start_duplicate();
  run_for(1ms);
  duplicate->on_timer(read_clock(), now);
  start_node(holder);
  run_with_duplicate(1s);
  EXPECT_EQ(run_with_duplicate(2s), 0ms);
  expect_named_duplicate();
  EXPECT_EQ(count_faults_cleared_by(TripOrigin::wabp), 1);
}

TEST_F(DuplicateMasterTest, IsNotReportedAfterRestarts) {
  for (const NodeId node : {holder, peer, area.substations.front()}) {
    kill_node(node);
    start_node(node);
    run_for(500ms);
  }
  EXPECT_FALSE(get_status(holder).alarms.contains(Alarm::duplicate_node));
  EXPECT_FALSE(get_status(peer).alarms.contains(Alarm::duplicate_node));
}

}  // namespace
}  // namespace wabp

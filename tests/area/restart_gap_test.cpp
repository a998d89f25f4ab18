#include <gtest/gtest.h>

#include "area_harness/area_harness.hpp"

namespace wabp {
namespace {

class RestartGapTest : public testing::Test, protected AreaHarness {
 protected:
  RestartGapTest() : AreaHarness("") {
    run_for(200ms);
    crashed_at = now;
  }

  void kill_nodes(std::span<const NodeId> nodes) {
    std::ranges::for_each(nodes, [&](NodeId node) { kill_node(node); });
  }

  void start_nodes(std::span<const NodeId> nodes) {
    std::ranges::for_each(nodes, [&](NodeId node) { start_node(node); });
  }

  void crash_area() {
    kill_nodes(area.masters);
    kill_nodes(area.substations);
    run_for(4s);
  }

  void erase_disk(NodeId node) {
    const MemoryLogStore empty_store;
    get_host(node).disk = empty_store;
  }

  bool has_refused_interval_at(Timestamp time) {
    return std::ranges::any_of(read_entries<RefusalEntry>(substation), [&](const RefusalEntry& entry) {
      return entry.is_interval() && entry.refusal.window.start <= time &&
             time <= entry.time - get_deferral_time(area.timing);
    });
  }

  const NodeId substation = area.substations.back();
  Timestamp crashed_at;
};

TEST_F(RestartGapTest, IsRefusedIfNoMasterReturns) {
  crash_area();
  start_node(substation);
  run_for(400ms);
  EXPECT_TRUE(has_refused_interval_at(crashed_at));
}

TEST_F(RestartGapTest, IsRefusedIfBothMastersHaveEmptyDisks) {
  crash_area();
  std::ranges::for_each(area.masters, [&](NodeId master) { erase_disk(master); });
  start_nodes(area.masters);
  start_nodes(area.substations);
  run_for(400ms);
  EXPECT_TRUE(has_refused_interval_at(crashed_at));
}

TEST_F(RestartGapTest, IsRefusedAfterASecondCrashBeforeTheRefusal) {
  crash_area();
  start_node(substation);
  run_for(200ms);
  ASSERT_FALSE(has_refused_interval_at(crashed_at));
  kill_node(substation);
  start_node(substation);
  run_for(400ms);
  EXPECT_TRUE(has_refused_interval_at(crashed_at));
}

TEST_F(RestartGapTest, IsRefusedIfOnlyOtherSubstationsKeptTheirDisks) {
  crash_area();
  erase_disk(substation);
  erase_disk(area.masters[0]);
  start_node(area.masters[0]);
  start_nodes(area.substations);
  run_for(1s);
  EXPECT_TRUE(has_refused_interval_at(crashed_at));
}

TEST_F(RestartGapTest, IsRefusedBeyondTheFirstTenSecondsBesideRunningMasters) {
  kill_nodes(area.substations);
  run_for(13s);
  start_nodes(area.substations);
  run_for(400ms);
  EXPECT_TRUE(has_refused_interval_at(crashed_at + 12s));
}

TEST_F(RestartGapTest, IsNotRefusedIfOneMasterRanThroughout) {
  kill_node(area.masters[1]);
  kill_node(substation);
  run_for(2s);
  start_node(substation);
  run_for(3s);
  EXPECT_TRUE(read_entries<RefusalEntry>(substation).empty());
}

}  // namespace
}  // namespace wabp

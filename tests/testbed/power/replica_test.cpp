#include <gtest/gtest.h>
#include <Eigen/Core>
#include <boost/container_hash/hash.hpp>
#include <set>

#include "common/wire/codec.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "testbed/power/grid_simulator.hpp"

namespace wabp {
namespace {

struct ReplicaResult {
  std::uint64_t digest = 0;
  /// Of the updates of area 0.
  std::size_t update_hash = 0;
  std::size_t other_update_count = 0;
};

/// Simulates a swing, an overload and untripped storms on two areas.
ReplicaResult simulate_replica(Duration step, bool is_restricted, std::uint64_t seed = 1) {
  constexpr Tick kStormStart{1000s};
  const Plan plan = make_scenario_plan({.substation_count = 120, .area_count = 2}, seed, std::nullopt);
  GridSimulator simulator(plan,
                          {{.action = StormAction{60, 500ms, 1.2}},
                           {.area = AreaId{1}, .action = StormAction{60, 500ms}},
                           {.action = PowerSwingAction{}},
                           {.area = AreaId{1}, .action = OverloadAction{}}},
                          seed);
  simulator.enable_adaptive_step();
  if (is_restricted) {
    simulator.restrict_updates(AreaId{});
  }
  simulator.start_scenario(kStormStart);
  ReplicaResult result;
  for (Timestamp horizon = kStormStart; horizon <= kStormStart + 1400ms; horizon += step) {
    simulator.simulate_to(to_tick(horizon), [&](const StationUpdate& update) {
      if (get_node(plan, update.substation).area != AreaId{}) {
        ++result.other_update_count;
        return;
      }
      std::array<std::uint8_t, 16384> buffer;
      Encoder encoder(buffer);
      encoder.write(update);
      boost::hash_range(result.update_hash, buffer.data(), buffer.data() + encoder.get_size());
    });
  }
  result.digest = simulator.get_digest();
  return result;
}

std::string compute_digest_of_several_grids() {
  std::size_t digest = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    boost::hash_combine(digest, simulate_replica(100ms, true, seed).digest);
  }
  return "digest " + std::to_string(digest);
}

TEST(ReplicaTest, EmitsTheUpdatesOfAnUnrestrictedSimulatorAtAnyStep) {
  const ReplicaResult expected = simulate_replica(1ms, false);
  const ReplicaResult replica = simulate_replica(70ms, true);
  EXPECT_EQ(replica.digest, expected.digest);
  EXPECT_EQ(replica.update_hash, expected.update_hash);
  EXPECT_GT(expected.other_update_count, 0);
  EXPECT_EQ(replica.other_update_count, 0);
}

TEST(ReplicaTest, UntrippedStormsTakeLongerStepsWhileATripStillOpensInTime) {
  constexpr Tick kStormStart{1000s};
  const Plan plan = make_scenario_plan({.substation_count = 600, .area_count = 4}, 1, std::nullopt);
  std::vector<GridEvent> events;
  for (const AreaConfig& area : plan.areas) {
    events.emplace_back(GridEvent{.area = area.id}).action = StormAction{120, 1200ms};
  }
  GridSimulator simulator(plan, events, 1);
  simulator.enable_adaptive_step();
  simulator.start_scenario(kStormStart);
  std::set<Tick> late_solution_ticks;
  simulator.simulate_to(kStormStart + 1100ms, [&](const StationUpdate& update) {
    if (update.effective_tick > kStormStart + 650ms) {
      late_solution_ticks.insert(update.effective_tick);
    }
  });
  EXPECT_LE(late_solution_ticks.size(), 450ms / 45ms + 2);

  const GridRecord& record = simulator.get_record();
  const std::size_t first_trip_index = record.breaker_operations.size();
  for (int index = 0; index < 20; ++index) {
    simulator.trip_breaker(record.faults.rbegin()[index].necessary_breakers.at(0),
                           simulator.get_horizon() + index * 2ms);
  }
  simulator.simulate_to(kStormStart + 1300ms, [](const StationUpdate& /*update*/) {});
  for (const BreakerOperation& trip : std::span(record.breaker_operations).subspan(first_trip_index, 20)) {
    EXPECT_LE(trip.opened_at.value() - trip.tripped_at, 50ms);
  }
}

// The second process sees a processor with small caches, and without the features by which the C library selects code.
TEST(ReplicaDeathTest, SolutionsDoNotDependOnTheProcessor) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ::setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX,-AVX2,-FMA,-FMA4,-SSE4_1", 1);
  const bool is_second_process = testing::internal::InDeathTestChild();
  const std::string expected_digest = is_second_process ? "" : compute_digest_of_several_grids();
  const auto print_digest = [] {
    Eigen::setCpuCacheSizes(2 << 10, 16 << 10, 64 << 10);
    std::fputs(compute_digest_of_several_grids().c_str(), stderr);
    std::_Exit(EXIT_SUCCESS);
  };
  EXPECT_EXIT(print_digest(), testing::ExitedWithCode(EXIT_SUCCESS), expected_digest);
  ::unsetenv("GLIBC_TUNABLES");
}

}  // namespace
}  // namespace wabp

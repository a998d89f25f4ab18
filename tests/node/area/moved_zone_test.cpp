#include <fmt/core.h>
#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"
#include "operations/admin/status_json.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/revision/zone_ownership.hpp"
#include "protocol/orders/rollout_procedure.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A revision gives a tie line, which faults at 6 s, to the area of its other end. The parameter is an inhibiting
/// order.
class MovedZoneTest : public testing::TestWithParam<std::pair<OrderAction, OrderScope>>,
                      protected AreaHarness,
                      private OrderPort {
 protected:
  MovedZoneTest()
      : AreaHarness("[[event]]\naction = 'fault'\nname = 'f'\nelement = 'tie_line'\ntype = 'abc'\nat_ms = 6000", 2) {
    std::vector<AreaLayout> layouts = get_area_layouts(plan);
    std::erase(layouts[to_underlying(line.area)].tie_lines, to_underlying(line.id));
    layouts[to_underlying(new_area)].tie_lines.push_back(to_underlying(line.id));
    revision = assemble_plan({plan.grid, get_wide_area_graph(plan)}, layouts, plan.registry);
    std::ranges::for_each(revision.areas, [&](AreaConfig& config) { config.operators = area.operators; });
    files.running = make_area_masters(plan);
    assign_ownership_ids(files.running, files.running, 7, revision);
    files.planned = make_area_masters(revision);
  }

  void run_step(void (RolloutProcedure::*step)()) {
    const RolloutOptions options{operator_key, 500ms, skips_block_check,
                                 [&](const RolloutState& saved) { state = saved; }, is_state_copied};
    (RolloutProcedure(*this, files, files.list_moved_zones(), state, options).*step)();
  }
  OrderPort& get_port() { return *this; }
  void begin_rollout() { run_step(&RolloutProcedure::begin_rollout); }
  void commit_rollout() { run_step(&RolloutProcedure::commit_rollout); }
  void abort_rollout() { run_step(&RolloutProcedure::abort_rollout); }

  /// Restarts every node with the files of `source`, and the line's ends with empty disks.
  void deploy_files(const Plan& source) {
    const std::vector<KeyRing> key_rings = make_key_rings(source, scenario.seed);
    for (const PlanNode& node : source.nodes) {
      kill_node(node.id);
      Host& host = get_host(node.id);
      host.keys = key_rings[to_underlying(node.id)];
      if (node.is_master) {
        host.master_config = make_master_daemon_config(source, node.id, {}).master;
      } else {
        host.substation_config = make_substation_daemon_config(source, node.id, {}).substation;
      }
      if (std::ranges::count(line.terminals, node.id, &ZoneTerminal::substation) > 0) {
        host.disk = {};
      }
      start_node(node.id);
    }
    run_for(600ms);
  }

  OperatorOrder make_order(AreaId order_area, bool is_reversal = false) const {
    const auto [action, scope] = GetParam();
    const std::uint32_t breaker = to_underlying(line.breakers[0].terminal);
    return {order_area, is_reversal ? get_reversal(action) : action, scope,
            scope == OrderScope::area ? 0 : (scope == OrderScope::zone ? to_underlying(line.id) : breaker), now};
  }
  OperatorOrder make_zone_order(AreaId order_area, OrderAction action) const {
    return {order_area, action, OrderScope::zone, to_underlying(line.id), now};
  }
  /// Returns the order's progress.
  OrderProgress apply_order(const OperatorOrder& order) {
    const NodeId master = get_area(plan, order.area).masters[1];
    const SignedOrder signed_order = sign_order(order, operator_key);
    EXPECT_EQ(get_master(master).submit_order(signed_order), OrderResult::accepted);
    run_for(200ms);
    const MasterStatus status = get_status(master);
    return *std::ranges::find(status.recent_orders, get_order_id(signed_order), &OrderProgress::order_id);
  }
  void kill_masters(AreaId killed_area) {
    for (const NodeId master : get_area(plan, killed_area).masters) {
      kill_node(master);
    }
  }
  std::vector<ZoneId> list_zones_with(NodeId master, Alarm inhibition) {
    std::vector<ZoneId> zones;
    for (const UnprotectedZone& row : find_unprotected_zones(get_host(master).master_config, get_status(master))) {
      if (row.inhibition == inhibition && row.zone->kind != ZoneKind::breaker_failure) {
        zones.push_back(row.zone->id);
      }
    }
    return zones;
  }
  std::size_t count_trips_for_fault() {
    EXPECT_LT(now, started_at + 6s);
    run_for(started_at + 6100ms - now);
    return count_remote_trips();
  }
  static std::size_t get_inhibited_trip_count() { return GetParam().second == OrderScope::breaker ? 1 : 0; }

  const ZoneConfig& line =
      get_branch_zone(plan, get_terminal(plan, grid.find_fault_terminal("f", 0ms).value()).branch.value());
  AreaId new_area = line.area == AreaId{0} ? AreaId{1} : AreaId{0};
  NodeId former_master = get_area(plan, line.area).masters[0];
  NodeId new_master = get_area(plan, new_area).masters[0];
  Timestamp started_at = now;
  Plan revision;
  RolloutFiles files;
  RolloutState state;
  bool skips_block_check = false;
  bool is_state_copied = false;

 private:
  OrderState fetch_state(NodeId master) override {
    return get_host(master).process ? make_order_state(get_status(master)) : throw std::runtime_error("not running");
  }
  void post_orders(NodeId master, std::span<const SignedOrder> orders) override {
    for (const SignedOrder& order : orders) {
      EXPECT_EQ(get_master(master).submit_order(order), OrderResult::accepted);
    }
  }
  std::string get_node_name(NodeId node) const override { return get_node(plan, node).name; }
  Timestamp read_time() override { return now; }
  void wait_for(Duration duration) override { run_for(duration); }
};

TEST_F(MovedZoneTest, ReleasedZoneTripsNothingAndAnAlarmSaysSo) {
  begin_rollout();
  EXPECT_THAT(list_zones_with(former_master, Alarm::rollout_awaits_files), ElementsAre(line.id));
  EXPECT_TRUE(get_status(former_master).alarms.contains(Alarm::rollout_awaits_files));
  EXPECT_FALSE(get_status(new_master).alarms.contains(Alarm::rollout_awaits_files));
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(MovedZoneTest, NewFilesAloneArmNothing) {
  deploy_files(revision);
  EXPECT_THAT(list_zones_with(new_master, Alarm::rollout_awaits_commit), ElementsAre(line.id));
  EXPECT_TRUE(get_status(new_master).alarms.contains(Alarm::rollout_awaits_commit));
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(MovedZoneTest, SubstationsRejectAMasterThatNeedsNoAdoption) {
  Plan unguarded = revision;
  unguarded.registry.zone_moves.reset();
  deploy_files(revision);
  for (const NodeId master : get_area(plan, new_area).masters) {
    kill_node(master);
    get_host(master).master_config = make_master_daemon_config(unguarded, master, {}).master;
    start_node(master);
  }
  EXPECT_EQ(count_trips_for_fault(), 0);
  run_for(500ms);
  EXPECT_THAT(read_entries<DecisionEntry>(new_master), testing::Not(IsEmpty()));
}

TEST_F(MovedZoneTest, CommittedZoneTripsAfterARestartWithoutItsFormerArea) {
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  deploy_files(revision);
  kill_masters(line.area);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, AdoptionOutlastsItsOperatorAtEmptyDisks) {
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  for (AreaConfig& config : revision.areas) {
    config.operators = {make_operator_config({.name = "successor", .seed = {9}})};
  }
  kill_node(new_master);
  get_host(new_master).disk = {};
  deploy_files(revision);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, FormerFilesArmNothingAfterACommit) {
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  deploy_files(plan);
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(MovedZoneTest, AbortArmsTheZoneAndTakesNoOrderOfTheOtherArea) {
  apply_order({.area = new_area, .action = OrderAction::block, .issued_at = now});
  begin_rollout();
  deploy_files(revision);
  EXPECT_THROW(abort_rollout(), UnconfirmedError);
  deploy_files(plan);
  abort_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, AlarmNamesTheCommitAfterAnAbortedOne) {
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  EXPECT_THROW(abort_rollout(), UnconfirmedError);
  EXPECT_THAT(list_zones_with(new_master, Alarm::rollout_awaits_commit), ElementsAre(line.id));
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, CommitReleasesNothingBeforeTheFilesAreDeployed) {
  EXPECT_THROW(commit_rollout(), UnconfirmedError);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, CommitWithoutBeginNeedsTheFormerArea) {
  deploy_files(revision);
  kill_masters(line.area);
  EXPECT_THROW(commit_rollout(), UnconfirmedError);
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(MovedZoneTest, InitialShadowModeFollowsTheZoneUntilTheNewAreaEndsIt) {
  files.running[to_underlying(line.area)].area.starts_in_shadow_mode = true;
  apply_order({.area = new_area, .action = OrderAction::shadow_off, .issued_at = now});
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  EXPECT_THAT(list_zones_with(new_master, Alarm::shadow_mode), ElementsAre(line.id));
  apply_order({.area = new_area, .action = OrderAction::shadow_off, .issued_at = now});
  EXPECT_THAT(get_status(new_master).active_orders, IsEmpty());
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, ShadowModeOfOneZoneOutlastsThatOfEitherArea) {
  apply_order({line.area, OrderAction::shadow_on, OrderScope::zone, to_underlying(line.id), now});
  apply_order({.area = line.area, .action = OrderAction::shadow_off, .issued_at = now});
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  apply_order({.area = new_area, .action = OrderAction::shadow_off, .issued_at = now});
  EXPECT_THAT(list_zones_with(new_master, Alarm::shadow_mode), ElementsAre(line.id));
  apply_order({new_area, OrderAction::shadow_off, OrderScope::zone, to_underlying(line.id), now});
  EXPECT_EQ(count_trips_for_fault(), 2);
}

/// An area that ran the zone earlier may still have the shadow mode, and may get the zone from the new area.
TEST_F(MovedZoneTest, ReversalFollowsTheZoneIntoAnAreaWithoutTheInhibition) {
  apply_order(make_zone_order(line.area, OrderAction::shadow_on));
  apply_order(make_zone_order(line.area, OrderAction::shadow_off));
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  EXPECT_EQ(std::ranges::count(get_status(new_master).settings, OrderAction::shadow_off, &OperatorOrder::action), 1);
  EXPECT_EQ(std::ranges::count(get_status(new_master).settings, OrderAction::unblock, &OperatorOrder::action), 0);
}

TEST_F(MovedZoneTest, BeginSavesABlockThatOnlyTheOtherMasterConfirmed) {
  // The block reaches the primary only through the substations' tables, and later than their acknowledgements.
  const NodeId standby = get_area(plan, line.area).masters[1];
  for (const NodeId substation : get_served_substations(get_area(plan, line.area))) {
    extra_delays[{substation, former_master}] = extra_delays[{former_master, substation}] = 1s;
  }
  extra_delays[{standby, former_master}] = extra_delays[{former_master, standby}] = 1s;
  EXPECT_FALSE(apply_order({line.area, OrderAction::block, OrderScope::zone, to_underlying(line.id), now}).is_moved);
  kill_node(standby);
  extra_delays.clear();
  begin_rollout();
  EXPECT_NE(state.find_order({.scope = OrderScope::zone, .target = to_underlying(line.id)}), nullptr);
}

TEST_P(MovedZoneTest, EarlierOrderFollowsTheZoneAlone) {
  EXPECT_FALSE(apply_order(make_order(line.area)).is_moved);
  begin_rollout();
  deploy_files(revision);
  kill_masters(line.area);
  commit_rollout();
  EXPECT_FALSE(get_status(new_master).is_area_in_shadow_mode);
  EXPECT_TRUE(std::ranges::none_of(get_status(new_master).active_orders,
                                   [](const OperatorOrder& order) { return order.scope == OrderScope::area; }));
  deploy_files(revision);
  kill_masters(line.area);
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, OrderFollowsACommitWithoutBegin) {
  apply_order(make_order(line.area));
  deploy_files(revision);
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, OrderAfterTheReleaseIsAnsweredMovedAndBindsOnceSaved) {
  begin_rollout();
  EXPECT_TRUE(apply_order(make_order(line.area)).is_moved);
  EXPECT_TRUE(state.add_operator_order(make_order(line.area), files.list_moved_zones()));
  deploy_files(revision);
  kill_masters(line.area);
  commit_rollout();
  EXPECT_FALSE(state.add_operator_order(make_order(line.area), files.list_moved_zones()));
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, SavedReversalRearmsTheZone) {
  apply_order(make_order(line.area));
  begin_rollout();
  apply_order(make_order(line.area, true));
  EXPECT_TRUE(state.add_operator_order(make_order(line.area, true), files.list_moved_zones()));
  deploy_files(revision);
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_P(MovedZoneTest, AbortOfACommitTakesBackAnOrderOfTheNewArea) {
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  EXPECT_FALSE(apply_order(make_order(new_area)).is_moved);
  deploy_files(plan);
  abort_rollout();
  kill_masters(new_area);
  EXPECT_THAT(list_zones_with(former_master, Alarm::rollout_awaits_files), IsEmpty());
  deploy_files(plan);
  kill_masters(new_area);
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, CommitFromAnEarlierCopyLiftsNoOrder) {
  apply_order(make_order(line.area, true));
  begin_rollout();
  EXPECT_TRUE(state.add_operator_order(make_order(line.area), files.list_moved_zones()));
  deploy_files(revision);
  commit_rollout();
  state = {};
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, CommitFromAnEarlierCopyRestoresNoLiftedOrder) {
  apply_order(make_order(line.area));
  begin_rollout();
  const RolloutState earlier_state = state;
  deploy_files(revision);
  commit_rollout();
  const auto [action, scope] = GetParam();
  apply_order(scope == OrderScope::area && action == OrderAction::block
                  ? make_zone_order(new_area, OrderAction::unblock)
                  : make_order(new_area, true));
  for (const RolloutState& copied_state : {earlier_state, RolloutState()}) {
    state = copied_state;
    commit_rollout();
  }
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_P(MovedZoneTest, CommitFromAnEarlierCopyRestoresNoOrderWhoseReversalWasSaved) {
  apply_order(make_order(line.area));
  begin_rollout();
  const RolloutState earlier_state = state;
  apply_order(make_order(line.area, true));
  EXPECT_TRUE(state.add_operator_order(make_order(line.area, true), files.list_moved_zones()));
  deploy_files(revision);
  commit_rollout();
  state = earlier_state;
  is_state_copied = true;
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_P(MovedZoneTest, AbortFromAnEarlierCopyKeepsAnOrderThatOnlyTheCommitSigned) {
  begin_rollout();
  EXPECT_TRUE(state.add_operator_order(make_order(line.area), files.list_moved_zones()));
  deploy_files(revision);
  commit_rollout();
  state = {};
  skips_block_check = true;
  EXPECT_THROW(abort_rollout(), UnconfirmedError);
  deploy_files(plan);
  abort_rollout();
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, SavedOrderOfTheNewAreaIsApplied) {
  begin_rollout();
  EXPECT_TRUE(state.add_operator_order(make_order(new_area), files.list_moved_zones()));
  deploy_files(revision);
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, AbortAppliesASavedOrderOfTheFormerArea) {
  begin_rollout();
  EXPECT_TRUE(state.add_operator_order(make_order(line.area), files.list_moved_zones()));
  abort_rollout();
  EXPECT_EQ(count_trips_for_fault(), get_inhibited_trip_count());
}

TEST_P(MovedZoneTest, SavedReversalLiftsTheCopyOfAnInterruptedCommit) {
  apply_order(make_order(line.area));
  begin_rollout();
  deploy_files(revision);
  const RolloutOptions options{operator_key, 500ms, false, [](const RolloutState&) { throw std::bad_alloc(); }};
  EXPECT_THROW(RolloutProcedure(get_port(), files, files.list_moved_zones(), state, options).commit_rollout(),
               std::bad_alloc);
  EXPECT_THAT(get_status(new_master).active_orders, testing::Not(IsEmpty()));
  EXPECT_TRUE(state.add_operator_order(make_order(line.area, true), files.list_moved_zones()));
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, CopyFromBeforeBeginArmsNothingWithoutSkipBlockCheck) {
  begin_rollout();
  state = {};
  EXPECT_THROW(begin_rollout(), UnconfirmedError);
  EXPECT_THROW(abort_rollout(), UnconfirmedError);
  deploy_files(revision);
  EXPECT_THROW(commit_rollout(), UnconfirmedError);
  EXPECT_THAT(list_zones_with(new_master, Alarm::rollout_awaits_commit), ElementsAre(line.id));
  skips_block_check = true;
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, FormerAreasLaterBlockDoesNotCoverTheZone) {
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  EXPECT_FALSE(apply_order({.area = line.area, .action = OrderAction::block, .issued_at = now}).is_moved);
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, CommitLiftsABlockWhoseUnblockTheNewAreaMissed) {
  OperatorOrder order{new_area, OrderAction::block, OrderScope::zone, to_underlying(line.id), now};
  deploy_files(revision);
  order.issued_at = now;
  EXPECT_TRUE(apply_order(order).is_moved);
  deploy_files(plan);
  apply_order({line.area, OrderAction::unblock, order.scope, order.target, now});
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  EXPECT_EQ(count_trips_for_fault(), 2);
}

TEST_F(MovedZoneTest, BlockFollowsTheZoneIntoAnAreaThatDoesNotListItsOperator) {
  const OperatorKey key{.name = "neighbor", .seed = {8}};
  plan.areas[to_underlying(line.area)].operators.push_back(make_operator_config(key));
  deploy_files(plan);
  const OperatorKey common_key = std::exchange(operator_key, key);
  apply_order({line.area, OrderAction::block, OrderScope::zone, to_underlying(line.id), now});
  operator_key = common_key;
  begin_rollout();
  deploy_files(revision);
  commit_rollout();
  const std::vector<OperatorOrder> orders = get_status(new_master).active_orders;
  ASSERT_EQ(orders.size(), 1);
  EXPECT_EQ(std::string(orders[0].reason.begin(), orders[0].reason.end()), "from neighbor");
  deploy_files(revision);
  EXPECT_EQ(count_trips_for_fault(), 0);
}

TEST_F(MovedZoneTest, RefusalThatWasNotMergedBeforeAMoveReachesTheAreaOfItsTime) {
  const NodeId end = line.terminals[0].substation;
  const auto log_refusal = [&] {
    RefusalEntry entry{.reporter = end, .refusal = {.window = {.zone = line.id, .start = to_tick(now)}}, .time = now};
    get_host(end).log->append_entry(entry);
    run_for(300ms);
    return entry;
  };
  kill_masters(line.area);
  const RefusalEntry earlier_refusal = log_refusal();
  kill_node(end);
  ZoneConfig& zone = *std::ranges::find(get_host(end).substation_config.zones, line.id, &ZoneConfig::id);
  zone.former_areas = std::vector<FormerArea>{{std::exchange(zone.area, new_area), 1}};
  start_node(end);
  start_node(former_master);
  run_for(1s);
  log_refusal();
  EXPECT_THAT(read_entries<RefusalEntry>(former_master), testing::ElementsAre(earlier_refusal));
}

INSTANTIATE_TEST_SUITE_P(Orders, MovedZoneTest,
                         testing::Values(std::pair(OrderAction::block, OrderScope::zone),
                                         std::pair(OrderAction::block, OrderScope::breaker),
                                         std::pair(OrderAction::block, OrderScope::area),
                                         std::pair(OrderAction::shadow_on, OrderScope::zone),
                                         std::pair(OrderAction::shadow_on, OrderScope::area)),
                         [](const auto& test) {
                           return fmt::format("{}_{}", get_name(test.param.first), get_name(test.param.second));
                         });

}  // namespace
}  // namespace wabp

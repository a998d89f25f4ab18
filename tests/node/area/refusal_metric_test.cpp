#include "node/area/recorded_fault.hpp"
#include "platform/catalog/catalog.hpp"
#include "support/expected_failure.hpp"

namespace wabp {
namespace {

/// The history omits a refusal only if both masters have logged a catalog, which AreaHarness::start_node() does not.
void restart_masters_with_catalogs(AreaHarness& harness) {
  for (const NodeId master : harness.area.masters) {
    harness.kill_node(master);
    AreaHarness::Host& host = harness.get_host(master);
    host.log =
        make_deterministic_log_service(host.master_config, host.disk, Incarnation{1U + to_underlying(master)},
                                       make_log_catalog(make_catalog(MasterDaemonConfig{host.master_config}), "data"));
    host.process = std::make_unique<Master>(host.master_config, host.keys, host, *host.log, host.read_clock());
  }
}

// See journal/bugs/no-holder-refusal-was-no-event.md. `wabp_refusals_total` exports MasterStatus::refusal_count.
TEST(RefusalMetric, OmitsARefusalThatTheHistoryOmits) {
  AreaHarness harness("[[event]]\nat_ms = 3300\naction = 'fault'\nname = 'f'\ntype = 'abc'\n");
  restart_masters_with_catalogs(harness);
  harness.run_for(3s);
  const NodeId holder = harness.get_holder();
  const NodeId peer = harness.area.masters[holder == harness.area.masters[0] ? 1 : 0];
  const NodeId line_end = get_terminal(harness.plan, harness.grid.find_fault_terminal("f", 0ms).value()).substation;
  harness.run_for(250ms);
  harness.impair_copy = [&](const AreaHarness::Copy& copy) {
    return copy.source == line_end && copy.destination == peer ? std::nullopt : std::optional(Duration{});
  };
  harness.run_for(300ms);
  harness.impair_copy = {};
  harness.run_for(3s);
  ASSERT_EQ(harness.get_status(holder).refusal_count, 0);

  const TemporaryDirectory directory;
  MasterClients masters;
  for (const NodeId master : harness.area.masters) {
    const MasterDaemonConfig config{harness.get_host(master).master_config,
                                    {.data_directory = directory.get_path() / std::to_string(masters.size())}};
    write_log(config.runtime.data_directory, harness.get_host(master).disk.get_contents());
    masters.emplace_back(config);
  }
  MergedHistory history(get_history_sources(masters), PageQuery{});
  const OutcomeEntry trip = harness.read_entries<OutcomeEntry>(holder).at(0);
  ASSERT_EQ(trip.outcome, Outcome::on_time);
  ASSERT_EQ(history.read_fault().value().window.zone, trip.window.zone);
  ASSERT_FALSE(history.read_fault().has_value());

  EXPECT_THAT(harness.get_status(peer).refusal_count,
              has_known_bug("wabp_refusals_total counts superseded refusals", 0U, testing::Gt(0U)));
}

}  // namespace
}  // namespace wabp

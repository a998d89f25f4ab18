#include "operations/monitor/substation_files.hpp"

#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "node/area_harness/area_harness.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "operations/monitor/order_targets.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/node_config.hpp"
#include "support/station_examples.hpp"
#include "support/temporary_directory.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {
namespace {

class SubstationFilesTest : public testing::Test, protected AreaHarness {
 protected:
  SubstationFilesTest() : AreaHarness("", 2) {
    write_deployment(plan, make_key_rings(plan), directory.get_path(), {.get_listen_address = [](NodeId node) {
                       return "127.0.0.1:" + std::to_string(20000 + to_underlying(node));
                     }});
  }

  std::filesystem::path get_directory(NodeId node) const {
    return get_node_directory(directory.get_path(), plan.nodes[to_underlying(node)]);
  }

  TemporaryDirectory directory;
};

TEST_F(SubstationFilesTest, TerminalNameSelectsItsBreaker) {
  const MasterClients masters = find_masters(directory.get_path());
  const auto resolve_breaker = [&](const std::string& breaker) {
    return resolve_targets(masters, {.breaker = breaker, .deployment_directory = directory.get_path()}).id;
  };
  const SubstationConfig& substation = get_host(area.substations.front()).substation_config;
  ASSERT_FALSE(substation.terminals.empty());
  for (const TerminalConfig& terminal : substation.terminals) {
    EXPECT_EQ(resolve_breaker(substation.name + "/" + terminal.name), to_underlying(terminal.id));
  }
  EXPECT_THROW(resolve_breaker(substation.name + "/unknown terminal"), InputError);
}

TEST(ListedBreakerTest, NameSelectsItsBreakerAndAppearsInTheCatalog) {
  const Plan plan = make_plan(parse_scenario(
      "duration_ms = 1\ngrid.case = '" + get_station_example_path("breaker-and-a-half").string() + "'", "bay.toml"));
  const TemporaryDirectory directory;
  write_deployment(plan, make_key_rings(plan), directory.get_path(), {.get_listen_address = [](NodeId node) {
                     return "127.0.0.1:" + std::to_string(20000 + to_underlying(node));
                   }});
  const MasterClients masters = find_masters(directory.get_path());
  for (const std::string name : {"CB02", "Ashford/CB02", "Ashford/CB02 (reverse)"}) {
    const OrderTarget target =
        resolve_targets(masters, {.breaker = name, .deployment_directory = directory.get_path()});
    EXPECT_EQ(get_area_sources(masters, {}).front().catalog->get_terminal_name(TerminalId{target.id}), "Ashford/CB02");
  }
}

TEST_F(SubstationFilesTest, SubstationDirectorySelectsTheMastersOfItsAreas) {
  for (const NodeId substation : area.substations) {
    const std::optional<MasterClients> masters = find_substation_masters(get_directory(substation));
    EXPECT_EQ(masters ? masters->size() : 0, 2 * get_host(substation).substation_config.areas.size());
  }
  EXPECT_FALSE(find_substation_masters(get_directory(area.masters[0])));
}

TEST_F(SubstationFilesTest, SubstationDirectoryWithoutMastersIsAnError) {
  for (const PlanNode& node : plan.nodes) {
    if (node.is_master) {
      std::filesystem::remove_all(get_directory(node.id));
    }
  }
  EXPECT_THAT([&] { find_substation_masters(get_directory(area.substations.front())); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("has no master of its areas")));
}

}  // namespace
}  // namespace wabp

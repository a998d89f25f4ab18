#include <boost/algorithm/string.hpp>
#include <regex>

#include "apps/end_to_end/storm_deployment_test.hpp"
#include "operations/history/text_formats.hpp"
#include "support/editable_grid.hpp"

namespace wabp {
namespace {

/// Follows "Grid changes" of docs/changes.md. The simulated grid lacks the new plant, as it is not energized.
class GridChange : public StormDeploymentTest {
 protected:
  GridChange() : StormDeploymentTest("case = '" + EditableGrid::get_original_path().string() + "'") {}

  /// Plans `grid`, and returns the nodes that the planner lists, in its order.
  std::vector<std::string> revise_plan(std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.begin(), {"wabp", "plan", grid.get_path(), "--output", get_path("run")});
    const std::size_t offset = read_output().size();
    run_program(arguments);
    const std::string output = read_output().substr(offset);
    std::vector<std::string> nodes;
    const std::regex step_pattern("\n  [0-9]\\. (.*)");
    for (std::sregex_iterator step(output.begin(), output.end(), step_pattern), end; step != end; ++step) {
      std::vector<std::string> names;
      std::ranges::copy(boost::split(names, (*step)[1].str(), boost::is_space()), std::back_inserter(nodes));
    }
    return nodes;
  }

  void roll_out(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      const std::optional<NodeId> id = find_node(plan, name);
      if (!id) {
        new_daemons_.push_back(start_daemon({.name = name}, WABP_PROGRAM_DIRECTORY));
      } else if (get_node(plan, *id).is_master) {
        restart_master(*id);
      } else {
        const std::filesystem::path file = get_config_path(get_node(plan, *id));
        SubstationDaemonConfig config = read_substation_config(file);
        config.equipment.simulated->terminal_ids = plan.substation_terminals[to_underlying(*id)];
        write_config_file(file, config);
        replace_substation(*id);
      }
      wait_for_faults(1);
    }
  }

  const ZoneConfig& find_zone(const std::string& name) const {
    return *std::ranges::find(plan.zones, name, &ZoneConfig::name);
  }

  EditableGrid grid;
  const UdpSocket new_port_reservation{resolve_address("127.0.0.1:0")};

 private:
  std::vector<ChildProcess> new_daemons_;
};

TEST_F(GridChange, AddsALineAndASubstationInAStormAndKeepsBlocksAndHistory) {
  write_node_files();
  start_storm();
  const ZoneConfig& blocked_zone = find_zone("ELO-BOE 225");
  send_order({"block", "--zone", blocked_zone.name});
  const Timestamp blocked_at = read_system_time();
  nlohmann::json decisions;
  ASSERT_TRUE(wait_until([&] {
    decisions = query_run({"decisions", "--outcome", "on_time", "--until", format_time(blocked_at)})["decisions"];
    return !decisions.empty();
  }));
  const nlohmann::json explanation = query_run({"explain", decisions.back()["id"]});
  const std::string old_name = explanation["zone"];

  grid.add_line();
  const std::vector<std::string> line_nodes = revise_plan();
  EXPECT_EQ(line_nodes.size(), 4);
  roll_out(line_nodes);
  grid.add_substation();
  grid.replace_text(old_name + ";", "renamed;");
  const std::string address = "127.0.0.2:" + std::to_string(new_port_reservation.get_local_address().port);
  roll_out(revise_plan({"--addresses", directory.write_file("new.csv", "node,address\nNeudorf," + address + "\n"),
                        "--rename", old_name, "renamed"}));

  const GridRecord record = stop_storm();
  RecordProperty("fault_count", static_cast<int>(record.faults.size()));
  for (const InjectedFault& fault : record.faults) {
    const bool is_cleared = fault.periods[0].cleared_by == TripOrigin::wabp;
    if (fault.zone != blocked_zone.id) {
      EXPECT_TRUE(!fault.is_detectable || is_cleared)
          << query_run({"decisions", "--zone", std::to_string(to_underlying(fault.zone))});
    } else if (fault.periods[0].from > blocked_at) {
      EXPECT_FALSE(is_cleared);
    }
  }
  const nlohmann::json& area = final_area;
  EXPECT_THAT(area["active_orders"].dump(),
              testing::HasSubstr(old_name == blocked_zone.name ? "renamed" : blocked_zone.name));
  EXPECT_THAT(area["alarms"].dump(), testing::Not(testing::HasSubstr("config_mismatch")));
  EXPECT_THAT(area["alarms"].dump(), testing::Not(testing::HasSubstr("substation_unreachable")));
  const nlohmann::json later_explanation = query_run({"explain", explanation["id"]});
  for (const char* key : {"zone", "breakers", "rule"}) {
    EXPECT_EQ(later_explanation[key], explanation[key]);
  }
}

TEST_F(GridChange, NodesOfANewPlanRefuseTheOldLogs) {
  start_storm();
  stop_daemons();
  std::filesystem::rename(get_path("run"), get_path("old"));
  grid.add_line();
  revise_plan({"--addresses", get_path("addresses.csv")});
  for (const char* name : {"area0-primary", "Bœrsch"}) {
    const PlanNode& node = get_node(plan, find_node(plan, name).value());
    std::filesystem::rename(get_node_directory(get_path("old"), node) / "data",
                            get_node_directory(get_path("run"), node) / "data");
    ChildProcess daemon = start_daemon(node, WABP_PROGRAM_DIRECTORY);
    expect_exit_status(daemon, 2);
    EXPECT_THAT(read_output(), testing::HasSubstr(std::string(name) + "/data: zone "));
  }
}

}  // namespace
}  // namespace wabp

#pragma once

#include "apps/end_to_end/two_area_test.hpp"

namespace wabp {

/// Aldwick is a diameter: ALD_A --CB1-- L1 --CB2-- L4 --CB3-- ALD_B. The plan in "copy" finds the nodes of "run".
class StationOrderTest : public TwoAreaTest {
 protected:
  void SetUp() override {
    TwoAreaTest::SetUp();
    directory.write_file("grid/buses.csv",
                         "name,substation,kv,load_mw\nALD_A,Aldwick,220,10\nALD_B,Aldwick,220,10\n"
                         "ALD_N1,Aldwick,220,0\nALD_N2,Aldwick,220,0\n");
    directory.write_file("grid/breakers.csv",
                         "name,from,to,kind\nCB1,ALD_A,ALD_N1,breaker\nCB2,ALD_N1,ALD_N2,breaker\n"
                         "CB3,ALD_N2,ALD_B,breaker\n");
    edit_grid("L1,Aldwick,Brenmoor,,220,56.2,3.4,17.1,2", "L1,ALD_N1,Brenmoor,,220,56.2,3.4,17.1,1");
    edit_grid("L4,Dunmere,Aldwick", "L4,Dunmere,ALD_N2");
  }

  void append_rows(const std::string& table, const std::string& rows) const {
    directory.write_file("grid/" + table, directory.read_file("grid/" + table) + rows);
  }

  /// Gives new ids to the breakers around the node of L1.
  void add_fourth_breaker() const {
    append_rows("buses.csv", "ALD_C,Aldwick,220,10\n");
    append_rows("breakers.csv", "CB4,ALD_C,ALD_N1,breaker\n");
  }

  /// Turns the diameter into the double busbar "ALD_A + ALD_B", or with `has_selectors` false into two bus zones.
  void write_double_busbar(bool has_selectors) const {
    directory.write_file("grid/breakers.csv",
                         "name,from,to,kind,normally_open\nBC,ALD_A,ALD_B,breaker,no\n"
                         "CB1,ALD_S1,ALD_N1,breaker,no\nDS1A,ALD_A,ALD_S1,disconnector,no\n"
                         "CB3,ALD_S2,ALD_N2,breaker,no\nDS2B,ALD_B,ALD_S2,disconnector,no\n");
    if (has_selectors) {
      append_rows("breakers.csv", "DS1B,ALD_B,ALD_S1,disconnector,yes\nDS2A,ALD_A,ALD_S2,disconnector,yes\n");
    }
    if (directory.read_file("grid/buses.csv").find("ALD_S1") == std::string::npos) {
      append_rows("buses.csv", "ALD_S1,Aldwick,220,0\nALD_S2,Aldwick,220,0\n");
    }
  }

  /// Plans the removal of the tie line L4, and returns its row.
  std::string remove_tie_line() const {
    const std::string rows = directory.read_file("grid/lines.csv");
    const std::size_t start = rows.find("L4,");
    std::string row = rows.substr(start, rows.find('\n', start) + 1 - start);
    edit_grid(row, "");
    revise_plan("run");
    return row;
  }

  /// Plans the line L40 inside area 1, at an end of the removed L4, whose row was `row`.
  void add_line_at_former_tie_line(const std::string& row) const {
    append_rows("lines.csv", boost::replace_all_copy(row, "L4,Dunmere,ALD_N2", "L40,Dunmere,Farrow"));
    revise_plan("run");
  }

  void start_with_copy() {
    copy_plan();
    connect_copy();
    restart_nodes();
  }

  /// Without the opposite zone's name, a command signs a single order, as release 0.7.0 did.
  void hide_opposite_zone_in_copy() const {
    for (const std::string master : {"area0-primary", "area0-standby"}) {
      replace_text("copy/nodes/" + master + "/config.toml", "breaker of CB2 (reverse)", "renamed");
    }
  }

  /// Deploys a revision that separates the double busbar and moves unrelated lines, and leaves its rollout pending.
  void separate_busbars_in_rollout() {
    exchange_tie_lines("run");
    write_double_busbar(false);
    revise_plan("run");
    run_order("run", {"rollout", "begin"}, 0);
    restart_nodes();
  }

  void abort_rollout() {
    install_configs_from_copy();
    restart_nodes();
    run_order("run", {"rollout", "abort"}, 0);
  }

  void deploy_with_rollout() {
    run_order("run", {"rollout", "begin"}, 0);
    restart_nodes();
    run_order("run", {"rollout", "commit"}, 0);
  }

  /// Of the first area.
  std::ptrdiff_t count_blocked_zones() {
    const nlohmann::json zones = query_run({"status"}).at("areas").at(0).at("unprotected_zones");
    return std::ranges::count_if(zones, [](const auto& zone) { return zone["inhibition"] == "operator_block"; });
  }
};

}  // namespace wabp

#pragma once

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

#include "apps/end_to_end/operator_test.hpp"
#include "platform/runtime/udp_socket.hpp"

namespace wabp {

/// Runs the example grid in two areas, without measurements. Area 0 owns the tie line L4, whose breaker Dunmere/8 is on
/// a bus of area 1, beside Dunmere/7 of L3.
class TwoAreaTest : public OperatorTest {
 protected:
  void SetUp() override {
    std::filesystem::copy(WABP_SOURCE_DIRECTORY "/examples/small-grid", get_path("grid"));
    std::string addresses = "node,address\n";
    int host_number = 0;
    for (const char* node : {"Aldwick", "Brenmoor", "Calder", "Dunmere", "Elstow", "Farrow", "Glenholt", "Höllental",
                             "area0-primary", "area0-standby", "area1-primary", "area1-standby"}) {
      addresses += fmt::format("{},127.1.0.{}:{}\n", node, ++host_number, get_port());
    }
    directory.write_file("addresses.csv", addresses);
  }

  void replace_text(const std::string& file, const std::string& text, const std::string& replacement) const {
    directory.write_file(file, boost::replace_all_copy(directory.read_file(file), text, replacement));
  }

  void edit_grid(const std::string& text, const std::string& replacement) const {
    for (const auto& table : std::filesystem::directory_iterator(get_path("grid"))) {
      replace_text(table.path(), text, replacement);
    }
  }

  void write_plan(const std::string& name) const {
    run_program({"wabp", "plan", get_path("grid"), "--output", get_path(name), "--addresses", get_path("addresses.csv"),
                 "--areas", "2", "--min-area-size", "3", "--min-master-distance-km", "10"});
  }

  void revise_plan(const std::string& name, std::vector<std::string> arguments = {}) const {
    arguments.insert(arguments.begin(), {"wabp", "plan", get_path("grid"), "--output", get_path(name)});
    run_program(arguments);
  }

  void copy_plan() const {
    std::filesystem::copy(get_path("run"), get_path("copy"), std::filesystem::copy_options::recursive);
  }

  void exchange_tie_lines(const std::string& name) const {
    nlohmann::json plan = nlohmann::json::parse(directory.read_file(name + "/plan.json"));
    std::swap(plan["areas"][0]["tie_lines"], plan["areas"][1]["tie_lines"]);
    directory.write_file(name + "/plan.json", plan.dump());
    run_program({"wabp", "plan", "--verify", get_path(name), "--output", get_path(name)});
  }

  void install_configs_from_copy() const {
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      for (const char* file : {"config.toml", "keys.toml"}) {
        std::filesystem::rename(get_path("copy/nodes") / node.path().filename() / file, node.path() / file);
      }
    }
  }

  /// Lets the plan in "copy" find the running masters.
  void connect_copy() const {
    for (const std::string master : {"area0-primary", "area0-standby", "area1-primary", "area1-standby"}) {
      const std::string data_directory = "/nodes/" + master + "/data";
      std::filesystem::remove_all(get_path("copy" + data_directory));
      if (std::filesystem::exists(get_path("copy/nodes/" + master))) {
        std::filesystem::create_symlink(get_path("run" + data_directory), get_path("copy" + data_directory));
      }
    }
  }

  void stop_nodes() { daemons_.clear(); }

  void stop_node(const std::string& name) { daemons_.erase(name); }

  void start_node(const std::filesystem::path& node_directory) {
    const std::filesystem::path file = node_directory / "config.toml";
    const std::string name = node_directory.filename();
    replace_text(file, R"(polling = "automatic")", R"(polling = "sleep")");
    daemons_.emplace(name,
                     start_program({name.starts_with("area") ? "wabp-master" : "wabp-substation", "--config", file}));
  }

  void restart_nodes() {
    stop_nodes();
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      start_node(node.path());
    }
    const auto are_areas_ready = [&] {
      const nlohmann::json status = query_run({"status"});
      return status.is_object() && std::ranges::all_of(status["areas"], [](const nlohmann::json& area) {
               return area["standby_fit"] == nlohmann::json(true) &&
                      area["alarms"].dump().find("orders_unknown") == std::string::npos && area["errors"].empty();
             });
    };
    ASSERT_TRUE(wait_until(are_areas_ready)) << read_output();
  }

  /// Returns the command's output.
  std::string run_order(const std::string& path, std::vector<std::string> arguments, int expected_exit_status) const {
    const std::size_t offset = read_output().size();
    arguments.insert(arguments.begin(), "wabp");
    arguments.insert(arguments.end(),
                     {get_path(path), "--key", get_path("run/operator.key"), "--timeout-ms", timeout_ms});
    run_program(arguments, expected_exit_status);
    return read_output().substr(offset);
  }

  /// Waits until the orders in force, each as "AREA TARGET", satisfy `matcher`.
  void expect_blocks(const testing::Matcher<std::vector<std::string>>& matcher) const {
    std::vector<std::string> blocks;
    wait_until([&] {
      blocks.clear();
      const nlohmann::json status = query_run({"status"});
      for (const nlohmann::json& area : status.at("areas")) {
        for (const nlohmann::json& order : area["active_orders"]) {
          blocks.push_back(area["area"].dump() + " " + order["target"].get<std::string>());
        }
      }
      return matcher.Matches(blocks);
    });
    EXPECT_THAT(blocks, matcher);
  }

  /// Waits until the master of an area that runs the zone `name` gives `reason` for it, or "" for none.
  void expect_zone_inhibition(const std::string& name, const std::string& reason) const {
    nlohmann::json actual;
    wait_until([&] {
      actual = "";
      const nlohmann::json status = query_run({"status"});
      for (const nlohmann::json& area : status.at("areas")) {
        for (const nlohmann::json& zone : area["unprotected_zones"]) {
          actual = zone["zone"] == name && !zone["inhibition"].is_null() ? zone["inhibition"] : actual;
        }
      }
      return actual == reason;
    });
    EXPECT_EQ(actual, reason) << name;
  }

  std::string get_port() const { return std::to_string(port_reservation_.get_local_address().port); }

  void pause_substations() const {
    for (const auto& [name, daemon] : daemons_) {
      if (!name.starts_with("area")) {
        daemon.send_signal(SIGSTOP);
      }
    }
  }

  std::string timeout_ms = "60000";

 private:
  UdpSocket port_reservation_{SocketAddress{}};
  /// By the node's name.
  std::map<std::string, ChildProcess> daemons_;
};

}  // namespace wabp

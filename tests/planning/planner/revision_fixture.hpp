#pragma once

#include <set>

#include "apps/end_to_end/operator_test.hpp"
#include "platform/config/config_file.hpp"
#include "support/editable_grid.hpp"

namespace wabp {

/// Plans an editable grid into the directory "run".
class RevisionTest : public OperatorTest {
 protected:
  using Json = nlohmann::json;
  using FileContents = std::map<std::string, std::string>;
  using NameSet = std::set<std::string>;

  /// Runs `wabp plan` on `grid_path`, and returns what it printed.
  std::string plan_grid(std::vector<std::string> arguments = {}, int expected_exit_status = 0) const {
    arguments.insert(arguments.begin(), grid_path);
    return run_planner(arguments, expected_exit_status);
  }

  std::string run_planner(std::vector<std::string> arguments, int expected_exit_status = 0) const {
    std::filesystem::remove(get_path("output.log"));
    arguments.insert(arguments.begin(), {"wabp", "plan", "--output", get_path("run")});
    run_program(arguments, expected_exit_status);
    return read_output();
  }

  Json read_plan() const { return Json::parse(directory.read_file("run/plan.json")); }

  void edit_plan(const std::function<void(Json&)>& edit_json) const {
    Json plan = read_plan();
    edit_json(plan);
    directory.write_file("run/plan.json", plan.dump());
  }

  MasterDaemonConfig read_master() const { return read_master_config(get_path("run/nodes/area0-primary/config.toml")); }

  SubstationDaemonConfig read_substation(const std::string& name) const {
    return read_substation_config(get_path("run/nodes/" + name + "/config.toml"));
  }

  /// Maps each node's name to its configuration and keys.
  FileContents read_node_files() const {
    FileContents contents;
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      contents[node.path().filename()] =
          directory.read_file(node.path() / "config.toml") + directory.read_file(node.path() / "keys.toml");
    }
    return contents;
  }

  /// Returns the substations whose files are new or differ from `old_contents`.
  NameSet find_changed_substations(const FileContents& old_contents) const {
    NameSet names;
    for (const auto& [name, content] : read_node_files()) {
      if (!name.starts_with("area") && (!old_contents.contains(name) || old_contents.at(name) != content)) {
        names.insert(name);
      }
    }
    return names;
  }

  /// Maps the name of each node, zone, bus and terminal in the node files to its id.
  std::map<std::string, std::uint32_t> read_ids() const {
    std::map<std::string, std::uint32_t> ids;
    const auto add_ids = [&](const std::string& kind, const auto& items) {
      for (const auto& item : items) {
        ids[kind + " " + item.name] = to_underlying(item.id);
      }
    };
    for (const auto& node : std::filesystem::directory_iterator(get_path("run/nodes"))) {
      const DaemonConfig config = read_config_as_written(node.path() / "config.toml");
      if (const auto* master = std::get_if<MasterDaemonConfig>(&config)) {
        add_ids("zone", master->master.zones);
        add_ids("node", master->runtime.peers);
      } else {
        add_ids("bus", std::get<SubstationDaemonConfig>(config).substation.buses);
        add_ids("terminal", std::get<SubstationDaemonConfig>(config).substation.terminals);
      }
    }
    return ids;
  }

  /// Maps each area's id to the substations that house its masters.
  Json read_master_sites() const {
    Json sites;
    const Json plan = read_plan();
    for (const Json& area : plan["areas"]) {
      sites[area["id"].dump()] = area["masters"];
    }
    return sites;
  }

  EditableGrid grid;
  std::filesystem::path grid_path = grid.get_path();
};

}  // namespace wabp

#include "planning/planner/output/change_report.hpp"

#include <fmt/format.h>
#include <algorithm>

#include "common/core/measurement_layout.hpp"
#include "planning/planner/revision/rollout_order.hpp"
#include "planning/planner/zone_settings.hpp"
#include "platform/config/toml_writer.hpp"

namespace wabp {
namespace {

using ZoneIndex = std::map<ZoneId, ZoneConfig>;

class ChangeReport {
 public:
  ChangeReport(const Plan& plan, const ExistingNodes& existing, const NodeFileUpdate& update)
      : plan_(plan), existing_(existing), update_(update) {
    for (const PlanNode& node : plan.nodes) {
      node_names_[plan.permanent_ids.get_id(node.id)] = node.name;
    }
  }

  void compare_nodes() {
    for (const auto& [id, name] : node_names_) {
      if (const auto node = existing_.find(id); node == existing_.end()) {
        add_line("added: node {} (id {})", name, to_underlying(id));
      } else if (node->second.name != name) {
        add_line("renamed: node {} to {}", node->second.name, name);
      }
    }
    for (const auto& [id, node] : existing_) {
      if (!node_names_.contains(id)) {
        add_line("removed: node {}; stop it", node.name);
      }
    }
  }

  void compare_hosts(const Plan& previous) {
    std::map<NodeId, SubstationIndex> hosts;
    for (const PlanNode& node : previous.nodes) {
      hosts[previous.permanent_ids.get_id(node.id)] = node.substation;
    }
    for (const PlanNode& node : plan_.nodes) {
      const auto host = hosts.find(plan_.permanent_ids.get_id(node.id));
      if (node.is_master && host != hosts.end() &&
          previous.permanent_ids.nodes[host->second] != plan_.permanent_ids.nodes[node.substation]) {
        add_line("moved: {} from {} to {}; check its address", node.name, previous.grid.substations[host->second].name,
                 plan_.grid.substations[node.substation].name);
      }
    }
  }

  void compare_areas() {
    const auto old_configs = index_area_configs(existing_);
    ZoneIndex old_zones;
    for (const auto& [id, config] : old_configs) {
      add_zones(config->master, old_zones);
    }
    ZoneIndex zones;
    for (const AreaConfig& area : plan_.areas) {
      const auto config = std::get<MasterDaemonConfig>(update_.make_config(get_node(plan_, area.masters[0])));
      add_zones(config.master, zones);
      if (const auto old_config = old_configs.find(config.master.area.id); old_config != old_configs.end()) {
        compare_area(old_config->second->master.area, config.master.area);
      }
    }
    compare_zones(old_zones, zones);
  }

  void compare_addresses(const std::string& node_name, const RuntimeConfig& old_runtime, const RuntimeConfig& runtime) {
    if (old_runtime.listen_address != runtime.listen_address) {
      add_line("changed: node {}: address from {} to {}", node_name, old_runtime.listen_address,
               runtime.listen_address);
    }
    if (old_runtime.listen_address_b != runtime.listen_address_b) {
      add_line("changed: node {}: address_b from {} to {}", node_name, old_runtime.listen_address_b.value_or("none"),
               runtime.listen_address_b.value_or("none"));
    }
  }

  /// Ends the report.
  std::string list_rollout() {
    std::map<RolloutStage, std::vector<std::string>> stages;
    std::size_t master_count = 0;
    std::size_t substation_count = 0;
    for (const PlanNode& node : plan_.nodes) {
      if (!update_.needs_new_files(node)) {
        continue;
      }
      const auto existing = existing_.find(plan_.permanent_ids.get_id(node.id));
      const DaemonConfig* old_config = existing != existing_.end() ? &existing->second.config : nullptr;
      const DaemonConfig config = update_.make_config(node);
      compare_terminals(std::get_if<SubstationDaemonConfig>(old_config), std::get_if<SubstationDaemonConfig>(&config));
      if (old_config != nullptr) {
        compare_addresses(node.name, get_runtime(*old_config), get_runtime(config));
      }
      stages[get_rollout_stage(old_config, config)].push_back(node.name);
      ++(node.is_master ? master_count : substation_count);
    }
    if (stages.empty()) {
      return text_ + "No node needs new files.\n";
    }
    add_line("New files for {} masters and {} substations, in this order:", master_count, substation_count);
    std::size_t number = 0;
    for (const auto& [stage, names] : stages) {
      add_line("  {}. {}", ++number, fmt::join(names, " "));
    }
    return text_;
  }

 private:
  template <class... Arguments>
  void add_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...) + "\n";
  }

  static void add_zones(const MasterConfig& master, ZoneIndex& zones) {
    for (const ZoneConfig& zone : master.zones) {
      zones[zone.id] = zone;
    }
  }

  void compare_area(const AreaConfig& old_area, const AreaConfig& area) {
    const auto compare_values = [&](std::string_view key, const auto& old_value, const auto& value) {
      if (format_toml_value(old_value) != format_toml_value(value)) {
        add_line("changed: area {}: {} from {} to {}", to_underlying(area.id), key, format_toml_value(old_value),
                 format_toml_value(value));
      }
    };
    compare_values("timing", old_area.timing, area.timing);
    compare_values("authority", old_area.authority, area.authority);
    compare_values("operators", old_area.operators, area.operators);
    compare_values("starts_in_shadow_mode", old_area.starts_in_shadow_mode, area.starts_in_shadow_mode);
    if (!std::ranges::is_permutation(old_area.witnesses, area.witnesses)) {
      add_line("changed: area {}: witnesses; the area may be unprotected until all its nodes have their new files",
               to_underlying(area.id));
    }
    if (!std::ranges::is_permutation(old_area.substations, area.substations)) {
      add_line("changed: area {}: the substations that vote, from {} to {}", to_underlying(area.id),
               old_area.substations.size(), area.substations.size());
    }
  }

  /// A breaker-failure zone comes, goes and changes with its line and its bus, so only its settings are listed.
  void compare_zones(const ZoneIndex& old_zones, const ZoneIndex& zones) {
    for (const auto& [id, zone] : zones) {
      if (const auto old_zone = old_zones.find(id); old_zone != old_zones.end()) {
        compare_zone(old_zone->second, zone);
      } else if (zone.kind != ZoneKind::breaker_failure) {
        const bool is_overridden = zone.settings != get_default_settings(plan_, zone.kind);
        add_line(R"(added: {} "{}" (zone {}, area {}){})", get_name(zone.kind), zone.name, to_underlying(id),
                 to_underlying(zone.area), is_overridden ? ", with the override of its former zone" : "");
      }
    }
    for (const auto& [id, zone] : old_zones) {
      if (!zones.contains(id) && zone.kind != ZoneKind::breaker_failure) {
        add_line(R"(removed: {} "{}" (zone {}))", get_name(zone.kind), zone.name, to_underlying(id));
      }
    }
  }

  void compare_zone(const ZoneConfig& old_zone, const ZoneConfig& zone) {
    const std::string_view kind = get_name(zone.kind);
    if (old_zone.settings != zone.settings || old_zone.alternate_settings != zone.alternate_settings) {
      add_line(R"(changed: {} "{}": settings)", kind, zone.name);
    }
    if (zone.kind == ZoneKind::breaker_failure) {
      return;
    }
    if (old_zone.name != zone.name) {
      add_line(R"(renamed: {} "{}" to "{}")", kind, old_zone.name, zone.name);
    }
    if (old_zone.dead_station != zone.dead_station) {
      add_line(R"(changed: {} "{}": delay, load or far ends)", kind, zone.name);
    }
    if (old_zone.terminals != zone.terminals) {
      add_line(R"(changed: {} "{}": terminals)", kind, zone.name);
    }
    if (old_zone.area != zone.area) {
      add_line(R"(changed: {} "{}": from area {} to {})", kind, zone.name, to_underlying(old_zone.area),
               to_underlying(zone.area));
    }
  }

  /// Both are nullptr for a master.
  void compare_terminals(const SubstationDaemonConfig* old_config, const SubstationDaemonConfig* config) {
    if (config == nullptr) {
      return;
    }
    if (old_config == nullptr || get_layout(old_config->substation) != get_layout(config->substation)) {
      add_line("to do: {}: adapt [equipment] to its buses and terminals", config->substation.name);
    }
    if (old_config == nullptr) {
      return;
    }
    const WiringChanges wiring = update_.get_wiring_matcher().match_wiring(old_config->substation, config->substation);
    if (wiring.has_other_disconnectors) {
      add_line("to do: {}: adapt [equipment] to its disconnectors", config->substation.name);
    }
    for (const auto& [name, direction] : wiring.ct_directions) {
      if (direction == CtDirection::reversed) {
        add_line(R"(changed: terminal "{}": positive direction; the scale of its inputs is negated)", name);
      } else if (direction == CtDirection::unknown) {
        add_line(R"(to do: {}: check the polarity of "{}", which has other connections)", config->substation.name,
                 name);
      }
    }
    compare_plant_data(old_config->substation.terminals, config->substation.terminals, wiring);
  }

  void compare_plant_data(const std::vector<TerminalConfig>& old_terminals,
                          const std::vector<TerminalConfig>& terminals, const WiringChanges& wiring) {
    for (TerminalConfig old_terminal : old_terminals) {
      if (const auto terminal = std::ranges::find(terminals, old_terminal.id, &TerminalConfig::id);
          terminal != terminals.end()) {
        old_terminal.name = terminal->name;
        if (old_terminal.disconnectors) {
          for (DisconnectorConfig& device : *old_terminal.disconnectors) {
            const auto name = wiring.disconnectors.find(device.name);
            device.name = name != wiring.disconnectors.end() ? name->second : device.name;
          }
        }
        if (format_toml_table(old_terminal) != format_toml_table(*terminal)) {
          add_line(R"(changed: terminal "{}": plant data)", terminal->name);
        }
      }
    }
  }

  const Plan& plan_;
  const ExistingNodes& existing_;
  const NodeFileUpdate& update_;
  std::map<NodeId, std::string> node_names_;
  std::string text_;
};

}  // namespace

std::string format_changes(const Plan* previous, const Plan& plan, const ExistingNodes& existing,
                           const NodeFileUpdate& update) {
  ChangeReport report(plan, existing, update);
  report.compare_nodes();
  if (previous != nullptr) {
    report.compare_hosts(*previous);
  }
  report.compare_areas();
  return report.list_rollout();
}

}  // namespace wabp

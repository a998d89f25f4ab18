#include "planning/planner/output/existing_nodes.hpp"

#include <fmt/core.h>
#include <mutex>

#include "common/core/errors.hpp"
#include "common/core/overloaded.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/partition/parallel_shards.hpp"

namespace wabp {
namespace {

std::pair<NodeId, std::string> get_id_and_name(const DaemonConfig& config) {
  return std::visit(
      Overloaded{
          [](const MasterDaemonConfig& node) { return std::pair(node.master.id, node.master.name); },
          [](const SubstationDaemonConfig& node) { return std::pair(node.substation.id, node.substation.name); }},
      config);
}

/// An outdated plan.json would issue the ids of later revisions again, for other plant.
void check_registered_ids(const std::filesystem::path& directory, const ExistingNodes& nodes,
                          const IdRegistry& registry) {
  // Every element has a zone, and a registry has consecutive ids.
  const std::size_t zone_count = registry.branches.size() + registry.buses.size() + registry.terminals.size() +
                                 std::ranges::count_if(registry.substations, [](const SubstationIdentity& station) {
                                   return station.dead_station_zone.has_value();
                                 });
  for (const auto& [area, config] : index_area_configs(nodes)) {
    for (const ZoneConfig& zone : config->master.zones) {
      if (to_underlying(zone.id) >= zone_count || to_underlying(area) >= registry.areas.size()) {
        throw InputError(fmt::format(
            R"({} has the zone "{}" (id {}, area {}), which is newer than plan.json. Restore the plan.json from )"
            "which the node files were written",
            get_node_config_path(directory, {.name = config->master.name}).string(), zone.name, to_underlying(zone.id),
            to_underlying(area)));
      }
    }
  }
}

}  // namespace

ExistingNodes read_existing_nodes(const std::filesystem::path& directory, const IdRegistry& registry) {
  const std::optional<std::string>& plan_id = registry.plan_id;
  std::vector<PlanNode> candidates;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(get_node_directory(directory, {}), ignored)) {
    if (const PlanNode node{.name = entry.path().filename()};
        std::filesystem::exists(get_node_config_path(directory, node))) {
      candidates.push_back(node);
    }
  }
  ExistingNodes nodes;
  std::mutex mutex;
  process_in_shards(candidates.size(), [&](std::size_t begin, std::size_t end) {
    for (const PlanNode& candidate : std::span(candidates).subspan(begin, end - begin)) {
      ExistingNode node{candidate.name, read_config_as_written(get_node_config_path(directory, candidate))};
      const auto [id, name] = get_id_and_name(node.config);
      if (name != candidate.name) {
        continue;
      }
      if (get_runtime(node.config).plan_id != plan_id) {
        throw InputError(fmt::format(
            "{} is from another plan (plan_id {}, not {}), whose ids mean other plant. Restore that plan's plan.json, "
            "or use an empty directory",
            get_node_config_path(directory, candidate).string(), get_runtime(node.config).plan_id.value_or("absent"),
            plan_id.value_or("absent")));
      }
      if (std::filesystem::exists(get_node_key_path(directory, candidate))) {
        node.keys = read_key_file(get_node_key_path(directory, candidate));
      }
      const std::scoped_lock lock(mutex);
      if (const auto [other, is_new] = nodes.try_emplace(id, std::move(node)); !is_new) {
        throw InputError(fmt::format("{}: the nodes {} and {} both have id = {}", directory.string(),
                                     other->second.name, name, to_underlying(id)));
      }
    }
  });
  check_registered_ids(directory, nodes, registry);
  return nodes;
}

std::map<AreaId, const MasterDaemonConfig*> index_area_configs(const ExistingNodes& nodes) {
  std::map<AreaId, const MasterDaemonConfig*> configs;
  for (const auto& [id, node] : nodes) {
    if (const auto* config = std::get_if<MasterDaemonConfig>(&node.config)) {
      configs.emplace(config->master.area.id, config);
    }
  }
  return configs;
}

}  // namespace wabp

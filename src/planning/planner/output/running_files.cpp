#include "planning/planner/output/running_files.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/partition/parallel_shards.hpp"
#include "planning/planner/revision/zone_ownership.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

/// The largest integer of plan.json.
constexpr std::uint32_t kMaxOwnershipId = 1'000'000'000;

std::vector<MasterConfig> list_area_masters(const ExistingNodes& nodes) {
  std::vector<MasterConfig> masters;
  for (const auto& [area, config] : index_area_configs(nodes)) {
    masters.push_back(config->master);
  }
  return masters;
}

/// Returns what the orders of a rollout depend on.
auto describe_ownership(const std::vector<MasterConfig>& masters) {
  std::map<ZoneId, std::tuple<AreaId, std::optional<std::uint32_t>, std::vector<ZoneTerminal>>> zones;
  for (const MasterConfig& master : masters) {
    for (const ZoneConfig& zone : master.zones) {
      zones[zone.id] = {zone.area, zone.ownership_id, zone.breakers};
    }
  }
  return zones;
}

}  // namespace

bool plan_rollout(const ExistingNodes& existing, const Plan* previous, const std::filesystem::path& directory,
                  Plan& plan) {
  std::vector<MasterConfig> written = list_area_masters(existing);
  const auto written_areas = index_area_configs(existing);
  if (previous != nullptr && written.size() < previous->areas.size()) {
    std::ranges::copy_if(make_area_masters(*previous), std::back_inserter(written),
                         [&](const MasterConfig& master) { return !written_areas.contains(master.area.id); });
  }
  const std::filesystem::path running_directory = directory / kRunningDirectoryName;
  const std::vector<MasterConfig> running =
      list_area_masters(read_existing_nodes(running_directory, (previous != nullptr ? *previous : plan).registry));
  if (written.empty() && running.empty()) {
    return false;
  }
  const bool needs_rollout = assign_ownership_ids(running.empty() ? written : running, written,
                                                  randombytes_uniform(kMaxOwnershipId) + 1, plan);
  if (std::filesystem::exists(running_directory / kRolloutStateFileName) &&
      describe_ownership(make_area_masters(plan)) != describe_ownership(written)) {
    throw InputError(fmt::format(
        "{0}: a rollout has begun, and this change alters the zones. Run `wabp rollout commit {0}` or `abort` first",
        directory.string()));
  }
  return needs_rollout;
}

void stage_running_files(const ExistingNodes& existing, const std::filesystem::path& directory,
                         DirectoryTransaction& transaction) {
  if (existing.empty() || std::filesystem::exists(directory / kRunningDirectoryName)) {
    return;
  }
  const std::filesystem::path staged_directory = transaction.stage_path(directory / kRunningDirectoryName);
  std::vector<PlanNode> nodes;
  for (const auto& [id, node] : existing) {
    std::filesystem::create_directories(
        get_node_directory(staged_directory, nodes.emplace_back(PlanNode{.name = node.name})));
  }
  process_in_shards(nodes.size(), [&](std::size_t begin, std::size_t end) {
    for (const PlanNode& node : std::span(nodes).subspan(begin, end - begin)) {
      for (const auto get_path : {get_node_config_path, get_node_key_path}) {
        if (const std::filesystem::path source = get_path(directory, node); std::filesystem::exists(source)) {
          write_file_atomically(get_path(staged_directory, node), read_input_file(source),
                                static_cast<mode_t>(std::filesystem::status(source).permissions()));
        }
      }
    }
  });
  sync_parent_directory(get_node_directory(staged_directory, nodes.front()));
  sync_parent_directory(staged_directory / kRolloutStateFileName);
}

}  // namespace wabp

#include "planning/planner/output/running_files.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/partition/parallel_shards.hpp"
#include "planning/planner/revision/zone_ownership.hpp"
#include "platform/config/toml_writer.hpp"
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

/// Returns the name of a zone or an area whose settings or timers differ between `written` and `planned`, or nullopt.
std::optional<std::string> find_changed_settings(const std::vector<MasterConfig>& written,
                                                 const std::vector<MasterConfig>& planned) {
  const auto describe_settings = [](const std::vector<MasterConfig>& masters) {
    std::map<std::string, std::string> settings;
    for (const MasterConfig& master : masters) {
      const AreaConfig& area = master.area;
      settings[fmt::format("area {}", to_underlying(area.id))] = fmt::format(
          "{}{}{}", format_toml_table(area.timing), format_toml_table(area.authority), area.starts_in_shadow_mode);
      for (const ZoneConfig& zone : master.zones) {
        settings[fmt::format(R"(zone "{}" (id {}))", zone.name, to_underlying(zone.id))] =
            format_toml_table(zone.settings) + format_toml_table(zone.alternate_settings.value_or(zone.settings));
      }
    }
    return settings;
  };
  const std::map<std::string, std::string> previous = describe_settings(written);
  for (const auto& [name, settings] : describe_settings(planned)) {
    if (previous.contains(name) && previous.at(name) != settings) {
      return name;
    }
  }
  return std::nullopt;
}

/// Gives the areas of running files the operators of the plan, so that going back restores no revoked key.
class OperatorUpdate {
 public:
  OperatorUpdate(const ExistingNodes& existing, const std::vector<MasterDaemonConfig>& planned_masters) {
    for (const MasterDaemonConfig& config : planned_masters) {
      planned_[config.master.area.id] = config.master.area.operators;
    }
    for (const auto& [area, config] : index_area_configs(existing)) {
      for (const OperatorConfig& listed : config->master.area.operators) {
        if (planned_.contains(area)) {
          revoked_keys_.insert(listed.public_key);
        }
      }
    }
    for (const auto& [area, operators] : planned_) {
      std::ranges::for_each(operators, [&](const OperatorConfig& listed) { revoked_keys_.erase(listed.public_key); });
    }
  }

  /// Writes `config` to the result of `get_path`, unless it has the right operators already.
  void write_config(DaemonConfig config, const std::function<std::filesystem::path()>& get_path) const {
    auto* master = std::get_if<MasterDaemonConfig>(&config);
    bool has_changed = false;
    for (AreaConfig& area : master != nullptr ? std::span(&master->master.area, 1)
                                              : std::span(std::get<SubstationDaemonConfig>(config).substation.areas)) {
      const std::string previous = format_toml_table(area);
      area.operators = list_operators(area);
      has_changed |= format_toml_table(area) != previous;
    }
    if (has_changed) {
      std::visit([&](const auto& updated) { write_config_file(get_path(), updated); }, config);
    }
  }

 private:
  std::vector<OperatorConfig> list_operators(const AreaConfig& area) const {
    if (const auto planned = planned_.find(area.id); planned != planned_.end()) {
      return planned->second;
    }
    std::vector<OperatorConfig> operators = area.operators;
    std::erase_if(operators, [&](const OperatorConfig& listed) { return revoked_keys_.contains(listed.public_key); });
    // An abort needs an operator in each area.
    return operators.empty() ? planned_.begin()->second : operators;
  }

  std::map<AreaId, std::vector<OperatorConfig>> planned_;
  /// The keys that this change removes from all areas that it keeps.
  std::set<std::string> revoked_keys_;
};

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
  if (!std::filesystem::exists(running_directory / kRolloutStateFileName)) {
    return needs_rollout;
  }
  const std::vector<MasterConfig> planned = make_area_masters(plan);
  // An abort would undo a change of settings, because it needs the running files.
  if (const std::optional<std::string> changed = describe_ownership(planned) != describe_ownership(written)
                                                     ? "the zones"
                                                     : find_changed_settings(written, planned)) {
    throw InputError(fmt::format(
        "{0}: a rollout has begun, and this change alters {1}. Run `wabp rollout commit {0}` or `abort` first",
        directory.string(), *changed));
  }
  return needs_rollout;
}

void stage_running_files(const ExistingNodes& existing, const std::vector<MasterDaemonConfig>& planned_masters,
                         const IdRegistry& registry, const std::filesystem::path& directory,
                         DirectoryTransaction& transaction) {
  const OperatorUpdate operators(existing, planned_masters);
  if (const std::filesystem::path running = directory / kRunningDirectoryName; std::filesystem::exists(running)) {
    for (const auto& [id, node] : read_existing_nodes(running, registry)) {
      const std::filesystem::path path = get_node_config_path(running, {.name = node.name});
      operators.write_config(node.config, [&] { return transaction.stage_path(path); });
    }
    return;
  }
  if (existing.empty()) {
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
  for (const auto& [id, node] : existing) {
    const PlanNode named{.name = node.name};
    operators.write_config(node.config, [&] { return get_node_config_path(staged_directory, named); });
  }
  sync_parent_directory(get_node_directory(staged_directory, nodes.front()));
  sync_parent_directory(staged_directory / kRolloutStateFileName);
}

}  // namespace wabp

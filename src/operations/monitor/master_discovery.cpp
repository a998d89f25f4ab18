#include "operations/monitor/master_discovery.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <boost/container_hash/hash.hpp>
#include <fstream>
#include <future>

#include "common/core/errors.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/config/config_file.hpp"
#include "platform/config/toml_reader.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

MasterDaemonConfig read_config(const fs::path& file, std::optional<ZoneId> zone) {
  return zone ? read_master_config_for_zone(file, *zone) : read_master_config_for_client(file);
}

std::set<fs::path> list_master_configs(const fs::path& nodes_directory) {
  std::set<fs::path> files;
  std::error_code ignored;
  for (const fs::directory_entry& node : fs::directory_iterator(nodes_directory, ignored)) {
    const fs::path file = node.path() / "config.toml";
    if ((node.path().native().ends_with("-primary") || node.path().native().ends_with("-standby")) &&
        fs::exists(file)) {
      files.insert(file);
    }
  }
  return files;
}

/// Returns the ids of the areas in `plan_file` that none of `masters` has. It is faster than read_plan_file(), and a
/// damaged file stops no command.
std::set<AreaId> find_missing_areas(const fs::path& plan_file, const MasterClients& masters) {
  using Json = nlohmann::json;
  const auto is_needed = [](int depth, Json::parse_event_t event, const Json& key) {
    return depth != 1 || event != Json::parse_event_t::key || key == "areas";
  };
  const Json plan = Json::parse(std::ifstream(plan_file), is_needed, /*allow_exceptions=*/false);
  std::set<AreaId> areas;
  for (const Json& area : plan.contains("areas") ? plan["areas"] : Json::array()) {
    // A plan without "ids" is from release 0.4.0 or earlier, and numbers its areas by index.
    if (area.contains("id") && area["id"].is_number_unsigned()) {
      areas.insert(area["id"].get<AreaId>());
    } else if (!plan.contains("ids")) {
      areas.insert(static_cast<AreaId>(areas.size()));
    }
  }
  for (const MasterClient& master : masters) {
    areas.erase(master.get_catalog().get_area().id);
  }
  return areas;
}

/// Without `areas`, returns the masters of all areas.
MasterClients derive_master_configs(const fs::path& directory, const std::set<AreaId>& areas = {}) {
  const Plan plan = read_plan_file(directory);
  MasterClients masters;
  for (const PlanNode& node : plan.nodes) {
    if (node.is_master && (areas.empty() || areas.contains(plan.permanent_ids.get_id(node.area)))) {
      MasterDaemonConfig config = make_master_daemon_config(plan, node.id, {});
      config.runtime.data_directory = get_node_directory(directory, node) / kDataDirectoryName;
      masters.emplace_back(std::move(config));
    }
  }
  return masters;
}

/// Returns whether a revision of the plan in `path` has removed an area, whose logs no query of `path` reads.
bool has_retired_area(const fs::path& path) {
  std::error_code ignored_error;
  return std::any_of(fs::directory_iterator(path / "retired", ignored_error), {}, [](const auto& node) {
    return node.path().filename().string().find("-primary") != std::string::npos;
  });
}

}  // namespace

MasterClients read_master_configs(const fs::path& nodes_directory, std::optional<ZoneId> zone) {
  std::map<fs::path, std::future<MasterDaemonConfig>> configs;
  for (const fs::path& file : list_master_configs(nodes_directory)) {
    configs[file] = std::async(std::launch::async, read_config, file, zone);
  }
  MasterClients masters;
  for (auto& [file, config] : configs) {
    try {
      masters.emplace_back(config.get());
    } catch (const InputError&) {
      // A substation's name may end like a master's.
      if (!parse_toml_file(file).contains("substation")) {
        throw;
      }
    }
  }
  return masters;
}

MasterClients find_masters(const fs::path& path, std::optional<ZoneId> zone) {
  MasterClients masters = read_master_configs(path / "nodes", zone);
  if (!fs::is_directory(path)) {
    masters.emplace_back(read_config(path, zone));
  } else if (masters.empty() && fs::exists(path / "plan.json")) {
    masters = derive_master_configs(path);
  } else if (masters.empty() && fs::exists(path / "config.toml")) {
    masters.emplace_back(read_config(path / "config.toml", zone));
  } else if (masters.empty()) {
    masters = read_master_configs(path, zone);
  } else if (const std::set<AreaId> areas = find_missing_areas(path / "plan.json", masters); !areas.empty()) {
    masters.splice(masters.end(), derive_master_configs(path, areas));
  }
  if (masters.empty()) {
    throw InputError(fmt::format(
        "{}: found no plan.json, config.toml, <master>/config.toml or nodes/<master>/config.toml", path.string()));
  }
  if (has_retired_area(path)) {
    std::ranges::for_each(masters, [](MasterClient& master) { master.has_retired_area = true; });
  }
  return masters;
}

std::size_t hash_deployment_files(const fs::path& path) {
  std::set<fs::path> files{path, path / "plan.json", path / "config.toml"};
  files.merge(list_master_configs(path / "nodes"));
  files.merge(list_master_configs(path));
  std::size_t hash = 0;
  for (const fs::path& file : files) {
    if (struct stat status{}; ::stat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
      boost::hash_combine(hash, std::tuple(file.native(), status.st_ino, status.st_size, status.st_ctim.tv_sec,
                                           status.st_ctim.tv_nsec));
    }
  }
  return hash;
}

}  // namespace wabp

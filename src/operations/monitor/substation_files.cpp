#include "operations/monitor/substation_files.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "planning/planner/deployment.hpp"
#include "platform/config/config_file.hpp"
#include "platform/config/toml_reader.hpp"

namespace wabp {
namespace {

std::optional<SubstationConfig> read_if_substation(const std::filesystem::path& file) {
  std::error_code ignored_error;
  if (!std::filesystem::is_regular_file(file, ignored_error) || !parse_toml_file(file).contains("substation")) {
    return std::nullopt;
  }
  return read_substation_config(file).substation;
}

}  // namespace

std::optional<MasterClients> find_substation_masters(const std::filesystem::path& path) {
  const std::filesystem::path file = std::filesystem::is_directory(path) ? path / kConfigFileName : path;
  const std::optional<SubstationConfig> substation = read_if_substation(file);
  if (!substation) {
    return std::nullopt;
  }
  const std::filesystem::path nodes_directory = std::filesystem::canonical(file).parent_path().parent_path();
  MasterClients masters = read_master_configs(nodes_directory, std::nullopt);
  masters.remove_if([&](const MasterClient& master) {
    return std::ranges::count(substation->areas, master.get_catalog().get_area().id, &AreaConfig::id) == 0;
  });
  if (masters.empty()) {
    throw InputError(fmt::format(
        "{} configures a substation, and {} has no master of its areas: expected a plan's or a master's directory",
        file.string(), nodes_directory.string()));
  }
  return masters;
}

std::vector<std::string> find_terminal_selectors(const std::filesystem::path& deployment_directory,
                                                 const std::string& breaker) {
  const std::size_t separator = breaker.find('/');
  if (deployment_directory.empty() || separator == std::string::npos) {
    return {};
  }
  const std::string node_name = breaker.substr(0, separator);
  const bool has_nodes_directory = std::filesystem::is_directory(deployment_directory / "nodes");
  const std::optional<SubstationConfig> substation = read_if_substation(
      (has_nodes_directory ? deployment_directory / "nodes" : deployment_directory) / node_name / kConfigFileName);
  if (!substation) {
    return {};
  }
  std::vector<std::string> selectors;
  for (const TerminalConfig& terminal : substation->terminals) {
    if (terminal.name == breaker.substr(separator + 1)) {
      selectors.push_back(fmt::format("{}/id:{}", node_name, to_underlying(terminal.get_breaker())));
    }
  }
  return selectors;
}

}  // namespace wabp

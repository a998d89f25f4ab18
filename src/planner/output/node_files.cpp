#include "planner/output/node_files.hpp"

#include <fmt/os.h>
#include <algorithm>
#include <boost/crc.hpp>

#include "config/config_file.hpp"
#include "config/toml_writer.hpp"
#include "core/errors.hpp"
#include "grid/input_file.hpp"
#include "grid/name_index.hpp"
#include "planner/deployment.hpp"
#include "planner/node_config.hpp"
#include "planner/plan_file.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

/// Identifies the plan from which the node files were written.
constexpr std::string_view kChecksumFileName = "nodes.checksum";

/// Lets a substation start before its equipment is configured. With no simulator there, it reports bad quality.
constexpr std::string_view kPlaceholderDistributorAddress = "127.0.0.1:9999";

std::string compute_checksum(const Plan& plan) {
  const std::string text = format_plan(plan);
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return fmt::format("crc32 {:08x}\n", checksum.checksum());
}

const PeerKey* find_key(const KeyRing& keys, NodeId peer) {
  const auto key = std::ranges::find(keys, peer, &PeerKey::peer);
  return key == keys.end() ? nullptr : &*key;
}

/// Returns whether each of the two nodes accepts the key with which the other one sends.
bool have_matching_keys(const std::vector<KeyRing>& key_rings, NodeId first, NodeId second) {
  const PeerKey* first_key = find_key(key_rings[to_underlying(first)], second);
  const PeerKey* second_key = find_key(key_rings[to_underlying(second)], first);
  const auto accepts_key = [](const PeerKey& entry, const Key& key) {
    return entry.key == key || entry.alternate_key == key;
  };
  return first_key != nullptr && second_key != nullptr && accepts_key(*first_key, second_key->key) &&
         accepts_key(*second_key, first_key->key);
}

std::vector<KeyRing> make_or_reuse_keys(const Plan& plan, const fs::path& directory) {
  std::vector<KeyRing> old_rings;
  for (const PlanNode& node : plan.nodes) {
    const fs::path path = get_node_key_path(directory, node);
    old_rings.push_back(fs::exists(path) ? read_key_file(path) : KeyRing{});
  }
  std::vector<KeyRing> key_rings = make_key_rings(plan);
  for (const PlanNode& node : plan.nodes) {
    for (PeerKey& key : key_rings[to_underlying(node.id)]) {
      if (have_matching_keys(old_rings, node.id, key.peer)) {
        key = *find_key(old_rings[to_underlying(node.id)], key.peer);
      }
    }
  }
  return key_rings;
}

void remove_former_nodes(const Plan& plan, const fs::path& directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(get_node_directory(directory, {}))) {
    const PlanNode node{.name = entry.path().filename().string()};
    if (entry.is_directory() && !find_node(plan, node.name)) {
      // fs::remove fails on a directory that is not empty, which keeps the node's logs.
      std::error_code ignored;
      for (const fs::path& path : {get_node_config_path(directory, node), get_node_key_path(directory, node),
                                   entry.path() / kDataDirectoryName, entry.path()}) {
        fs::remove(path, ignored);
      }
    }
  }
}

/// Returns the node's keys. Throws InputError if its configuration differs from the plan's.
KeyRing verify_node(const Plan& plan, const PlanNode& node, const fs::path& directory) {
  const fs::path path = get_node_config_path(directory, node);
  const auto check_equal = [&](const auto& actual, const auto& expected) {
    const std::string text = format_toml_table(actual);
    const std::string expected_text = format_toml_table(expected);
    if (text != expected_text) {
      const std::size_t offset = std::ranges::mismatch(text, expected_text).in1 - text.begin();
      const std::size_t line_start = text.substr(0, offset).rfind('\n') + 1;
      throw InputError(fmt::format("{} differs from plan.json at \"{:.200}\"", path.string(),
                                   text.substr(line_start, text.find('\n', offset) - line_start)));
    }
  };
  const auto ignore_operators = [&](AreaConfig& area) {
    if (to_underlying(area.id) < plan.areas.size() && get_area(plan, area.id).operators.empty()) {
      area.operators.clear();
    }
  };
  if (node.is_master) {
    MasterDaemonConfig config = read_master_config(path);
    ignore_operators(config.master.area);
    check_equal(config.master, make_master_config(plan, node.id));
    return read_peer_keys(config.runtime);
  }
  SubstationDaemonConfig config = read_substation_config(path);
  std::ranges::for_each(config.substation.areas, ignore_operators);
  SubstationConfig expected = make_substation_config(plan, node.id);
  // Files of release 0.2.0 lack this key.
  if (std::ranges::none_of(config.substation.terminals,
                           [](const TerminalConfig& terminal) { return terminal.has_source.has_value(); })) {
    std::ranges::for_each(expected.terminals, [](TerminalConfig& terminal) { terminal.has_source.reset(); });
  }
  check_equal(config.substation, expected);
  return read_peer_keys(config.runtime);
}

}  // namespace

std::vector<std::string> make_loopback_addresses(const Plan& plan, std::size_t first_port) {
  if (first_port + plan.nodes.size() > 65'536) {
    throw InputError(fmt::format("--first-port {} leaves too few ports for {} nodes", first_port, plan.nodes.size()));
  }
  std::vector<std::string> addresses;
  while (addresses.size() < plan.nodes.size()) {
    addresses.push_back(fmt::format("127.0.0.1:{}", first_port + addresses.size()));
  }
  return addresses;
}

std::vector<std::string> read_address_table(const Plan& plan, const fs::path& path) {
  constexpr ColumnNames kNodeColumn = "node|name|substation";
  NameIndex names;
  for (const PlanNode& node : plan.nodes) {
    names.add_name(node.name, to_underlying(node.id));
  }
  for (SubstationIndex substation = 0; substation < plan.grid.substations.size(); ++substation) {
    names.add_name(plan.grid.substations[substation].name, substation);
  }
  std::vector<std::string> addresses(plan.nodes.size());
  const CsvTable table(read_input_file(path), path.string(), kNodeColumn);
  for (const CsvRow& row : table.get_rows()) {
    std::string& address = addresses[names.resolve_cell(row, kNodeColumn, "a node of the plan")];
    if (!address.empty()) {
      row.throw_error(kNodeColumn, "is a duplicate");
    }
    address = row.get_required_text("address");
    if (address.find(':') == std::string::npos) {
      row.throw_error("address", "is not of the form host:port");
    }
  }
  if (const auto missing = std::ranges::find(addresses, ""); missing != addresses.end()) {
    throw InputError(
        fmt::format("{}: node \"{}\" has no address", path.string(), plan.nodes[missing - addresses.begin()].name));
  }
  return addresses;
}

void write_node_files(const Plan& plan, const std::vector<std::string>& addresses, const fs::path& directory) {
  DeploymentOptions options;
  options.get_listen_address = [&](NodeId node) { return addresses[to_underlying(node)]; };
  options.customize_master = [&](MasterDaemonConfig& config) {
    const fs::path path = get_node_config_path(directory, get_node(plan, config.master.id));
    if (fs::exists(path)) {
      copy_site_settings(path, config);
    }
  };
  options.customize_substation = [&](SubstationDaemonConfig& config) {
    const fs::path path = get_node_config_path(directory, get_node(plan, config.substation.id));
    if (fs::exists(path)) {
      copy_site_settings(path, config);
    } else {
      config.equipment.simulated = {.distributor_address = std::string(kPlaceholderDistributorAddress)};
    }
  };
  write_deployment(plan, make_or_reuse_keys(plan, directory), directory, options);
  remove_former_nodes(plan, directory);
  fmt::output_file((directory / kChecksumFileName).string()).print("{}", compute_checksum(plan));
}

void verify_node_files(const Plan& plan, const fs::path& directory, PlanAssessment& assessment) {
  const fs::path checksum_path = directory / kChecksumFileName;
  if (!fs::exists(checksum_path) || read_input_file(checksum_path) != compute_checksum(plan)) {
    assessment.warnings.push_back(fmt::format(
        "the node files were not written from this plan.json; write them with: wabp plan --verify {0} --output {0}",
        directory.string()));
    return;
  }
  std::vector<KeyRing> key_rings(plan.nodes.size());
  for (const PlanNode& node : plan.nodes) {
    try {
      key_rings[to_underlying(node.id)] = verify_node(plan, node, directory);
    } catch (const InputError& error) {
      assessment.violations.push_back({PlanConstraint::node_files, error.what()});
      continue;
    }
    for (const NodeId peer : get_peers(plan, node.id)) {
      if (!key_rings[to_underlying(peer)].empty() && !have_matching_keys(key_rings, node.id, peer)) {
        assessment.violations.push_back(
            {PlanConstraint::node_files,
             fmt::format("{} and {} have different keys for each other", get_node(plan, peer).name, node.name)});
      }
    }
  }
}

}  // namespace wabp

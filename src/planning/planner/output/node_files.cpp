#include "planning/planner/output/node_files.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <boost/crc.hpp>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/planner/assessment/second_network.hpp"
#include "planning/planner/deployed_config.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/output/site_settings.hpp"
#include "planning/planner/output/source_flags.hpp"
#include "planning/planner/partition/parallel_shards.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/adapters/equipment.hpp"
#include "platform/config/config_file.hpp"
#include "platform/config/config_validation.hpp"
#include "platform/config/toml_writer.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

/// Identifies the plan from which the node files were written.
constexpr std::string_view kChecksumFileName = "nodes.checksum";
constexpr std::string_view kRetiredDirectoryName = "retired";

/// Lets a substation start before its equipment is configured. With no simulator there, it reports bad quality.
constexpr std::string_view kPlaceholderDistributorAddress = "127.0.0.1:9999";

std::string compute_checksum(const std::string& text) {
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return fmt::format("crc32 {:08x}\n", checksum.checksum());
}

/// Returns whether each of the two nodes accepts the key with which the other one sends.
bool have_matching_keys(const Plan& plan, NodeId first, const KeyRing& first_keys, NodeId second,
                        const KeyRing& second_keys) {
  const PeerKey* first_key = find_peer_key(plan, first_keys, second);
  const PeerKey* second_key = find_peer_key(plan, second_keys, first);
  const auto accepts_key = [](const PeerKey& entry, const Key& key) {
    return entry.key == key || entry.alternate_key == key;
  };
  return first_key != nullptr && second_key != nullptr && accepts_key(*first_key, second_key->key) &&
         accepts_key(*second_key, first_key->key);
}

/// Returns a path in `directory` that begins with `name` and does not exist.
fs::path find_unused_path(const fs::path& directory, const std::string& name) {
  fs::path path = directory / name;
  for (int number = 2; fs::exists(path); ++number) {
    path = directory / fmt::format("{}.{}", name, number);
  }
  return path;
}

/// Returns whether `member` is a late substation of the plan's `area` and has a branch to `substation`. All ids are
/// permanent ones.
bool is_late_neighbor(const Plan& plan, AreaId area, const SubstationConfig& substation, NodeId member) {
  const PermanentIds& ids = plan.permanent_ids;
  return std::ranges::any_of(plan.late_substations[std::ranges::find(ids.areas, area) - ids.areas.begin()],
                             [&](NodeId late) { return ids.get_id(late) == member; }) &&
         std::ranges::any_of(substation.terminals, [&](const TerminalConfig& terminal) {
           return std::ranges::count(terminal.remote_substations, member) > 0;
         });
}

/// Returns the node's keys. Throws InputError if its configuration differs from the plan's.
KeyRing verify_node(const Plan& plan, const PlanNode& node, const fs::path& directory,
                    std::vector<std::string>& warnings, std::vector<bool>& is_on_second_network) {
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
    const auto id = std::ranges::find(plan.permanent_ids.areas, area.id);
    if (id != plan.permanent_ids.areas.end() && plan.areas[id - plan.permanent_ids.areas.begin()].operators.empty()) {
      area.operators.clear();
    }
  };
  if (node.is_master) {
    MasterDaemonConfig config = read_master_config(path);
    is_on_second_network[to_underlying(node.id)] = count_networks(config.runtime) > 1;
    ignore_operators(config.master.area);
    check_equal(config.master, make_master_daemon_config(plan, node.id, {}).master);
    return read_peer_keys(config.runtime);
  }
  SubstationDaemonConfig config = read_substation_config(path);
  is_on_second_network[to_underlying(node.id)] = count_networks(config.runtime) > 1;
  std::ranges::for_each(config.substation.areas, ignore_operators);
  SubstationConfig expected = make_substation_daemon_config(plan, node.id, {}).substation;
  expected.measurement = config.substation.measurement;
  const std::vector<TerminalConfig> exact_terminals = expected.terminals;
  assume_branch_sources(&config.substation, expected);
  if (has_one_core_ct(config.equipment) &&
      !std::ranges::equal(exact_terminals, expected.terminals, {}, &TerminalConfig::has_source,
                          &TerminalConfig::has_source)) {
    warnings.push_back(fmt::format(
        "{0} has a one-core CT and lacks has_source = false on a radial branch, so it may refuse more faults; write "
        "its files with: wabp plan --verify {1} --output {1}",
        node.name, directory.string()));
  }
  const auto ignore_absent_key = [&](auto member) {
    if (std::ranges::none_of(config.substation.terminals,
                             [member](const TerminalConfig& terminal) { return (terminal.*member).has_value(); })) {
      std::ranges::for_each(expected.terminals, [member](TerminalConfig& terminal) { (terminal.*member).reset(); });
    }
  };
  // Files of release 0.2.0 lack the first key, and those up to 0.5.0 the second.
  ignore_absent_key(&TerminalConfig::has_source);
  ignore_absent_key(&TerminalConfig::clock_number);
  // Release 0.5.0 listed a late neighbor in every common area, not only in the one that owns their branch.
  for (AreaConfig& area : config.substation.areas) {
    const auto planned = std::ranges::find(expected.areas, area.id, &AreaConfig::id);
    std::erase_if(area.tie_substations, [&](NodeId member) {
      return planned != expected.areas.end() && std::ranges::count(planned->tie_substations, member) == 0 &&
             is_late_neighbor(plan, area.id, expected, member);
    });
  }
  check_equal(normalize_config(config.substation), expected);
  try {
    validate_equipment(config);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
  return read_peer_keys(config.runtime);
}

}  // namespace

NodeFileUpdate::NodeFileUpdate(const Plan& previous, const Plan& plan, const ExistingNodes& existing,
                               fs::path directory, const AddressOptions& addresses)
    : plan_(plan),
      existing_(existing),
      wiring_matcher_(previous, plan),
      directory_(std::move(directory)),
      addresses_(plan, existing, addresses),
      key_rings_(make_key_rings(plan)),
      needs_new_files_(plan.nodes.size()) {
  reuse_keys();
  options_.default_operator = make_operator_config(make_default_operator_key(directory_, key_rings_));
  options_.get_listen_address = [this](NodeId node) { return addresses_.get_listen_address(node, 0); };
  options_.get_peer_address = [this](NodeId node, NodeId peer) { return addresses_.get_peer_address(node, peer, 0); };
  options_.get_listen_address_b = [this](NodeId node) { return addresses_.get_listen_address(node, 1); };
  options_.get_peer_address_b = [this](NodeId node, NodeId peer) { return addresses_.get_peer_address(node, peer, 1); };
  options_.is_included = [this](NodeId node) { return needs_new_files(get_node(plan_, node)); };
  options_.customize_master = [this](MasterDaemonConfig& config) {
    if (const ExistingNode* node = find_existing(config.master.id)) {
      copy_site_settings(std::get<MasterDaemonConfig>(node->config), config);
    }
    config.admin.listen_address = addresses_.find_admin_address(config.master.id).value_or(config.admin.listen_address);
  };
  options_.customize_substation = [this](SubstationDaemonConfig& config) {
    const ExistingNode* node = find_existing(config.substation.id);
    const auto* old_config = node != nullptr ? &std::get<SubstationDaemonConfig>(node->config) : nullptr;
    if (old_config != nullptr) {
      copy_site_settings(*old_config, wiring_matcher_.match_wiring(old_config->substation, config.substation), config);
    } else {
      config.equipment.simulated = {.distributor_address = std::string(kPlaceholderDistributorAddress)};
    }
    if (const std::optional<std::string> address = addresses_.find_admin_address(config.substation.id)) {
      config.admin = {*address, config.admin.value_or(AdminConfig{}).token_file};
    }
    if (!has_one_core_ct(config.equipment)) {
      assume_branch_sources(old_config != nullptr ? &old_config->substation : nullptr, config.substation);
    }
  };
  process_in_shards(plan.nodes.size(), [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      needs_new_files_[index] = has_changed(plan.nodes[index]) ? 1 : 0;
      if (needs_new_files_[index] != 0) {
        validate_settings(make_config(plan.nodes[index]), "the configuration of " + plan.nodes[index].name);
      }
    }
  });
}

const ExistingNode* NodeFileUpdate::find_existing(NodeId permanent_id) const {
  const auto node = existing_.find(permanent_id);
  return node == existing_.end() ? nullptr : &node->second;
}

void NodeFileUpdate::reuse_keys() {
  const bool is_rotating = std::ranges::any_of(
      existing_, [](const auto& node) { return !node.second.keys.empty() && node.second.keys[0].alternate_key; });
  for (const PlanNode& node : plan_.nodes) {
    const ExistingNode* own = find_existing(plan_.permanent_ids.get_id(node.id));
    for (PeerKey& key : key_rings_[to_underlying(node.id)]) {
      const ExistingNode* peer = find_existing(plan_.permanent_ids.get_id(key.peer));
      if (own != nullptr && peer != nullptr && have_matching_keys(plan_, node.id, own->keys, key.peer, peer->keys)) {
        const PeerKey& kept = *find_peer_key(plan_, own->keys, key.peer);
        key = {key.peer, kept.key, kept.alternate_key};
      } else if (is_rotating) {
        key.alternate_key = key.key;
      }
    }
  }
}

bool NodeFileUpdate::has_changed(const PlanNode& node) const {
  const ExistingNode* existing = find_existing(plan_.permanent_ids.get_id(node.id));
  if (existing != nullptr && std::holds_alternative<MasterDaemonConfig>(existing->config) != node.is_master) {
    throw InputError(fmt::format("the configuration of {} has the id of {}", existing->name, node.name));
  }
  if (existing == nullptr || existing->keys != apply_permanent_ids(plan_, key_rings_[to_underlying(node.id)])) {
    return true;
  }
  DaemonConfig config = existing->config;
  if (auto* substation = std::get_if<SubstationDaemonConfig>(&config)) {
    substation->substation = normalize_config(std::move(substation->substation));
  }
  return format_config(config) != format_config(make_config(node));
}

void NodeFileUpdate::write_node_files(const PlanNode& node, const fs::path& config_path,
                                      const fs::path& key_path) const {
  write_key_file(key_path, apply_permanent_ids(plan_, key_rings_[to_underlying(node.id)]));
  std::visit([&](const auto& config) { write_config_file(config_path, config); }, make_config(node));
}

void NodeFileUpdate::write_files(DirectoryTransaction& transaction) const {
  const auto for_each_changed_node = [&](const auto& visit) {
    process_in_shards(plan_.nodes.size(), [&](std::size_t begin, std::size_t end) {
      for (const PlanNode& node : std::span(plan_.nodes).subspan(begin, end - begin)) {
        if (needs_new_files(node)) {
          visit(node, find_existing(plan_.permanent_ids.get_id(node.id)));
        }
      }
    });
  };
  const auto stage_node_files = [&](const PlanNode& node, const fs::path& node_directory) {
    fs::create_directories(node_directory / kDataDirectoryName);
    write_node_files(node, transaction.stage_path(node_directory / kConfigFileName),
                     transaction.stage_path(node_directory / kKeyFileName));
  };
  if (!fs::exists(directory_ / kOperatorKeyFileName)) {
    write_operator_key(transaction.stage_path(directory_ / kOperatorKeyFileName),
                       make_default_operator_key(directory_, key_rings_));
  }
  write_file_atomically(transaction.stage_path(directory_ / kChecksumFileName), compute_checksum(format_plan(plan_)));
  for_each_changed_node([&](const PlanNode& node, const ExistingNode* existing) {
    if (existing != nullptr) {
      stage_node_files(node, get_node_directory(directory_, {.name = existing->name}));
    }
  });
  const std::set<fs::path> vacated_directories = move_node_directories(transaction);
  fs::create_directories(get_node_directory(directory_, {}));
  for_each_changed_node([&](const PlanNode& node, const ExistingNode* existing) {
    const fs::path node_directory = get_node_directory(directory_, node);
    if (existing == nullptr && fs::exists(node_directory) && !vacated_directories.contains(node_directory)) {
      stage_node_files(node, node_directory);
    } else if (existing == nullptr) {
      const fs::path staged_directory = transaction.stage_path(node_directory);
      fs::create_directories(staged_directory / kDataDirectoryName);
      write_node_files(node, staged_directory / kConfigFileName, staged_directory / kKeyFileName);
    }
  });
  sync_parent_directory(get_node_directory(directory_, plan_.nodes.front()));
}

std::set<fs::path> NodeFileUpdate::move_node_directories(DirectoryTransaction& transaction) const {
  std::map<NodeId, const PlanNode*> nodes;
  for (const PlanNode& node : plan_.nodes) {
    nodes[plan_.permanent_ids.get_id(node.id)] = &node;
  }
  DirectoryTransaction::RenameStep retirements;
  std::set<fs::path> vacated_directories;
  const auto retire_directory = [&](const std::string& name) {
    const fs::path source = *vacated_directories.insert(get_node_directory(directory_, {.name = name})).first;
    retirements[source] = find_unused_path(directory_ / kRetiredDirectoryName, name);
  };
  std::map<std::string, const PlanNode*> renamed_nodes;
  for (const auto& [id, existing] : existing_) {
    if (const auto node = nodes.find(id); node == nodes.end()) {
      transaction.remove_file(get_node_key_path(directory_, {.name = existing.name}));
      retire_directory(existing.name);
    } else if (node->second->name != existing.name) {
      renamed_nodes[existing.name] = node->second;
      if (fs::exists(get_node_directory(directory_, *node->second))) {
        retire_directory(node->second->name);
      }
    }
  }
  // A renamed node passes through a temporary name, because another one may have had its new name.
  DirectoryTransaction::RenameStep arrivals;
  for (const auto& [old_name, node] : renamed_nodes) {
    const fs::path source = *vacated_directories.insert(get_node_directory(directory_, {.name = old_name})).first;
    retirements[source] = find_unused_path(source.parent_path(), "." + old_name + ".renamed");
    arrivals[retirements[source]] = get_node_directory(directory_, *node);
  }
  transaction.add_step(std::move(retirements));
  transaction.add_step(std::move(arrivals));
  return vacated_directories;
}

void NodeFileUpdate::assess_addresses(PlanAssessment& assessment) const {
  std::vector<bool> is_on_second_network;
  for (const PlanNode& node : plan_.nodes) {
    is_on_second_network.push_back(!addresses_.get_listen_address(node.id, 1).empty());
    const std::optional<std::string> address = addresses_.find_admin_address(plan_.permanent_ids.get_id(node.id));
    const auto has_token = [](const auto& config) {
      return std::optional<AdminConfig>(config.admin).value_or(AdminConfig{}).token_file.has_value();
    };
    if (address && !address->starts_with("127.") && !std::visit(has_token, make_config(node))) {
      assessment.warnings.push_back(fmt::format(
          "{} needs admin.token_file in its config.toml to start with the admin_address {}", node.name, *address));
    }
  }
  assess_second_network(plan_, is_on_second_network, assessment);
}

bool are_node_files_from_plan(const Plan& plan, const fs::path& directory) {
  const fs::path checksum_path = directory / kChecksumFileName;
  const std::string checksum = fs::exists(checksum_path) ? read_input_file(checksum_path) : "";
  return checksum == compute_checksum(format_plan(plan)) ||
         checksum == compute_checksum(format_plan_as_written(plan, read_input_file(directory / "plan.json")));
}

void verify_node_files(const Plan& plan, const fs::path& directory, PlanAssessment& assessment) {
  if (!are_node_files_from_plan(plan, directory)) {
    assessment.warnings.push_back(fmt::format(
        "the node files were not written from this plan.json; write them with: wabp plan --verify {0} --output {0}",
        directory.string()));
    return;
  }
  std::vector<KeyRing> key_rings(plan.nodes.size());
  std::vector<bool> is_on_second_network(plan.nodes.size());
  for (const PlanNode& node : plan.nodes) {
    try {
      key_rings[to_underlying(node.id)] = verify_node(plan, node, directory, assessment.warnings, is_on_second_network);
    } catch (const InputError& error) {
      assessment.violations.push_back({PlanConstraint::node_files, error.what()});
      continue;
    }
    for (const NodeId peer : get_peers(plan, node.id)) {
      if (!key_rings[to_underlying(peer)].empty() &&
          !have_matching_keys(plan, node.id, key_rings[to_underlying(node.id)], peer, key_rings[to_underlying(peer)])) {
        assessment.violations.push_back(
            {PlanConstraint::node_files,
             fmt::format("{} and {} have different keys for each other", get_node(plan, peer).name, node.name)});
      }
    }
  }
  assess_second_network(plan, is_on_second_network, assessment);
}

}  // namespace wabp

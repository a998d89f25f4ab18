#pragma once

#include <set>

#include "planning/planner/assessment/assessment.hpp"
#include "planning/planner/deployment.hpp"
#include "planning/planner/output/node_addresses.hpp"
#include "planning/planner/output/wiring_matcher.hpp"
#include "platform/files/directory_transaction.hpp"

namespace wabp {

/// Brings the node files in a plan's directory up to date. It keeps the keys, addresses and site settings that are
/// there, and leaves a node's files untouched unless their content must change.
class NodeFileUpdate {
 public:
  /// Writes nothing. `previous` is the plan that `plan` revises, or else `plan`. The first three arguments must outlive
  /// the object. Throws InputError.
  NodeFileUpdate(const Plan& previous, const Plan& plan, const ExistingNodes& existing, std::filesystem::path directory,
                 const AddressOptions& addresses);
  NodeFileUpdate(const NodeFileUpdate&) = delete;
  NodeFileUpdate& operator=(const NodeFileUpdate&) = delete;

  bool needs_new_files(const PlanNode& node) const { return needs_new_files_[to_underlying(node.id)] != 0; }
  DaemonConfig make_config(const PlanNode& node) const { return make_daemon_config(plan_, node, options_); }

  const WiringMatcher& get_wiring_matcher() const { return wiring_matcher_; }

  /// Adds the findings that depend on the addresses.
  void assess_addresses(PlanAssessment& assessment) const;

  /// Stages the files. `transaction` also renames the directories of renamed nodes, and moves those of removed nodes,
  /// without their keys, to retired/.
  void write_files(DirectoryTransaction& transaction) const;

 private:
  const ExistingNode* find_existing(NodeId permanent_id) const;
  void reuse_keys();
  bool has_changed(const PlanNode& node) const;
  void write_node_files(const PlanNode& node, const std::filesystem::path& config_path,
                        const std::filesystem::path& key_path) const;
  /// Returns the directories in nodes/ that `transaction` vacates.
  std::set<std::filesystem::path> move_node_directories(DirectoryTransaction& transaction) const;

  const Plan& plan_;
  const ExistingNodes& existing_;
  WiringMatcher wiring_matcher_;
  std::filesystem::path directory_;
  NodeAddresses addresses_;
  /// The peers are indices into Plan::nodes.
  std::vector<KeyRing> key_rings_;
  DeploymentOptions options_;
  std::vector<std::uint8_t> needs_new_files_;
};

/// Returns false if `plan`, which was read from `directory`, has been edited since the node files were written.
bool are_node_files_from_plan(const Plan& plan, const std::filesystem::path& directory);

/// Adds a violation for each node whose files in `directory` are unreadable or differ from `plan`, or one warning if
/// the plan was edited after they were written.
void verify_node_files(const Plan& plan, const std::filesystem::path& directory, PlanAssessment& assessment);

}  // namespace wabp

#include "testbed/simulation/rollout.hpp"

#include <map>

#include "planning/planner/node_config.hpp"
#include "planning/planner/revision/rollout_order.hpp"

namespace wabp {
namespace {

/// Between a switching operation and a rollout.
constexpr Duration kSettlingTime = 500ms;
/// After each step: for a master to become fit, and for a witness to grant again.
constexpr Duration kMasterInterval = 700ms;
constexpr Duration kSubstationInterval = 100ms;

}  // namespace

Rollout::Rollout(Scenario& scenario, const Plan& plan)
    : plan_(plan),
      change_(scenario.grid_change.value()),
      event_index_(scenario.events.size()),
      key_rings_(make_key_rings(plan, scenario.seed)) {
  const GridChangePlans plans = plan_grid_change(change_, plan, scenario.seed);
  removed_terminals_ = plans.terminals;
  add_outages(plans, scenario.events);
  const Duration middle = change_.at + change_.duration / 2;
  add_steps(plan, plans.reduced, change_.at + kSettlingTime, middle - kSettlingTime);
  add_steps(plans.reduced, plans.restored, middle, change_.at + change_.duration - kSettlingTime);
}

void Rollout::add_steps(const Plan& from, const Plan& to, Duration not_before, Duration deadline) {
  std::map<NodeId, const PlanNode*> old_nodes;
  for (const PlanNode& node : from.nodes) {
    old_nodes[from.permanent_ids.get_id(node.id)] = &node;
  }
  std::multimap<RolloutStage, Step> steps;
  for (const PlanNode& node : to.nodes) {
    const NodeId id = to.permanent_ids.get_id(node.id);
    NodeFiles files = make_node_files(to, node, key_rings_.at(to_underlying(id)));
    std::optional<DaemonConfig> old_config;
    if (const auto old_node = old_nodes.extract(id)) {
      old_config = make_node_files(from, *old_node.mapped(), {}).config;
    }
    if (!old_config || format_config(*old_config) != format_config(files.config)) {
      const RolloutStage stage = get_rollout_stage(old_config ? &*old_config : nullptr, files.config);
      steps.emplace(stage, Step{id, std::move(files), not_before, deadline});
    }
  }
  for (const auto& [id, node] : old_nodes) {
    steps_.push_back({id, std::nullopt, not_before, deadline});
  }
  for (auto& [stage, step] : steps) {
    steps_.push_back(std::move(step));
  }
}

void Rollout::add_outages(const GridChangePlans& plans, std::vector<ScenarioEvent>& events) const {
  for (const TerminalId terminal : plans.terminals) {
    events.push_back({.location = "grid_change",
                      .at = change_.at,
                      .area = change_.area,
                      .action = OpenEndAction{get_terminal(plan_, terminal).config.name, change_.duration}});
  }
  for (const AreaConfig& area : plan_.areas) {
    std::set<NodeId> far_ends(area.tie_substations.begin(), area.tie_substations.end());
    for (const NodeId remaining : get_area(plans.reduced, area.id).tie_substations) {
      far_ends.erase(plans.reduced.permanent_ids.get_id(remaining));
    }
    for (const NodeId far_end : far_ends) {
      events.push_back(
          {.location = "grid_change",
           .at = change_.at,
           .area = area.id,
           .action = NodeAction{.kind = InjectedAction::cut,
                                .target = {.kind = NodeSelector::Kind::node, .name = get_node(plan_, far_end).name},
                                .peer = {.kind = NodeSelector::Kind::masters},
                                .duration = change_.duration - kSettlingTime}});
    }
  }
}

std::vector<RemovedTerminal> Rollout::list_removed_terminals() const {
  const Timestamp removed_at = time_zero_.value() + change_.at;
  std::vector<RemovedTerminal> terminals;
  std::ranges::transform(removed_terminals_, std::back_inserter(terminals), [&](TerminalId terminal) {
    return RemovedTerminal{terminal, removed_at, removed_at + change_.duration};
  });
  return terminals;
}

void Rollout::advance_to(Timestamp now, Controls& controls) {
  for (; time_zero_ && !steps_.empty() && now >= *time_zero_ + steps_.front().not_before; steps_.pop_front()) {
    const Step& step = steps_.front();
    const bool is_overdue = now >= *time_zero_ + step.deadline;
    if ((now < next_step_at_ && !is_overdue) || !execute_step(step, now, is_overdue, controls)) {
      return;
    }
    next_step_at_ = now + (get_node(plan_, step.node).is_master ? kMasterInterval : kSubstationInterval);
  }
}

bool Rollout::execute_step(const Step& step, Timestamp now, bool is_overdue, Controls& controls) {
  SimulatedNode& node = controls.get_simulated_node(step.node);
  if (!step.files) {
    removed_nodes_.insert(step.node);
    controls.stop_process(step.node);
    record_event(InjectedAction::kill, step.node, now);
    return true;
  }
  node.install_files(*step.files);
  const bool is_added = removed_nodes_.erase(step.node) > 0;
  if (!node.is_running() && !is_added) {
    return true;
  }
  if (!is_added && !get_node(plan_, step.node).is_master && !is_overdue) {
    return controls.replace_process(step.node);
  }
  controls.stop_process(step.node);
  controls.restart_process(step.node);
  record_event(InjectedAction::restart, step.node, now);
  return true;
}

void Rollout::record_event(InjectedAction action, NodeId node, Timestamp now) {
  events_.push_back({.event_index = event_index_,
                     .action = action,
                     .area = get_node(plan_, node).area,
                     .targets = {node},
                     .at = now});
}

}  // namespace wabp

#pragma once

#include <deque>
#include <set>

#include "testbed/simulation/grid_change.hpp"
#include "testbed/simulation/simulated_node.hpp"

namespace wabp {

/// Follows docs/changes.md through a scenario's [grid_change]: it takes the element out of service, rolls out
/// its removal and then its addition, and returns it to service.
class Rollout {
 public:
  /// How the rollout reaches the nodes.
  class Controls {
   public:
    virtual ~Controls() = default;
    virtual SimulatedNode& get_simulated_node(NodeId node) = 0;
    virtual void stop_process(NodeId node) = 0;
    virtual void restart_process(NodeId node) = 0;
    /// Returns false if the substation's process cannot be replaced now.
    virtual bool replace_process(NodeId node) = 0;
  };

  /// `scenario` must have a grid change, and gets the events of the element's outage. `plan` must outlive the rollout.
  Rollout(Scenario& scenario, const Plan& plan);

  bool has_step(NodeId node) const { return std::ranges::count(steps_, node, &Step::node) > 0; }
  void start_scenario(Timestamp time_zero) { time_zero_ = time_zero; }
  void advance_to(Timestamp now, Controls& controls);
  /// Returns the stops and restarts. A replacement is no failure, so it is not among them.
  const std::vector<InjectedEvent>& get_injected_events() const { return events_; }
  /// Requires start_scenario().
  std::vector<RemovedTerminal> list_removed_terminals() const;

 private:
  struct Step {
    NodeId node{};
    /// Absent for a node that is removed.
    std::optional<NodeFiles> files;
    /// In scenario time. A node that cannot be replaced by `deadline` is restarted.
    Duration not_before{};
    Duration deadline{};
  };

  /// Opens the element's breakers, and cuts an area's masters from each substation that only the element tied to it.
  void add_outages(const GridChangePlans& plans, std::vector<ScenarioEvent>& events) const;
  void add_steps(const Plan& from, const Plan& to, Duration not_before, Duration deadline);
  /// Returns false if the step must be tried again.
  bool execute_step(const Step& step, Timestamp now, bool is_overdue, Controls& controls);
  void record_event(InjectedAction action, NodeId node, Timestamp now);

  const Plan& plan_;
  GridChangeSpecification change_;
  std::size_t event_index_;
  std::vector<KeyRing> key_rings_;
  std::vector<TerminalId> removed_terminals_;
  std::deque<Step> steps_;
  std::optional<Timestamp> time_zero_;
  Timestamp next_step_at_;
  std::set<NodeId> removed_nodes_;
  std::vector<InjectedEvent> events_;
};

}  // namespace wabp

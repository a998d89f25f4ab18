#pragma once

#include <stdexcept>

#include "common/core/random.hpp"
#include "testbed/scenario/node_controller.hpp"

namespace wabp {

/// An event cannot be performed in the present state, which makes the run invalid.
class PlacementError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One occurrence of a node action, with its selectors resolved.
struct ResolvedAction {
  std::size_t event_index = 0;
  const NodeAction* action = nullptr;
  AreaId area{};
  /// Its scenario time.
  Duration at{};
  std::vector<NodeId> targets;
  std::vector<NodeId> peers;
};

bool is_network_action(InjectedAction action);

/// Turns selectors into nodes. Every function throws PlacementError if there is no such node.
class TargetResolver {
 public:
  TargetResolver(const Plan& plan, Testbed& testbed, const NodeController& nodes, Random& random)
      : plan_(plan), testbed_(testbed), nodes_(nodes), random_(random) {}

  /// Returns the nodes in ascending order; none for NodeSelector::Kind::all. `at` is the event's scenario time.
  std::vector<NodeId> resolve_selector(const NodeSelector& selector, InjectedAction action, AreaId area, Duration at);

  NodeId get_holder(AreaId area);
  TerminalId get_fault_terminal(const std::string& fault_name, Duration at);

 private:
  std::vector<NodeId> select_substations(const NodeSelector& selector, InjectedAction action, const AreaConfig& area);
  std::vector<NodeId> select_from_group(std::vector<NodeId> group, InjectedAction action, std::size_t count);
  NodeId get_last_killed(AreaId area) const;

  const Plan& plan_;
  Testbed& testbed_;
  const NodeController& nodes_;
  Random& random_;
};

}  // namespace wabp

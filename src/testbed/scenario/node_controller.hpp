#pragma once

#include <functional>

#include "testbed/scenario/testbed.hpp"

namespace wabp {

/// Tracks the injected state of each node, so that overlapping events reach the testbed as consistent transitions.
class NodeController {
 public:
  /// Ends an action at the given time.
  using EndFunction = std::function<void(Timestamp)>;

  struct KilledNode {
    NodeId node{};
    /// The area of the event that killed it.
    AreaId event_area{};
  };

  NodeController(std::size_t node_count, Testbed& testbed) : testbed_(testbed), nodes_(node_count) {}

  /// `action` must not be a network action. Returns no function for an action that cannot end.
  EndFunction start_action(const NodeAction& action, AreaId event_area, NodeId node, Timestamp now);

  bool is_down(NodeId node) const { return get_state(node).is_down; }
  Duration get_clock_offset(NodeId node, Timestamp now) const { return get_state(node).clock_error.get_offset(now); }
  /// Returns the nodes that are down, in the order in which they were killed.
  const std::vector<KilledNode>& get_killed_nodes() const { return killed_nodes_; }

 private:
  struct NodeState {
    bool is_down = false;
    std::size_t kill_count = 0;
    /// Numbers of active events.
    int pause_count = 0;
    int watchdog_pause_count = 0;
    int disk_stall_count = 0;
    int disk_full_count = 0;
    std::int64_t flood_rate = 0;
    ClockError clock_error;
  };
  using FlagSetter = void (Testbed::*)(NodeId, bool);

  NodeState& get_state(NodeId node) { return nodes_[to_underlying(node)]; }
  const NodeState& get_state(NodeId node) const { return nodes_[to_underlying(node)]; }

  void kill_node(NodeId node, AreaId event_area, FailureScope scope);
  void restart_node(NodeId node, AreaId event_area, const NodeAction& action);
  EndFunction start_pause(NodeId node, FailureScope scope);
  EndFunction raise_flag(NodeId node, int NodeState::*counter, FlagSetter setter);
  void add_clock_error(NodeId node, Duration step, double drift_ppm, Timestamp now);
  void add_flood_rate(NodeId node, double datagrams_per_second);

  Testbed& testbed_;
  std::vector<NodeState> nodes_;
  std::vector<KilledNode> killed_nodes_;
};

}  // namespace wabp

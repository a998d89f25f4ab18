#include "testbed/scenario/node_controller.hpp"

#include <cmath>

namespace wabp {

NodeController::EndFunction NodeController::start_action(const NodeAction& action, AreaId event_area, NodeId node,
                                                         Timestamp now) {
  switch (action.kind) {
    case InjectedAction::kill:
      kill_node(node, event_area, action.scope);
      return nullptr;
    case InjectedAction::restart:
      restart_node(node, event_area, action);
      return nullptr;
    case InjectedAction::pause:
      return start_pause(node, action.scope);
    case InjectedAction::disk_stall:
      return raise_flag(node, &NodeState::disk_stall_count, &Testbed::set_disk_stalled);
    case InjectedAction::disk_full:
      return raise_flag(node, &NodeState::disk_full_count, &Testbed::set_disk_full);
    case InjectedAction::clock_step:
    case InjectedAction::clock_drift:
      add_clock_error(node, action.clock_offset, action.drift_ppm, now);
      return
          [this, node, &action](Timestamp end) { add_clock_error(node, -action.clock_offset, -action.drift_ppm, end); };
    case InjectedAction::flood:
      add_flood_rate(node, action.datagrams_per_second);
      return [this, node, &action](Timestamp) { add_flood_rate(node, -action.datagrams_per_second); };
    default:
      return nullptr;
  }
}

void NodeController::kill_node(NodeId node, AreaId event_area, FailureScope scope) {
  NodeState& state = get_state(node);
  state.is_down = true;
  state.pause_count = state.watchdog_pause_count = 0;
  ++state.kill_count;
  killed_nodes_.push_back({node, event_area});
  testbed_.kill_node(node, scope);
}

void NodeController::restart_node(NodeId node, AreaId event_area, const NodeAction& action) {
  if (!is_down(node)) {
    kill_node(node, event_area, action.disk == DiskMode::power_loss ? FailureScope::host : action.scope);
  }
  get_state(node).is_down = false;
  std::erase_if(killed_nodes_, [&](const KilledNode& killed) { return killed.node == node; });
  testbed_.restart_node(node, action.disk);
}

NodeController::EndFunction NodeController::start_pause(NodeId node, FailureScope scope) {
  const EndFunction resume_node = raise_flag(node, &NodeState::pause_count, &Testbed::set_paused);
  const EndFunction resume_watchdog =
      scope == FailureScope::host ? raise_flag(node, &NodeState::watchdog_pause_count, &Testbed::set_watchdog_paused)
                                  : [](Timestamp) {};
  return [this, node, kill_count = get_state(node).kill_count, resume_node, resume_watchdog](Timestamp end) {
    if (get_state(node).kill_count == kill_count) {
      resume_watchdog(end);
      resume_node(end);
    }
  };
}

NodeController::EndFunction NodeController::raise_flag(NodeId node, int NodeState::*counter, FlagSetter setter) {
  if (++(get_state(node).*counter) == 1) {
    (testbed_.*setter)(node, true);
  }
  return [this, node, counter, setter](Timestamp) {
    if (--(get_state(node).*counter) == 0) {
      (testbed_.*setter)(node, false);
    }
  };
}

void NodeController::add_clock_error(NodeId node, Duration step, double drift_ppm, Timestamp now) {
  ClockError& error = get_state(node).clock_error;
  error = {.offset = error.get_offset(now) + step,
           .since = now,
           .drift_ppm = error.drift_ppm + drift_ppm,
           .step_sum = error.step_sum + step};
  testbed_.set_clock_error(node, error);
}

void NodeController::add_flood_rate(NodeId node, double datagrams_per_second) {
  std::int64_t& flood_rate = get_state(node).flood_rate;
  flood_rate += std::llround(datagrams_per_second);
  testbed_.set_flood_rate(node, static_cast<double>(flood_rate));
}

}  // namespace wabp

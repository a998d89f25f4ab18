#include "testbed/simulation/recovery.hpp"

#include <fmt/core.h>

#include "node/master/master.hpp"
#include "node/substation/substation.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/adapters/simulated/instrument.hpp"

namespace wabp {
namespace {

/// A held alarm's cause has ended once it has not recurred for this time.
constexpr Duration kRejectionPause = 500ms;
/// An idle substation sends 6 ticks in a RecoveryCheck::kSampleInterval, and a streaming one 100.
constexpr std::uint64_t kMaxIdleFrameCount = 12;

bool is_lasting_equipment_failure(const ScenarioEvent& event) {
  const auto* action = std::get_if<GridAction>(&event.action);
  const auto* failure = std::get_if<InstrumentFailureAction>(action);
  const auto* loss = std::get_if<DcLossAction>(action);
  return (failure != nullptr && !failure->duration) || (loss != nullptr && !loss->duration);
}

bool is_ct_failure(const ScenarioEvent& event) {
  const auto* failure = std::get_if<InstrumentFailureAction>(std::get_if<GridAction>(&event.action));
  return failure != nullptr &&
         (failure->kind == InstrumentFailureKind::ct_open || failure->kind == InstrumentFailureKind::ct_reversed);
}

bool has_order(const Scenario& scenario, OrderAction action, OrderAction reversal) {
  return std::ranges::any_of(scenario.events, [&](const ScenarioEvent& event) {
    const auto* order = std::get_if<OrderEvent>(&event.action);
    return order != nullptr && (order->action == action || (order->action == reversal && order->duration));
  });
}

std::uint64_t count_rejected_datagrams(const TrafficCounters& traffic) {
  std::uint64_t count = 0;
  for_each_enumerator<DropCause>([&](DropCause cause) {
    count += cause == DropCause::replayed || cause == DropCause::second_copy ? 0 : traffic.drops[to_underlying(cause)];
  });
  return count;
}

}  // namespace

RecoveryCheck::RecoveryCheck(const Scenario& scenario, const Plan& plan,
                             std::span<const std::unique_ptr<SimulatedNode>> nodes, const GridSimulator& grid,
                             NetworkModel& network, Timestamp now)
    : scenario_(scenario),
      plan_(plan),
      grid_(grid),
      nodes_(nodes),
      has_failed_equipment_(std::ranges::any_of(scenario.events, is_lasting_equipment_failure)),
      had_failed_ct_(std::ranges::any_of(scenario.events, is_ct_failure)),
      samples_(nodes.size()) {
  for (const AreaConfig& area : plan.areas) {
    for (const NodeId master : area.masters) {
      std::vector<NodeId> peers = get_served_substations(area);
      peers.push_back(get_peer_master(area, master));
      for (const NodeId peer : peers) {
        if (network.count_networks(master, peer) > 1 &&
            network.get_max_delay(master, peer, 1, now) + kSendTime > area.timing.command_deadline) {
          // Both masters show a substation's alarm.
          for (const NodeId node : {area.masters[0], area.masters[1], peer}) {
            samples_[to_underlying(node)].has_slow_second_path = true;
          }
        }
      }
    }
  }
}

std::vector<std::string> RecoveryCheck::find_defects(Duration elapsed) {
  std::vector<std::string> defects;
  for (const PlanNode& node : plan_.nodes) {
    const Node* process = nodes_[to_underlying(node.id)]->find_process();
    if (const auto* master = dynamic_cast<const Master*>(process)) {
      MasterStatus status;
      master->fill_status(status);
      add_alarm_defects(node, status.alarms, count_rejected_datagrams(status.traffic), elapsed, defects);
      const std::uint64_t previous_count =
          std::exchange(samples_[to_underlying(node.id)].frame_count, status.frame_count);
      if (status.frame_count - previous_count > kMaxIdleFrameCount * status.substations.size() &&
          !has_failed_equipment_) {
        defects.push_back(fmt::format("{} receives streamed frames", node.name));
      }
      add_zone_defects(node, status, defects);
    } else if (const auto* substation = dynamic_cast<const Substation*>(process)) {
      SubstationStatus status;
      substation->fill_status(status);
      add_alarm_defects(node, status.alarms, count_rejected_datagrams(status.traffic), elapsed, defects);
      if (!substation->is_replaceable()) {
        defects.push_back(fmt::format("{} cannot be replaced", node.name));
      }
    } else {
      defects.push_back(fmt::format("{} is down", node.name));
    }
  }
  return defects;
}

void RecoveryCheck::add_alarm_defects(const PlanNode& node, AlarmSet alarms, std::uint64_t rejection_count,
                                      Duration elapsed, std::vector<std::string>& defects) {
  NodeSample& sample = samples_[to_underlying(node.id)];
  if (std::exchange(sample.rejection_count, rejection_count) != rejection_count) {
    sample.last_rejection_at = elapsed;
  }
  const auto is_explained = [&](Alarm alarm) {
    switch (alarm) {
      case Alarm::operator_block:
        return has_order(scenario_, OrderAction::block, OrderAction::unblock);
      case Alarm::shadow_mode:
        return has_order(scenario_, OrderAction::shadow_on, OrderAction::shadow_off);
      case Alarm::bad_measurement:
        return has_failed_equipment_ || had_failed_ct_;
      case Alarm::standing_differential:
        return has_failed_equipment_;
      case Alarm::network_b_failed:
        return sample.has_slow_second_path;
      case Alarm::datagrams_rejected:
      case Alarm::duplicate_node:
        return elapsed >= sample.last_rejection_at + kRejectionPause &&
               sample.last_rejection_at + kAlarmHoldTime <= kMaxRecoveryTime &&
               elapsed <= sample.last_rejection_at + kAlarmHoldTime;
      default:
        return false;
    }
  };
  for_each_enumerator<Alarm>([&](Alarm alarm) {
    if (alarms.contains(alarm) && !is_explained(alarm)) {
      defects.push_back(fmt::format("{} has the alarm {}", node.name, get_name(alarm)));
    }
  });
}

bool RecoveryCheck::has_closed_one_core_coupler(NodeId substation, const std::string& zone_name) const {
  const SubstationConfig config = make_substation_config(plan_, substation);
  const auto zone = std::ranges::find(config.zones, zone_name, &ZoneConfig::name);
  if (zone == config.zones.end() || zone->kind != ZoneKind::bus) {
    return false;
  }
  const auto find_main_busbar = [&](const TerminalConfig& terminal) {
    return std::ranges::find(config.buses, terminal.bus, &BusConfig::id)->main_busbar;
  };
  const TerminalConfig& bay = *std::ranges::find(config.terminals, zone->terminals.at(0).terminal, &TerminalConfig::id);
  const BusId main_busbar = find_main_busbar(bay).value_or(bay.bus);
  // The terminals of the other busbars are the couplers.
  return std::ranges::any_of(config.terminals, [&](const TerminalConfig& terminal) {
    return find_main_busbar(terminal) == main_busbar && grid_.is_breaker_closed(terminal.get_breaker()) &&
           !has_second_core(terminal.get_breaker(), scenario_.one_core_percent, scenario_.seed);
  });
}

void RecoveryCheck::add_zone_defects(const PlanNode& node, const MasterStatus& status,
                                     std::vector<std::string>& defects) const {
  if (has_failed_equipment_) {
    return;
  }
  for (std::size_t index = 0; index < status.zones.size(); ++index) {
    if (status.zones[index]) {
      defects.push_back(
          fmt::format("{} reads {} for its zone {}", node.name, get_name(status.zones[index]->reason), index));
    }
  }
  const MasterConfig& config = std::get<MasterDaemonConfig>(nodes_[to_underlying(node.id)]->get_files().config).master;
  for (std::size_t index = 0; index < status.breaker_verdicts.size(); ++index) {
    for (const auto& [substation, verdict] : status.breaker_verdicts[index]) {
      if (verdict.verdict == Verdict::position_unproven &&
          has_closed_one_core_coupler(substation, config.zones.at(index).name)) {
        continue;
      }
      // The rule never trips a zone with a feeder that has no CT, or some buses with a CT of one core.
      if (!verdict.is_healthy() && verdict.verdict != Verdict::rule_not_satisfied) {
        defects.push_back(fmt::format("{} answers the dry run of {} for its zone {} with {}",
                                      get_node(plan_, substation).name, node.name, index, get_name(verdict.verdict)));
      }
    }
  }
}

}  // namespace wabp

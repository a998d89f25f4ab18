#include "testbed/replay/command_replay.hpp"

#include "protection/fault_rule.hpp"
#include "protection/persistence.hpp"

namespace wabp {

bool ReplayedCommand::is_withheld_at_closed_end() const {
  for (std::size_t index = 0; index < zone->terminals.size(); ++index) {
    if (!signal_ticks.contains(zone->terminals[index].substation) &&
        evidence.records[index].record.direction != Direction::open) {
      return true;
    }
  }
  return false;
}

void CommandReplay::add_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence) {
  const Timestamp deadline = std::min(evidence.tick + round_trip_ / 2 + timing_.command_deadline,
                                      get_window_close_time(window, zone.settings, timing_) - 1ns);
  commands_.push_back({.zone = &zone, .window = window, .evidence = evidence, .deadline = to_tick(deadline)});
}

void CommandReplay::process_commands(Tick tick, const DecisionEngine& engine) {
  for (ReplayedCommand& command : commands_) {
    if (tick > command.deadline || command.is_complete()) {
      continue;
    }
    if (Evidence evidence; !command.follow_up &&
                           engine.find_newer_evidence(*command.zone, command.window, command.evidence.tick, evidence) &&
                           is_differential_persistent(evidence)) {
      command.follow_up = evidence;
    }
    for (const NodeId substation : get_substations(command.zone->breakers)) {
      const auto permits_trip = [&](const Evidence& evidence) {
        return tick >= evidence.tick + round_trip_ && interlocks_.at(substation).permits_trip(command.window, evidence);
      };
      if (permits_trip(command.evidence) || (command.follow_up && permits_trip(*command.follow_up))) {
        command.signal_ticks.emplace(substation, tick);
      }
    }
  }
}

}  // namespace wabp

#include "testbed/replay/command_replay.hpp"

#include "protection/rule/fault_rule.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// That of 1,000 km of fiber.
constexpr std::chrono::milliseconds kMaxFarEndDelay = 5ms;

}  // namespace

bool ReplayedCommand::is_withheld_at_closed_end() const {
  for (std::size_t index = 0; index < zone->terminals.size(); ++index) {
    if (!signal_ticks.contains(zone->terminals[index].substation) &&
        evidence.records[index].record.direction != Direction::open) {
      return true;
    }
  }
  return false;
}

class CommandReplay::DatagramSender final : public MessageSender {
 public:
  DatagramSender(NodeId source, std::deque<Datagram>& datagrams) : source_(source), datagrams_(datagrams) {}

  Timestamp send_message(NodeId destination, const Message& message, Timestamp now) override {
    datagrams_.push_back({source_, destination, std::get<FarEndRecord>(message), now});
    return now;
  }

 private:
  NodeId source_;
  std::deque<Datagram>& datagrams_;
};

void CommandReplay::add_tick(NodeId substation, const Measurement& measurement, std::span<const TerminalRecord> records,
                             const StationMonitor& monitor) {
  Station& station = stations_.at(substation);
  station.interlock.add_tick(monitor.get_completed(measurement), records, monitor);
  station.history.store_records(measurement.tick, records);
  DatagramSender sender(substation, datagrams_);
  station.urgencies.add_tick(monitor.get_completed(measurement), records);
  station.far_ends.send_due_records(measurement.tick, station.urgencies, station.history, sender, measurement.tick);
}

void CommandReplay::add_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence) {
  const Timestamp deadline = std::min(evidence.tick + round_trip_ / 2 + timing_.command_deadline,
                                      get_window_close_time(window, zone.settings, timing_) - 1ns);
  commands_.push_back({.zone = &zone, .window = window, .evidence = evidence, .deadline = to_tick(deadline)});
}

void CommandReplay::process_commands(Tick tick, const DecisionEngine& engine) {
  const std::chrono::milliseconds far_end_delay = std::min(round_trip_ / 2, kMaxFarEndDelay);
  for (; !datagrams_.empty() && datagrams_.front().sent_at + far_end_delay <= tick; datagrams_.pop_front()) {
    const auto& [source, destination, message, sent_at] = datagrams_.front();
    // A replay may omit substations.
    if (const auto station = stations_.find(destination); station != stations_.end()) {
      station->second.far_ends.on_message(source, message, station->second.history);
    }
  }
  for (ReplayedCommand& command : commands_) {
    if (tick > command.deadline || command.is_complete()) {
      continue;
    }
    if (Evidence evidence; !command.follow_up &&
                           engine.find_newer_evidence(*command.zone, command.window, command.evidence.tick, evidence) &&
                           is_differential_persistent(command.zone->settings, evidence)) {
      command.follow_up = evidence;
    }
    for (const NodeId substation : get_substations(command.zone->breakers)) {
      Station& station = stations_.at(substation);
      if (tick >= command.evidence.tick + round_trip_) {
        station.far_ends.on_command(command.window.zone, command.deadline);
      }
      const auto permits_trip = [&](const Evidence& evidence) {
        return tick >= evidence.tick + round_trip_ &&
               station.interlock.permits_trip(command.window, command.zone->settings, evidence, station.history,
                                              station.far_ends);
      };
      if (permits_trip(command.evidence) || (command.follow_up && permits_trip(*command.follow_up))) {
        command.signal_ticks.emplace(substation, tick);
      }
    }
  }
}

}  // namespace wabp

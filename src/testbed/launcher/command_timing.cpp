#include "testbed/launcher/command_timing.hpp"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "platform/files/file_writer.hpp"
#include "testbed/emulator/emulator_shard.hpp"
#include "testbed/output/output_directory.hpp"

namespace wabp {
namespace {

constexpr int kCommandTimingVersion = 1;

nlohmann::ordered_json make_command_json(const RunDescription& run, const CommandTraffic& command,
                                         const CommandDelivery& delivery, Timestamp executed_at,
                                         Duration interlock_wait) {
  const ZoneConfig& zone = run.topology.zones.at(to_underlying(command.window.zone));
  const Timestamp evidence_at =
      command.deadline - run.topology.areas.at(to_underlying(zone.area)).timing.command_deadline;
  // The receiver can run before the send call returns. Any stall inside that call counts against the emulator.
  const Timestamp delivered_at = std::max(delivery.due_at, std::min(delivery.sent_at, executed_at));
  return {{"element", zone.name},
          {"substation", run.topology.node_names.at(to_underlying(command.substation))},
          {"staged", command.is_staged},
          {"executed_at_ms", to_milliseconds(executed_at - run.started_at)},
          {"lost_count", command.initial_drop_count},
          {"master_ms", to_milliseconds(command.first_sent_at - evidence_at)},
          {"network_ms", to_milliseconds(delivery.due_at - command.first_sent_at)},
          {"emulator_ms", to_milliseconds(delivered_at - delivery.due_at)},
          {"substation_ms", to_milliseconds(executed_at - delivered_at)},
          {"interlock_wait_ms", to_milliseconds(interlock_wait)}};
}

std::map<std::pair<Window, NodeId>, Duration> read_interlock_waits(const RunRecord& record) {
  std::map<std::pair<Window, NodeId>, Duration> waits;
  for (const NodeLog& log : record.final_logs) {
    log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* command = std::get_if<CommandEntry>(&entry); command && command->verdict == Verdict::executed) {
        waits[{command->decision.window, command->substation}] = command->interlock_wait.value;
      }
    });
  }
  return waits;
}

}  // namespace

void write_command_timing(const RunSetup& setup, const RunRecord& record, std::span<const CommandDelivery> deliveries) {
  // Both addresses of a node map to one key.
  std::map<std::pair<SocketAddress, std::optional<Timestamp>>, CommandDelivery> deliveries_by_due_time;
  for (const CommandDelivery& delivery : deliveries) {
    deliveries_by_due_time[{to_network_address(delivery.destination, 1), delivery.due_at}] = delivery;
  }
  std::map<std::tuple<Window, NodeId, Epoch>, const CommandTraffic*> first_commands;
  for (const CommandTraffic& command : record.traffic.commands) {
    const CommandTraffic*& first = first_commands[{command.window, command.substation, command.epoch}];
    if (first == nullptr || command.first_delivered_at.value_or(kNever) < first->first_delivered_at.value_or(kNever)) {
      first = &command;
    }
  }
  auto interlock_waits = read_interlock_waits(record);
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  for (const auto& [window, result, sent_at] : record.traffic.acknowledgements) {
    const CommandTraffic* command = first_commands[{window, result.substation, result.epoch}];
    if (result.verdict != Verdict::executed || command == nullptr) {
      continue;
    }
    const auto delivery = deliveries_by_due_time.find(
        {to_network_address(setup.placement.get_location(result.substation).address, 1), command->first_delivered_at});
    if (delivery != deliveries_by_due_time.end()) {
      rows.push_back(make_command_json(record.description.value(), *command, delivery->second, result.time,
                                       interlock_waits[{window, result.substation}]));
    }
  }
  write_file_atomically(
      setup.output_directory / kCommandTimingFileName,
      nlohmann::ordered_json{{"version", kCommandTimingVersion}, {"commands", std::move(rows)}}.dump() + '\n');
}

}  // namespace wabp

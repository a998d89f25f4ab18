#include "node/substation/far_end_exchange.hpp"

#include <utility>

#include "protection/rule/fault_rule.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// Without a command, the records of 2 to 11 ticks after an onset are sent: early enough for a reply to arrive with the
/// first persistent one, and long enough for a zero crossing.
constexpr std::uint32_t kUnsolicitedOnsetAges = (1U << 12U) - (1U << 2U);
/// From a far end's record with a new differential to the last record that is sent in reply.
constexpr Duration kReplyTime = 10ms;
/// After a command, the records of this many earlier ticks are sent too. Each covers kLatestTickCount ticks.
constexpr int kBacklogCount = 3;
/// With such a change of the voltage, the fault is so near that the terminal sends whatever its direction is.
constexpr double kMinVoltageOnsetPu = 0.2;

std::size_t get_slot(Tick tick, std::size_t slot_count) {
  return static_cast<std::size_t>(tick.time_since_epoch().count()) % slot_count;
}

}  // namespace

FarEndExchange::FarEndExchange(const SubstationConfig& config) {
  for (const ZoneConfig& zone : config.zones) {
    if (!is_branch_zone(zone)) {
      continue;
    }
    SubstationSet destinations;
    std::ranges::copy_if(as_span(get_substations(zone.breakers)), std::back_inserter(destinations),
                         [&](NodeId substation) { return substation != config.id; });
    for (const ZoneTerminal& member : zone.terminals) {
      const auto terminal = std::ranges::find(config.terminals, member.terminal, &TerminalConfig::id);
      if (terminal == config.terminals.end()) {
        far_ends_.push_back({zone.id, member});
      } else if (!destinations.empty()) {
        const auto bus = std::ranges::find(config.buses, terminal->bus, &BusConfig::id);
        local_ends_.push_back({zone.id, static_cast<std::size_t>(terminal - config.terminals.begin()),
                               static_cast<std::size_t>(bus - config.buses.begin()), destinations});
      }
    }
  }
}

void FarEndExchange::send_due_records(const Measurement& measurement, const RecordHistory& history,
                                      MessageSender& sender, Timestamp now) {
  const Tick tick = last_tick_ = measurement.tick;
  const std::span<const TerminalRecord> records = history.find_records(tick);
  for (LocalEnd& end : local_ends_) {
    const TerminalRecord& record = records[end.terminal_index];
    const bool has_current_onset = end.current_onsets.detect_onset(
        tick, get_max_value(measurement.terminals[end.terminal_index].increment), kMinActiveCurrentPu);
    const bool has_voltage_onset = end.voltage_onsets.detect_onset(
        tick, get_max_value(measurement.get_terminal_bus(end.terminal_index, end.bus_index).increment),
        kMinVoltageOnsetPu);
    end.current_onset_ages = end.current_onset_ages << 1U | (has_current_onset ? 1U : 0U);
    end.voltage_onset_ages = end.voltage_onset_ages << 1U | (has_voltage_onset ? 1U : 0U);
    const std::uint32_t onset_ages =
        end.voltage_onset_ages | (is_towards_element(record.direction) ? end.current_onset_ages : 0);
    if ((onset_ages & kUnsolicitedOnsetAges) == 0 && tick > end.command_deadline) {
      continue;
    }
    for (int index = std::exchange(end.is_backlog_due, false) ? kBacklogCount : 0; index >= 0; --index) {
      const Tick record_tick = tick - index * kLatestTickCount * 1ms;
      const std::span<const TerminalRecord> stored = history.find_records(record_tick);
      for (const NodeId destination : stored.empty() ? SubstationSet{} : end.destinations) {
        sender.send_message(destination, FarEndRecord{record_tick, stored[end.terminal_index]}, now);
      }
    }
  }
}

void FarEndExchange::on_command(ZoneId zone, Timestamp deadline) {
  for (LocalEnd& end : local_ends_) {
    if (end.zone == zone && deadline > end.command_deadline) {
      end.is_backlog_due |= end.command_deadline < last_tick_;
      end.command_deadline = deadline;
    }
  }
}

void FarEndExchange::request_records(ZoneId zone, MessageSender& sender, Timestamp now) const {
  const auto end = std::ranges::find(local_ends_, zone, &LocalEnd::zone);
  for (const NodeId destination : end != local_ends_.end() ? end->destinations : SubstationSet{}) {
    sender.send_message(destination, FarEndRequest{zone}, now);
  }
}

bool FarEndExchange::on_request(NodeId sender, const FarEndRequest& request) {
  // Outlasts the interval of the requests, and one that is lost.
  constexpr Duration kRequestedDuration = 9ms;
  const auto end = std::ranges::find(local_ends_, request.zone, &LocalEnd::zone);
  if (end == local_ends_.end() || std::ranges::count(as_span(end->destinations), sender) == 0) {
    return false;
  }
  on_command(request.zone, last_tick_ + kRequestedDuration);
  return true;
}

bool FarEndExchange::is_command_open(Tick tick) const {
  return std::ranges::any_of(local_ends_, [tick](const LocalEnd& end) { return tick <= end.command_deadline; });
}

bool FarEndExchange::on_message(NodeId sender, const FarEndRecord& message, const RecordHistory& history) {
  const auto end = std::ranges::find_if(far_ends_, [&](const FarEnd& candidate) {
    return candidate.member.terminal == message.record.terminal && candidate.member.substation == sender;
  });
  if (end == far_ends_.end()) {
    return false;
  }
  end->messages[get_slot(message.tick, end->messages.size())] = message;
  ++received_count_;
  // A substation that has not computed that tick yet has had no change that would wake it.
  const std::span<const TerminalRecord> local_records = history.find_records(message.tick);
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records{&message.record};
  for (const LocalEnd& local_end : local_records.empty() ? std::span<LocalEnd>{} : local_ends_) {
    if (local_end.zone == end->zone) {
      records.push_back(&local_records[local_end.terminal_index]);
    }
  }
  if (has_new_differential(as_span(records))) {
    on_command(end->zone, message.tick + kReplyTime);
  }
  return true;
}

void FarEndExchange::discard_records() {
  for (FarEnd& end : far_ends_) {
    end.messages.fill({});
  }
  for (LocalEnd& end : local_ends_) {
    end.command_deadline = {};
  }
}

const TerminalRecord* FarEndExchange::find_record(TerminalId terminal, Tick tick) const {
  for (const FarEnd& end : far_ends_) {
    const FarEndRecord& message = end.messages[get_slot(tick, end.messages.size())];
    if (end.member.terminal == terminal && message.tick == tick) {
      return &message.record;
    }
  }
  return nullptr;
}

}  // namespace wabp

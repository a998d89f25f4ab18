#include "node/substation/far_end_exchange.hpp"

#include <set>
#include <utility>

#include "protection/rule/fault_rule.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

/// From a far end's record with a new differential to the last record that is sent in reply.
constexpr Duration kReplyTime = 10ms;
/// The records in the first block after a pause, and in the following ones. The interlock compares two that are
/// kLatestTickCount ticks apart.
constexpr int kFirstBlockTickCount = 10;
constexpr int kLaterBlockTickCount = kLatestTickCount + 1;
/// Between blocks while no differential is known. A fault near a large substation makes all of its neighbors send to
/// it.
constexpr Duration kUnsolicitedInterval = 3ms;
/// Between the blocks that keep their priority on a congested link, and between the relayed ones once a fault's urgent
/// ticks are over. Together they still hold every tick.
constexpr std::chrono::milliseconds kRelayInterval{kLaterBlockTickCount - 1};
/// A stored record that is further ahead of a received one precedes a backward step of the far end's clock.
constexpr Duration kMaxRecordReordering = 3ms * kMaxBlockTickCount;
constexpr int kOperatePercent = 100;

std::size_t get_slot(Tick tick) {
  return static_cast<std::size_t>(tick.time_since_epoch().count()) % kMaxBlockTickCount;
}

/// Returns the substations of the area of `zone` that are near this one or well connected, but have no end of `zone`.
std::vector<NodeId> list_relays(const SubstationConfig& config, const ZoneConfig& zone) {
  const auto area = std::ranges::find(config.areas, zone.area, &AreaConfig::id);
  if (area == config.areas.end()) {
    return {};
  }
  std::set<NodeId> relays(area->witnesses.begin(), area->witnesses.end());
  for (const TerminalConfig& terminal : config.terminals) {
    relays.insert(terminal.remote_substations.begin(), terminal.remote_substations.end());
  }
  std::erase_if(relays, [&](NodeId relay) {
    return !is_served(*area, relay) || std::ranges::count(zone.breakers, relay, &ZoneTerminal::substation) > 0;
  });
  return {relays.begin(), relays.end()};
}

/// Returns a block of at most `tick_count` records that ends with the stored one of `tick`.
RecordBlock encode_latest_records(const RecordHistory& history, std::size_t terminal_index, Tick tick, int tick_count) {
  StaticVector<const TerminalRecord*, kMaxBlockTickCount> records;
  for (; std::ssize(records) < tick_count && !history.find_records(tick).empty(); tick -= 1ms) {
    records.insert(records.begin(), &history.find_records(tick)[terminal_index]);
  }
  for (std::size_t count = records.size();; count = (count + 1) / 2) {
    if (const std::optional<RecordBlock> block = encode_block(as_span(records).last(count))) {
      return *block;
    }
  }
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
        const Duration trip_delay =
            std::max(zone.settings.trip_delay, zone.alternate_settings.value_or(zone.settings).trip_delay);
        local_ends_.push_back({zone.id, zone.settings, static_cast<std::size_t>(terminal - config.terminals.begin()),
                               destinations, list_relays(config, zone), trip_delay + TimingSettings{}.window_length});
      }
    }
  }
}

void FarEndExchange::send_due_records(Tick tick, const UrgencyDetector& urgencies, const RecordHistory& history,
                                      MessageSender& sender, Timestamp now) {
  last_tick_ = tick;
  for (LocalEnd& end : local_ends_) {
    const Duration pause = std::chrono::abs(tick - end.last_sent_tick);
    const bool is_urgent = urgencies.get_urgency(end.terminal_index) >= Urgency::urgent;
    if (end.is_requested(tick) || (is_urgent && pause >= kUnsolicitedInterval)) {
      send_block(end, tick, is_urgent, history, sender, now);
    }
  }
}

void FarEndExchange::send_block(LocalEnd& end, Tick tick, bool is_urgent, const RecordHistory& history,
                                MessageSender& sender, Timestamp now) {
  const Duration pause = std::chrono::abs(tick - end.last_sent_tick);
  end.last_sent_tick = tick;
  // The far end may have lost every optional block.
  const bool is_first = pause > kUnsolicitedInterval ||
                        (end.is_requested(tick) && std::chrono::abs(tick - end.last_required_tick) > kRelayInterval);
  const int tick_count = is_first ? kFirstBlockTickCount : kLaterBlockTickCount;
  const Message message = FarEndRecord{tick, encode_latest_records(history, end.terminal_index, tick, tick_count)};
  // The direct path may be losing datagrams, or may have fallen with the faulted line.
  const bool is_relayed = end.is_requested(tick) && !end.relays.empty() &&
                          (is_urgent || std::chrono::abs(tick - end.last_relayed_tick) >= kRelayInterval);
  end.last_relayed_tick = is_relayed ? tick : end.last_relayed_tick;
  const bool is_required = end.is_requested(tick) && std::chrono::abs(tick - end.last_required_tick) >= kRelayInterval;
  end.last_required_tick = is_required ? tick : end.last_required_tick;
  for (const NodeId destination : end.destinations) {
    if (is_required) {
      sender.send_message(destination, message, now);
    } else {
      // Unsolicited records from all neighbors can fill the link of a large substation.
      sender.send_optional_message(destination, message,
                                   end.is_requested(tick) ? TrafficClass::critical : TrafficClass::routine, now);
    }
    if (is_relayed) {
      sender.relay_last_datagram(end.relays[end.relayed_count++ % end.relays.size()], now);
    }
  }
}

void FarEndExchange::extend_sending(ZoneId zone, Timestamp deadline) {
  for (LocalEnd& end : local_ends_) {
    if (end.zone == zone) {
      end.command_deadline = std::max(end.command_deadline, deadline);
    }
  }
}

void FarEndExchange::on_command(ZoneId zone, Timestamp deadline) {
  extend_sending(zone, deadline);
  for (LocalEnd& end : local_ends_) {
    if (end.zone == zone) {
      // The fault is decided, although its differential lasts until the breakers open.
      end.last_fault_tick = std::max(end.last_fault_tick, last_tick_);
      end.fault_deadline = {};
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
  extend_sending(request.zone, last_tick_ + kRequestedDuration);
  return true;
}

bool FarEndExchange::is_requested(Tick tick) const {
  return std::ranges::any_of(local_ends_, [tick](const LocalEnd& end) { return end.is_requested(tick); });
}

bool FarEndExchange::is_requested(std::size_t terminal_index, Tick tick) const {
  return std::ranges::any_of(
      local_ends_, [&](const LocalEnd& end) { return end.terminal_index == terminal_index && end.is_requested(tick); });
}

bool FarEndExchange::store_records(FarEnd& end, const FarEndRecord& message) {
  const RecordBlock& block = message.block;
  if (block.tick_offset != 0 || block.tick_count > kMaxBlockTickCount) {
    return false;
  }
  StaticVector<TerminalRecord*, kMaxBlockTickCount> records;
  for (Tick tick = block.get_first_tick(message.tick); tick <= message.tick; tick += 1ms) {
    // A copy from a slow relay must not displace newer records.
    if (const Duration lead = end.ticks[get_slot(tick)] - tick; lead > 0ms && lead <= kMaxRecordReordering) {
      return true;
    }
    records.push_back(&end.records[get_slot(tick)]);
  }
  const bool is_valid = decode_block(block, as_span(records));
  for (Tick tick = block.get_first_tick(message.tick); tick <= message.tick; tick += 1ms) {
    end.ticks[get_slot(tick)] = is_valid ? tick : Tick{};
  }
  return is_valid;
}

bool FarEndExchange::on_message(NodeId sender, const FarEndRecord& message, const RecordHistory& history) {
  const auto end = std::ranges::find_if(far_ends_, [&](const FarEnd& candidate) {
    return candidate.member.terminal == message.block.terminal && candidate.member.substation == sender;
  });
  if (end == far_ends_.end() || !store_records(*end, message)) {
    return false;
  }
  ++received_count_;
  if (const TerminalRecord* record = find_record(message.block.terminal, message.tick)) {
    evaluate_records(end->zone, message.tick, *record, history);
  }
  return true;
}

void FarEndExchange::evaluate_records(ZoneId zone, Tick tick, const TerminalRecord& far_record,
                                      const RecordHistory& history) {
  // A substation that has not computed that tick yet has had no change that would wake it.
  const std::span<const TerminalRecord> local_records = history.find_records(tick);
  if (local_records.empty()) {
    return;
  }
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records{&far_record};
  for (const LocalEnd& end : local_ends_) {
    if (end.zone == zone) {
      records.push_back(&local_records[end.terminal_index]);
    }
  }
  for (const FarEnd& end : far_ends_) {
    if (end.zone == zone && end.member.terminal != far_record.terminal) {
      records.push_back(find_record(end.member.terminal, tick));
    }
  }
  const std::size_t terminal_count = records.size();
  records.erase(std::remove(records.begin(), records.end(), nullptr), records.end());
  const bool is_new = has_new_differential(as_span(records));
  for (LocalEnd& end : local_ends_) {
    if (end.zone != zone) {
      continue;
    }
    // A sinusoidal differential appears to be new after each zero crossing.
    const bool is_known = tick <= end.last_fault_tick + kCheckpointInterval;
    if (is_new && (!is_known || tick <= end.fault_deadline)) {
      end.command_deadline = std::max<Timestamp>(end.command_deadline, tick + kReplyTime);
    }
    if (records.size() < terminal_count || tick <= end.evaluated_tick) {
      continue;
    }
    end.evaluated_tick = tick;
    if (exceeds_pickup(end.settings, as_span(records), kOperatePercent) &&
        make_differential(end.settings, as_span(records)).exceeds_characteristic(kOperatePercent)) {
      // A standing differential ends the exchange once, and is then no longer seen.
      if (!is_known) {
        end.fault_deadline = tick + end.max_fault_duration;
      }
      end.last_fault_tick = std::max(end.last_fault_tick, tick);
    }
  }
}

void FarEndExchange::discard_records() {
  for (FarEnd& end : far_ends_) {
    end.ticks.fill({});
  }
  for (LocalEnd& end : local_ends_) {
    end.command_deadline = end.fault_deadline = {};
    end.evaluated_tick = end.last_fault_tick = {};
  }
}

const TerminalRecord* FarEndExchange::find_record(TerminalId terminal, Tick tick) const {
  for (const FarEnd& end : far_ends_) {
    if (end.member.terminal == terminal && end.ticks[get_slot(tick)] == tick) {
      return &end.records[get_slot(tick)];
    }
  }
  return nullptr;
}

}  // namespace wabp

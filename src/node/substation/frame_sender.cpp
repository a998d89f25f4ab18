#include "node/substation/frame_sender.hpp"

#include <map>

#include "common/core/idle_ticks.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// See journal/record-blocks.md.
constexpr int kCriticalCopyCount = 2;
/// 0.2 Mbit/s, after a burst of this many bytes.
constexpr Duration kRepeatTimePerByte = 40us;
constexpr int kMaxRepeatBurstSize = 8000;
/// Paced records are sent at multiples of this many ticks, so those of a line's ends wait for the same tick.
constexpr std::int64_t kPacingTickCount = 2;
/// The same while both masters are overloaded, which then applies to urgent records too, unless one is critical.
constexpr std::int64_t kOverloadPacingTickCount = 4;
/// More urgent terminals, as those of a faulted bus, have priority only for their newest record.
constexpr std::size_t kMaxCompleteUrgentTerminalCount = 12;
/// On a congested link, a share of the terminals gets its sparse frame at this interval, so that no urgent frame waits
/// for all of them. The least share fills a datagram.
constexpr std::int64_t kSparseIntervalTickCount = 3;
constexpr std::size_t kSparseShareCount = 4;
constexpr std::size_t kMinSparseShareSize = 14;

/// Returns whether `records` trip `zone` under either of its settings.
bool is_tripping(const ZoneConfig& zone, Tick tick, ZoneRecords records) {
  const auto trips_with = [&](const ZoneSettings& settings) {
    return evaluate_zone(zone.id, zone.kind, settings, tick, records).is_trip;
  };
  return std::ranges::any_of(records, &TerminalRecord::is_picked_up) &&
         (trips_with(zone.settings) || (zone.alternate_settings && trips_with(*zone.alternate_settings)));
}

}  // namespace

FrameSender::FrameSender(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones)
    : station_(station),
      area_(area),
      idle_delay_(to_underlying(station.config.id) % (kTicksPerSecond / kIdleFramesPerSecond)) {
  std::map<std::size_t, Terminal> terminals;
  for (const LocalZone& zone : zones) {
    const bool is_local = std::ranges::count(zone.terminal_indices, std::optional<std::size_t>{}) == 0;
    if (is_local && !zone.terminal_indices.empty()) {
      local_zones_.push_back(&zone);
    }
    for (const std::optional<std::size_t>& index : zone.terminal_indices) {
      if (index) {
        terminals.emplace(*index, Terminal{&station.config.terminals[*index], *index});
      }
    }
  }
  for (auto& [index, terminal] : terminals) {
    // Only a branch can have more terminals than that, and some in another substation.
    const auto is_in_large_zone = [id = terminal.config->id](const LocalZone& zone) {
      return is_branch_zone(*zone.config) && zone.config->terminals.size() > kMaxRemoteTerminals &&
             std::ranges::count(zone.config->terminals, id, &ZoneTerminal::terminal) > 0;
    };
    terminal.max_block_size = std::ranges::any_of(zones, is_in_large_zone) ? kMaxLargeZoneBlockSize : kMaxBlockSize;
    terminals_.push_back(terminal);
  }
}

Tick FrameSender::get_next_send_tick(Tick tick) const {
  const bool has_queued_records = first_queued_tick_ != Tick::max();
  return has_queued_records || is_streaming(tick + 1ms) ? tick + 1ms
                                                        : get_next_idle_tick(tick - idle_delay_) + idle_delay_;
}

void FrameSender::on_tick(Tick tick, Epoch epoch, Timestamp now) {
  frame_.epoch = epoch;
  if (!is_streaming(tick) || tick != last_tick_ + 1ms || tick - 1ms * int{kMaxFrameTickCount} >= first_queued_tick_) {
    due_priority_ = Priority::periodic;
    send_due_frames(now);
  }
  // Only the idle ticks complete a zone's records while another of its substations is idle.
  const Tick idle_tick =
      get_next_idle_tick(std::max(tick - 1ms - idle_delay_, last_tick_ < tick ? last_tick_ : Tick{}));
  if (is_streaming(tick)) {
    if (!was_streaming_) {
      send_passive_end_history(std::min(idle_tick, tick) - 1ms, now);
    }
    queue_records(std::min(idle_tick, tick), tick);
    raise_priorities(tick);
    // A fixed phase for each substation keeps an area's periodic frames from arriving together after an onset.
    const std::int64_t period_ms = std::clamp<std::int64_t>(area_.timing.max_frame_hold / 1ms, 1, kMaxBlockTickCount);
    const std::int64_t tick_number = tick.time_since_epoch().count();
    if ((tick_number + to_underlying(station_.config.id)) % period_ms == 0) {
      due_priority_ = Priority::periodic;
    } else if (tick_number % (is_area_overloaded() ? kOverloadPacingTickCount : kPacingTickCount) == 0) {
      due_priority_ = std::min(due_priority_, Priority::paced);
    }
  } else if (idle_tick + idle_delay_ == tick && !station_.history.find_records(idle_tick).empty()) {
    queue_records(idle_tick, idle_tick);
    send_records(Priority::periodic, now);
  }
  was_streaming_ = is_streaming(tick);
  replace_endangered_frames(tick, now);
}

void FrameSender::send_passive_end_history(Tick last_tick, Timestamp now) {
  destinations_ = ~sparse_masters_;
  frame_.tick = last_tick;
  for (const Terminal& terminal : terminals_) {
    if (destinations_.any() && !station_.monitor.is_picked_up() &&
        (is_open_end(terminal.config->id) || station_.far_ends.is_requested(terminal.index, last_tick + 1ms))) {
      add_stored_records(terminal, last_tick - 1ms * int{kMaxFrameTickCount - 1}, Priority::paced, now);
    }
  }
  if (!frame_.blocks.empty()) {
    send_frame(Priority::paced, now);
  }
}

void FrameSender::replace_endangered_frames(Tick tick, Timestamp now) {
  if (station_.uplink.is_congested(now) && is_streaming(tick)) {
    endangered_until_ = tick;
  }
  delivered_until_ = std::clamp(delivered_until_, tick - RecordRequest::kMaxAge, tick);
  const Tick idle_tick = get_next_idle_tick(delivered_until_);
  if (idle_tick > std::min(endangered_until_, tick)) {
    if (station_.uplink.is_drained(now)) {
      delivered_until_ = std::max(delivered_until_, std::min(first_queued_tick_ - 1ms, last_tick_));
    }
    next_sparse_index_ = 0;
    return;
  }
  if (tick.time_since_epoch().count() % kSparseIntervalTickCount != 0) {
    return;
  }
  const std::size_t share_size = std::max(kMinSparseShareSize, terminals_.size() / kSparseShareCount);
  const std::span share = std::span(terminals_).subspan(next_sparse_index_);
  destinations_ = kBothMasters;
  frame_.tick = idle_tick;
  for (const Terminal& terminal : share.first(std::min(share_size, share.size()))) {
    add_stored_records(terminal, idle_tick, Priority::urgent_sparse, now);
  }
  if (!frame_.blocks.empty()) {
    send_frame(Priority::urgent_sparse, now);
  }
  next_sparse_index_ = share.size() > share_size ? next_sparse_index_ + share_size : 0;
  delivered_until_ = next_sparse_index_ == 0 ? idle_tick : delivered_until_;
}

void FrameSender::queue_records(Tick first_tick, Tick last_tick) {
  last_tick_ = last_tick;
  first_queued_tick_ = std::min(first_queued_tick_, first_tick);
  for (Terminal& terminal : terminals_) {
    terminal.first_queued_tick = std::min(terminal.first_queued_tick, first_tick);
  }
}

void FrameSender::discard_frames() {
  first_queued_tick_ = Tick::max();
  endangered_until_ = {};
  for (Terminal& terminal : terminals_) {
    terminal.first_queued_tick = terminal.first_surplus_tick = Tick::max();
    terminal.priority = Priority::periodic;
    terminal.last_repeated_ticks = {};
  }
}

bool FrameSender::is_open_end(TerminalId terminal) const {
  return std::ranges::any_of(open_ends_,
                             [&](const OpenEndList& ends) { return std::ranges::count(as_span(ends), terminal) > 0; });
}

void FrameSender::raise_priorities(Tick tick) {
  const bool is_pacing_tick = tick.time_since_epoch().count() % kPacingTickCount == 0;
  const std::span<const TerminalRecord> records = station_.history.find_records(tick);
  for (Terminal& terminal : terminals_) {
    if (terminal.config->remote_substations.empty()) {
      continue;
    }
    const Urgency urgency = station_.urgency_detector.get_urgency(terminal.index);
    is_critical_ |= urgency == Urgency::critical;
    // The master needs a commanded branch's frames to prove the persistence to an end that the far ends do not reach.
    if (urgency >= Urgency::urgent || is_open_end(terminal.config->id) ||
        (is_pacing_tick && station_.far_ends.is_requested(terminal.index, tick))) {
      terminal.priority = Priority::immediate;
    } else if (urgency != Urgency::none) {
      terminal.priority = std::max(terminal.priority, Priority::paced);
    }
  }
  for (const LocalZone* zone : local_zones_) {
    raise_zone_priority(*zone, tick, records);
  }
  // A master counts a tick as measured unless its first frame says otherwise.
  for (Terminal& terminal : terminals_) {
    if (records[terminal.index].is_unmeasured()) {
      terminal.priority = std::ranges::max_element(terminals_, {}, &Terminal::priority)->priority;
    }
  }
}

void FrameSender::raise_zone_priority(const LocalZone& zone, Tick tick, std::span<const TerminalRecord> records) {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> zone_records;
  for (const std::optional<std::size_t>& index : zone.terminal_indices) {
    zone_records.push_back(&records[*index]);
  }
  if (is_tripping(*zone.config, tick, as_span(zone_records))) {
    for (Terminal& terminal : terminals_) {
      if (std::ranges::count(zone.terminal_indices, std::optional(terminal.index)) > 0) {
        terminal.priority = Priority::immediate;
      }
    }
  }
}

void FrameSender::send_due_frames(Timestamp now) {
  const Priority due_priority = std::exchange(due_priority_, Priority::immediate);
  if (first_queued_tick_ == Tick::max() ||
      (is_area_overloaded() && !is_critical_ && due_priority == Priority::immediate)) {
    return;
  }
  send_urgent_records(now);
  is_critical_ = false;
  if (due_priority == Priority::immediate) {
    return;
  }
  // A periodic frame would give the paced records its own lower class.
  const bool has_paced_records = std::ranges::count(terminals_, Priority::paced, &Terminal::priority) > 0;
  if (has_paced_records) {
    send_records(Priority::paced, now);
  }
  if (due_priority == Priority::periodic) {
    send_records(Priority::periodic, now);
  }
}

void FrameSender::send_urgent_records(Timestamp now) {
  const auto is_due = [](const Terminal& terminal) {
    return terminal.priority == Priority::immediate || terminal.first_surplus_tick != Tick::max();
  };
  const std::size_t due_count = std::ranges::count_if(terminals_, is_due);
  if (due_count == 0) {
    return;
  }
  const bool has_room = station_.uplink.has_room(now);
  const bool is_complete = due_count <= kMaxCompleteUrgentTerminalCount;
  destinations_ = kBothMasters;
  frame_.tick = last_tick_;
  const auto send_terminals = [&](Priority priority, const auto& take_first_tick) {
    for (Terminal& terminal : terminals_) {
      if (is_due(terminal)) {
        add_stored_records(terminal, take_first_tick(terminal), priority, now);
        terminal.priority = Priority::periodic;
      }
    }
    if (!frame_.blocks.empty()) {
      send_frame(priority, now);
    }
  };
  if (!has_room || !is_complete) {
    send_terminals(Priority::surplus, [](Terminal& terminal) {
      terminal.first_surplus_tick = std::min(terminal.first_surplus_tick, terminal.first_queued_tick);
      return std::exchange(terminal.first_queued_tick, Tick::max());
    });
  }
  if (has_room) {
    const Tick oldest_surplus_tick = last_tick_ - (is_complete ? 1ms * int{kMaxBlockTickCount - 1} : 0ms);
    send_terminals(Priority::immediate, [&](Terminal& terminal) {
      return std::min(std::exchange(terminal.first_queued_tick, Tick::max()),
                      std::max(std::exchange(terminal.first_surplus_tick, Tick::max()), oldest_surplus_tick));
    });
  }
}

template <class Predicate>
void FrameSender::send_sparse_frames(Tick first_tick, Tick last_tick, Predicate is_due, Priority priority,
                                     Timestamp now) {
  for (Tick tick = get_next_idle_tick(first_tick - 1ms); tick <= last_tick; tick = get_next_idle_tick(tick)) {
    frame_.tick = tick;
    for (Terminal& terminal : terminals_) {
      if (is_due(terminal, tick)) {
        add_stored_records(terminal, tick, priority, now);
      }
    }
    if (!frame_.blocks.empty()) {
      send_frame(priority, now);
    }
  }
}

void FrameSender::send_records(Priority priority, Timestamp now) {
  destinations_ = kBothMasters;
  if (priority == Priority::periodic && is_streaming(last_tick_) && !terminals_.empty()) {
    destinations_ = sparse_masters_;
    const auto is_queued = [this](const Terminal& terminal, Tick tick) {
      return destinations_.any() && tick >= terminal.first_queued_tick && tick > endangered_until_;
    };
    send_sparse_frames(first_queued_tick_, last_tick_, is_queued, Priority::sparse, now);
    destinations_ = ~sparse_masters_;
  }
  frame_.tick = last_tick_;
  for (Terminal& terminal : terminals_) {
    if (terminal.priority < priority) {
      continue;
    }
    terminal.priority = Priority::periodic;
    if (const Tick first_tick = std::exchange(terminal.first_queued_tick, Tick::max()); destinations_.any()) {
      add_stored_records(terminal, first_tick, priority, now);
    }
  }
  // A substation that has only breakers in the area sends empty frames, which keep its links supervised.
  if (!frame_.blocks.empty() || (terminals_.empty() && priority == Priority::periodic)) {
    send_frame(priority, now);
  }
  first_queued_tick_ = priority == Priority::periodic ? Tick::max() : first_queued_tick_;
}

void FrameSender::repeat_records(std::size_t master_index, const RecordRequest& request, Timestamp now) {
  destinations_ = MasterSet().set(master_index);
  const Tick oldest_tick = std::max(request.first_tick, last_tick_ - RecordRequest::kMaxAge);
  const Tick last_tick = std::min(request.last_tick, last_tick_);
  const auto is_requested = [&](const Terminal& terminal) {
    return std::ranges::count(as_span(request.terminals), terminal.config->id) > 0;
  };
  const auto claim_repetition = [&](Terminal& terminal, Tick tick) {
    Tick& last_repeated_tick = terminal.last_repeated_ticks[master_index];
    return is_requested(terminal) && std::exchange(last_repeated_tick, std::max(last_repeated_tick, tick)) < tick;
  };
  send_sparse_frames(oldest_tick, last_tick, claim_repetition, Priority::repeated_sparse, now);
  if (sparse_masters_[master_index]) {
    return;
  }
  // The upper limit follows a backward clock step.
  repeat_time_ = std::clamp(repeat_time_, now, now + 2 * kMaxRepeatBurstSize * kRepeatTimePerByte);
  for (Tick first_tick = oldest_tick; first_tick <= last_tick; first_tick = frame_.tick + 1ms) {
    frame_.tick = std::min(last_tick, first_tick + 1ms * int{kMaxFrameTickCount - 1});
    for (const Terminal& terminal : terminals_) {
      if (repeat_time_ < now + kMaxRepeatBurstSize * kRepeatTimePerByte && is_requested(terminal)) {
        add_stored_records(terminal, first_tick, Priority::repeated, now);
      }
    }
    if (!frame_.blocks.empty()) {
      send_frame(Priority::repeated, now);
    }
  }
}

void FrameSender::add_stored_records(const Terminal& terminal, Tick first_tick, Priority priority, Timestamp now) {
  // The history lacks the ticks before a start or a gap.
  while (first_tick <= frame_.tick) {
    std::size_t tick_count = 0;
    for (Tick tick = first_tick; tick <= frame_.tick && !station_.history.find_records(tick).empty(); tick += 1ms) {
      ++tick_count;
    }
    add_blocks(terminal, first_tick, tick_count, priority, now);
    first_tick += std::chrono::milliseconds(tick_count + 1);
  }
}

// NOLINTNEXTLINE(misc-no-recursion): each level halves `tick_count`
void FrameSender::add_blocks(const Terminal& terminal, Tick first_tick, std::size_t tick_count, Priority priority,
                             Timestamp now) {
  if (tick_count == 0) {
    return;
  }
  StaticVector<const TerminalRecord*, kMaxBlockTickCount> records;
  for (Tick tick = first_tick; tick_count <= kMaxBlockTickCount && records.size() < tick_count; tick += 1ms) {
    records.push_back(&station_.history.find_records(tick)[terminal.index]);
  }
  std::optional<RecordBlock> block =
      records.empty() ? std::nullopt : encode_block(as_span(records), terminal.max_block_size);
  if (!block) {
    const std::size_t half = tick_count / 2;
    add_blocks(terminal, first_tick, half, priority, now);
    add_blocks(terminal, first_tick + std::chrono::milliseconds(half), tick_count - half, priority, now);
    return;
  }
  const Tick last_tick = first_tick + std::chrono::milliseconds(tick_count - 1);
  block->tick_offset = static_cast<std::int8_t>((last_tick - frame_.tick).count());
  // A backward step empties the history, so all records of a block follow it or none does.
  const TagDomain domain = station_.clock_monitor.get_step_overlap().get_tag_domain(first_tick);
  for (const NodeId verifier : terminal.config->remote_substations) {
    block->tags.push_back({verifier, station_.authenticator.compute_block_tag(domain, verifier, frame_.tick, *block)});
  }
  while (!try_add_block(frame_, *block)) {
    // The terminal's blocks stay in one datagram if they can, because a master takes reordered ones for a gap.
    auto first_kept = std::find_if(frame_.blocks.begin(), frame_.blocks.end(),
                                   [&](const RecordBlock& other) { return other.terminal == block->terminal; });
    first_kept = first_kept == frame_.blocks.begin() ? frame_.blocks.end() : first_kept;
    const decltype(frame_.blocks) kept_blocks(first_kept, frame_.blocks.end());
    frame_.blocks.erase(first_kept, frame_.blocks.end());
    send_frame(priority, now);
    frame_.blocks = kept_blocks;
  }
}

TrafficClass FrameSender::select_traffic_class(Priority priority, Timestamp now) const {
  if (priority == Priority::immediate || priority == Priority::urgent_sparse) {
    return TrafficClass::urgent;
  }
  if (priority == Priority::surplus || priority == Priority::repeated_sparse) {
    return priority == Priority::repeated_sparse && station_.uplink.has_room(now) ? TrafficClass::urgent
                                                                                  : TrafficClass::bulk;
  }
  // A congested network drops a stream's periodic frames first. Those with a heartbeat keep a master's run unbroken.
  const bool is_expendable =
      priority == Priority::periodic && is_streaming(last_tick_) && (heartbeat_destinations_ & destinations_).none();
  return is_expendable ? TrafficClass::bulk : TrafficClass::routine;
}

void FrameSender::send_to_destinations(const Encoder& frame_encoder, TrafficClass traffic_class, Timestamp now) {
  const MasterSet heartbeat_destinations =
      traffic_class == TrafficClass::bulk ? MasterSet{} : heartbeat_destinations_ & destinations_;
  for (std::size_t index = 0; index < area_.masters.size(); ++index) {
    if (!destinations_[index]) {
      continue;
    }
    Encoder encoder = frame_encoder;
    if (heartbeat_destinations[index]) {
      encoder.write_with_type_code(heartbeats_[index]);
    }
    station_.endpoint.send_payload(area_.masters[index], (encoder.is_valid() ? encoder : frame_encoder).get_bytes(),
                                   traffic_class, now);
    station_.uplink.add_datagram(station_.endpoint.get_last_datagram().size(), traffic_class >= TrafficClass::urgent,
                                 now);
    if (!encoder.is_valid()) {
      station_.endpoint.send_message(area_.masters[index], heartbeats_[index], now);
    }
  }
  heartbeat_destinations_ &= ~heartbeat_destinations;
}

void FrameSender::send_frame(Priority priority, Timestamp now) {
  std::array<std::uint8_t, kMaxPayloadSize> buffer;
  Encoder frame_encoder(buffer);
  frame_.kind = priority == Priority::immediate || priority == Priority::surplus ? FrameKind::urgent
                : priority <= Priority::urgent_sparse                            ? FrameKind::sparse
                                                                                 : FrameKind::routine;
  frame_encoder.write_with_type_code(frame_);
  frame_.blocks.clear();
  if (priority == Priority::repeated) {
    repeat_time_ += static_cast<int>(frame_encoder.get_size()) * kRepeatTimePerByte;
    station_.endpoint.send_payload(area_.masters[destinations_[0] ? 0 : 1], frame_encoder.get_bytes(),
                                   TrafficClass::bulk, now);
    station_.uplink.add_datagram(station_.endpoint.get_last_datagram().size(), false, now);
    return;
  }
  TrafficClass traffic_class = select_traffic_class(priority, now);
  const bool has_copies = priority == Priority::immediate && is_critical_ && !is_area_overloaded();
  for (int count = has_copies ? kCriticalCopyCount : 1; count > 0; --count) {
    send_to_destinations(frame_encoder, traffic_class, now);
    // A copy must not delay the next tick's frame.
    traffic_class = TrafficClass::bulk;
  }
}

void FrameSender::queue_heartbeats(const std::array<SubstationHeartbeat, 2>& heartbeats, Timestamp now) {
  // No frame has taken the previous heartbeats, so the measurement source is silent.
  for (std::size_t index = 0; index < heartbeats.size(); ++index) {
    if (heartbeat_destinations_[index]) {
      station_.endpoint.send_message(area_.masters[index], heartbeats[index], now);
    }
  }
  heartbeats_ = heartbeats;
  heartbeat_destinations_ = kBothMasters;
}

}  // namespace wabp

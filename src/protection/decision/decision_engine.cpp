#include "protection/decision/decision_engine.hpp"

#include <algorithm>
#include <memory>

#include "common/core/prefetch.hpp"
#include "common/core/reporting_threshold.hpp"
#include "protection/rule/alignment.hpp"
#include "protection/rule/unexplained_differential.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxTickAge = 1s;
constexpr Duration kMaxTickLead = 30ms;
/// Reaches another end's next paced frame.
constexpr std::chrono::milliseconds kUrgencyHoldTime{2};
/// Only every 16th or 17th tick is common to a streaming and an idle end, and a frame may be lost.
constexpr std::chrono::milliseconds kMaxCompleteTickGap{40};
constexpr Duration kRefusalScanInterval = 2ms;
/// Each zone is examined in one of this many scans, which is about once for each idle frame.
constexpr std::uint32_t kZoneScanStride = 8;
/// A longer outage of a substation is a gap in the history, and local relays have cleared any fault by its end.
constexpr Duration kMaxRestartDuration = 1s;
/// No breaker interrupts a fault sooner.
constexpr Duration kMinHiddenFaultDuration = 20ms;

/// Returns whether a breaker may still conduct at `record`, and its substation has lost the timer or the bus fault of
/// `previous`, which is `gap` older. It has then restarted.
bool has_lost_failure_timer(const TerminalRecord& previous, const TerminalRecord& record, Duration gap) {
  const bool has_lost_bus_fault =
      previous.has_flag(TerminalFlag::bus_faulted) &&
      !(record.has_flag(TerminalFlag::bus_faulted) && std::chrono::milliseconds{record.bus_age_ms} >= gap);
  return (previous.monitor_state.has_failure_timer || has_lost_bus_fault) && !record.monitor_state.has_failure_timer &&
         !previous.has_flag(TerminalFlag::breaker_failed) && has_breaker_current(previous) &&
         (has_breaker_current(record) || record.is_unmeasured());
}

/// Returns whether the `records` that the peer has forwarded are of a decision of `zone`, and not of a zone beside it.
bool is_evidence_of(const ZoneConfig& zone, std::span<const TaggedRecord> records) {
  return std::ranges::all_of(records, [&](const TaggedRecord& tagged) {
    return !tagged.record.has_flag(TerminalFlag::breaker_failed) &&
           std::ranges::count(zone.terminals, tagged.record.terminal, &ZoneTerminal::terminal) > 0;
  });
}

}  // namespace

bool is_plausible_tick(Tick tick, Timestamp received_at) {
  return received_at - kMaxTickAge <= tick && tick <= received_at + kMaxTickLead;
}

DecisionEngine::DecisionEngine(const MasterConfig& config, Timestamp started_at, DecisionListener& listener,
                               const ConflictBounds& horizon)
    : listener_(listener),
      horizon_(horizon),
      timing_(config.area.timing),
      zone_configs_(config.zones),
      store_(config.zones),
      terminal_zones_(store_.get_terminal_count(), TerminalZones(config.zones.size())),
      activities_(config.zones.size()),
      selected_zones_(config.zones.size() + 1) {
  activities_.push_back({.is_selected = true});
  zones_.reserve(config.zones.size());
  pending_zones_.reserve(config.zones.size());
  for (const ZoneConfig& zone : config.zones) {
    add_zone(zone, WindowTracker(zone, config.area.timing, started_at, horizon));
    track_zone(zones_.size() - 1, to_tick(started_at));
  }
}

void DecisionEngine::add_zone(const ZoneConfig& zone, const WindowTracker& tracker) {
  TerminalIndexes terminal_indexes;
  for (const ZoneTerminal& member : zone.terminals) {
    TerminalZones& membership = terminal_zones_[terminal_indexes.emplace_back(*store_.find_index(member.terminal))];
    if (zone.kind == ZoneKind::bus) {
      membership.bus = zones_.size();
    } else if (zone.kind == ZoneKind::breaker_failure) {
      membership.breaker_failure = zones_.size();
    } else {
      membership.branch = zones_.size();
    }
  }
  if (zone.kind != ZoneKind::breaker_failure) {
    for (const NodeId substation : get_substations(zone.terminals)) {
      substation_zones_.resize(std::max<std::size_t>(substation_zones_.size(), to_underlying(substation) + 1));
      substation_zones_[to_underlying(substation)].push_back(zones_.size());
    }
  }
  zones_.push_back({zone, terminal_indexes, false, Tick{}, tracker});
}

[[gnu::flatten]] void DecisionEngine::on_records(std::optional<NodeId> source, Tick tick,
                                                 std::span<const TaggedRecord> records, Timestamp received_at) {
  if (!is_plausible_tick(tick, received_at)) {
    ++counters_.implausible_tick_count;
    return;
  }
  selected_count_ = 0;
  for (const TaggedRecord& tagged : records) {
    const std::optional<std::uint32_t> index = store_.find_index(tagged.record.terminal, source);
    if (!index) {
      ++counters_.foreign_record_count;
      continue;
    }
    const Tick previous_tick = store_.get_newest_tick(*index);
    if (tick > previous_tick + 1ms) {
      report_gap(*index, previous_tick, tick, tagged.record, received_at);
    }
    if (tagged.record.is_unmeasured() != unmeasured_gaps_.has_open_gap(*index) && tick > previous_tick) {
      track_unmeasured_gap(*index, previous_tick, tick, tagged.record, received_at);
    }
    if (store_.add_record(*index, tick, tagged.record, !source, received_at)) {
      select_zones(*index, tagged.record, tick);
    }
  }
  const std::span<const std::uint32_t> selected_zones(selected_zones_.data(), selected_count_);
  for (const std::uint32_t zone_index : selected_zones) {
    activities_[zone_index].is_selected = false;
    update_zone(zone_index, tick, received_at, !source && is_evidence_of(zones_[zone_index].config, records));
  }
}

void DecisionEngine::on_skipped_records(NodeId source, TerminalId terminal, Tick tick, std::uint32_t age_mask,
                                        Timestamp received_at) {
  const std::optional<std::uint32_t> index = store_.find_index(terminal, source);
  if (index && is_plausible_tick(tick, received_at)) {
    store_.add_skipped_records(*index, tick, age_mask, received_at);
  }
}

void DecisionEngine::prefetch_records(TerminalId terminal, Tick tick, std::uint32_t age_mask) const {
  const std::optional<std::uint32_t> index = store_.find_index(terminal);
  if (!index) {
    return;
  }
  store_.prefetch_records(*index, tick, age_mask);
  const std::uint32_t zone_index = terminal_zones_[*index].branch;
  if (zone_index == zones_.size()) {
    return;
  }
  prefetch_bytes(&zones_[zone_index], sizeof(Zone));
  __builtin_prefetch(&zone_configs_[zone_index].kind);
  __builtin_prefetch(&zone_configs_[zone_index].settings);
  for (const std::uint32_t other : zones_[zone_index].terminal_indexes) {
    if (other != *index) {
      const auto missing_count = std::clamp<std::int64_t>((tick - store_.get_newest_tick(other)).count(), 0, 32);
      store_.prefetch_records(other, tick, age_mask & UINT64_MAX << missing_count);
    }
  }
}

void DecisionEngine::mark_urgent(NodeId source, TerminalId terminal, Tick tick) {
  const std::optional<std::uint32_t> index = store_.find_index(terminal, source);
  if (index && terminal_zones_[*index].branch < zones_.size()) {
    Tick& urgent_until = activities_[terminal_zones_[*index].branch].urgent_until;
    urgent_until = std::max(urgent_until, tick + kUrgencyHoldTime);
  }
}

bool DecisionEngine::is_urgent(TerminalId terminal, Tick tick) const {
  const std::optional<std::uint32_t> index = store_.find_index(terminal);
  const ZoneActivity& activity = index ? activities_[terminal_zones_[*index].branch] : activities_.back();
  return activity.may_trip_soon || tick <= activity.urgent_until;
}

void DecisionEngine::report_gap(std::uint32_t terminal_index, Tick previous_tick, Tick tick,
                                const TerminalRecord& record, Timestamp received_at) {
  const TerminalZones& membership = terminal_zones_[terminal_index];
  for (const std::uint32_t zone_index : {membership.branch, membership.bus}) {
    if (zone_index < zones_.size()) {
      zones_[zone_index].tracker.on_gap(previous_tick, tick, record, received_at);
      track_zone(zone_index, tick);
    }
  }
  if (record.is_usable() || membership.breaker_failure >= zones_.size() || tick > previous_tick + kMaxRestartDuration) {
    return;
  }
  const TerminalRecord* previous = store_.find_record(terminal_index, previous_tick);
  if (previous != nullptr && has_lost_failure_timer(*previous, record, tick - previous_tick)) {
    Zone& zone = zones_[membership.breaker_failure];
    const Window window{zone.config.id, 2, previous_tick + 1ms};
    zone.tracker.add_hidden_candidate({window, RefusalReason::missing_frames, get_substations(zone.config.terminals)},
                                      window.start, received_at);
    track_candidate(membership.breaker_failure);
  }
}

[[gnu::noinline]] void DecisionEngine::track_unmeasured_gap(std::uint32_t terminal_index, Tick previous_tick, Tick tick,
                                                            const TerminalRecord& record, Timestamp received_at) {
  if (record.is_unmeasured()) {
    unmeasured_gaps_.open_gap(terminal_index, previous_tick, store_.find_record(terminal_index, previous_tick));
    return;
  }
  unmeasured_gaps_.close_gap(terminal_index, tick, record);
  const TerminalZones& membership = terminal_zones_[terminal_index];
  for (const std::uint32_t zone_index : {membership.branch, membership.bus}) {
    if (zone_index >= zones_.size()) {
      continue;
    }
    Zone& zone = zones_[zone_index];
    if (const std::optional<Tick> start =
            unmeasured_gaps_.find_hidden_clearance({zone.terminal_indexes.data(), zone.terminal_indexes.size()})) {
      zone.tracker.add_hidden_candidate(
          {{zone.config.id, 1, *start}, RefusalReason::bad_quality, get_substations(zone.config.terminals)}, *start,
          received_at);
      track_candidate(zone_index);
    }
  }
}

const ZoneConfig* DecisionEngine::find_unpaired_branch(TerminalId terminal, Tick tick) const {
  const std::optional<std::uint32_t> index = store_.find_index(terminal);
  if (!index || terminal_zones_[*index].branch >= zones_.size()) {
    return nullptr;
  }
  const Zone& zone = zones_[terminal_zones_[*index].branch];
  return zone.config.settings.trip_delay > 0ms && !is_complete(zone, tick) ? &zone.config : nullptr;
}

void DecisionEngine::add_unpaired_fault(const ZoneConfig& zone, const Window& window, NodeId source, Tick tick,
                                        Timestamp received_at) {
  const auto zone_index = static_cast<std::uint32_t>(&zone - zone_configs_.data());
  zones_[zone_index].tracker.add_hidden_candidate({window, RefusalReason::missing_frames, {source}}, tick, received_at);
  track_candidate(zone_index);
}

void DecisionEngine::select_zones(std::uint32_t terminal_index, const TerminalRecord& record, Tick tick) {
  const TerminalZones& membership = terminal_zones_[terminal_index];
  select_zone(membership.branch, is_disturbed(record.direction), tick);
  select_zone(membership.bus,
              record.has_flag(TerminalFlag::bus_unbalanced) || record.has_flag(TerminalFlag::undervoltage), tick);
  select_zone(membership.breaker_failure, record.has_flag(TerminalFlag::breaker_failed), tick);
}

/// Has no branches, because the processor cannot predict which records are picked up.
void DecisionEngine::select_zone(std::uint32_t zone_index, bool is_picked_up, Tick tick) {
  ZoneActivity& activity = activities_[zone_index];
  activity.active_until =
      std::max(activity.active_until, Tick{tick.time_since_epoch() * static_cast<int>(is_picked_up)});
  const bool is_active = tick <= activity.active_until;
  selected_zones_[selected_count_] = zone_index;
  selected_count_ += static_cast<unsigned>(is_active) & static_cast<unsigned>(!activity.is_selected);
  activity.is_selected |= is_active;
}

void DecisionEngine::update_zone(std::uint32_t zone_index, Tick tick, Timestamp received_at, bool is_forwarded) {
  Zone& zone = zones_[zone_index];
  const auto records = find_zone_records(zone, tick);
  // The records of different substations may be evaluated in another order than they arrived in.
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (records[index] != nullptr) {
      received_at = std::max(received_at, store_.get_receive_time(zone.terminal_indexes[index], tick));
      last_pickup_tick_ = records[index]->is_picked_up() ? std::max(last_pickup_tick_, tick) : last_pickup_tick_;
    }
  }
  // A zone that is switched off, or has a failed VT, is evaluated for as long as that lasts.
  last_disturbance_tick_ = std::max(last_disturbance_tick_, std::min(tick, to_tick(last_pickup_tick_ + kMaxTickAge)));
  const std::optional<Window> window = zone.tracker.on_records(tick, as_span(records), received_at, is_forwarded);
  last_fault_tick_ = std::max(last_fault_tick_, zone.tracker.get_last_fault_tick());
  activities_[zone_index].may_trip_soon = zone.tracker.may_trip_soon();
  if (window && collect_evidence(zone, tick, evidence_)) {
    zone.decided_at = received_at;
    zone.decided_start = window->start;
    listener_.on_decision(zone.config, *window, evidence_, find_evidence_time(zone, *window, tick));
    // Later commands may need to prove the persistence.
    activities_[zone_index].urgent_until = to_tick(tick + timing_.command_deadline);
    // The time of the repeated refusal tells the history that this decision is of the same fault.
    if (const std::optional<Refusal> refusal = zone.reporter.take_continued_refusal()) {
      listener_.on_refusal(*refusal);
    }
  }
  if (is_branch_zone(zone.config)) {
    zone.reporter.add_records(zone.config, tick, as_span(records), received_at);
  }
  track_zone(zone_index, tick);
}

Timestamp DecisionEngine::find_evidence_time(const Zone& zone, const Window& window, Tick tick) const {
  // Returns when each terminal had delivered one of these ticks.
  const auto get_complete_time = [&](Tick first_tick, Tick last_tick) {
    Timestamp complete_at;
    for (const std::uint32_t index : zone.terminal_indexes) {
      Timestamp time = kNever;
      for (Tick record_tick = first_tick; record_tick <= last_tick; record_tick += 1ms) {
        time = std::min(time, store_.get_receive_time(index, record_tick));
      }
      complete_at = std::max(complete_at, time);
    }
    return complete_at;
  };
  // After reordering, a later tick may have been complete first, with a record that is deferred or skipped.
  Timestamp evidence_at = get_complete_time(tick, std::clamp(zone.newest_tick, tick, tick + kMaxCompleteTickGap));
  bool precedes_evaluated_tick = false;
  for (Tick earlier = tick - 1ms; earlier >= std::max(window.start, tick - kMaxCompleteTickGap); earlier -= 1ms) {
    if (is_complete(zone, earlier)) {
      precedes_evaluated_tick = true;
    } else if (const Timestamp complete_at = get_complete_time(earlier, earlier);
               complete_at < evidence_at && evaluate_skipped_tick(zone, earlier).value_or(!precedes_evaluated_tick)) {
      evidence_at = complete_at;
    }
  }
  return evidence_at;
}

std::optional<bool> DecisionEngine::evaluate_skipped_tick(const Zone& zone, Tick tick) const {
  auto records = find_zone_records(zone, tick);
  StaticVector<TerminalRecord, kMaxZoneTerminals> skipped_records;
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (records[index] != nullptr) {
      continue;
    }
    const auto record = listener_.decode_skipped_record(zone.config.terminals[index].terminal, tick);
    if (!record) {
      return std::nullopt;
    }
    records[index] = &skipped_records.emplace_back(*record);
  }
  return evaluate_zone(zone.config.id, zone.config.kind, zone.config.settings, tick, as_span(records)).is_trip;
}

bool DecisionEngine::collect_evidence(const Zone& zone, Tick tick, Evidence& evidence) const {
  evidence.tick = tick;
  evidence.records.clear();
  for (const std::uint32_t index : zone.terminal_indexes) {
    if (const TerminalRecord* record = store_.find_record(index, tick)) {
      evidence.records.push_back({*record});
    }
  }
  return evidence.records.size() == zone.terminal_indexes.size();
}

bool DecisionEngine::find_newer_evidence(const ZoneConfig& zone, const Window& window, Tick tick,
                                         Evidence& evidence) const {
  const Zone& tracked_zone = zones_[&zone - zone_configs_.data()];
  const Tick trip_tick = tracked_zone.tracker.find_last_trip_tick(window).value_or(tick);
  return trip_tick > tick && collect_evidence(tracked_zone, trip_tick, evidence);
}

void DecisionEngine::track_zone(std::uint32_t zone_index, Tick tick) {
  Zone& zone = zones_[zone_index];
  zone.newest_tick = std::max(zone.newest_tick, tick);
  newest_tick_ = std::max(newest_tick_, tick);
  if (!zone.tracker.is_idle()) {
    Tick& active_until = activities_[zone_index].active_until;
    active_until = std::max(active_until, to_tick(tick + kMaxTickAge));
  }
  track_candidate(zone_index);
}

void DecisionEngine::track_candidate(std::uint32_t zone_index) {
  Zone& zone = zones_[zone_index];
  if (!zone.is_pending && zone.may_be_refused()) {
    zone.is_pending = true;
    pending_zones_.push_back(zone_index);
  }
}

void DecisionEngine::on_clock_fault(Timestamp now) {
  may_hold_future_ticks_ = true;
  for (Zone& zone : zones_) {
    zone.tracker.on_clock_fault(now);
  }
}

void DecisionEngine::discard_future_state(Timestamp now) {
  const Tick limit = to_tick(now + kMaxTickLead);
  store_.discard_records_after(limit);
  may_hold_future_ticks_ = newest_tick_ > limit;
  if (!may_hold_future_ticks_) {
    return;
  }
  const Tick tick = to_tick(now);
  last_fault_tick_ = std::min(last_fault_tick_, tick);
  last_pickup_tick_ = std::min(last_pickup_tick_, tick);
  last_disturbance_tick_ = std::min(last_disturbance_tick_, tick);
  newest_tick_ = tick;
  for (std::uint32_t zone_index = 0; zone_index < zones_.size(); ++zone_index) {
    Zone& zone = zones_[zone_index];
    // During a backlog `now` can precede a window that was just decided, and a new tracker would decide it again.
    const bool has_just_decided = zone.decided_at >= now && zone.decided_at <= limit;
    if (zone.newest_tick > limit && !zone.tracker.has_candidate() &&
        zone.tracker.get_clearance_start() == Tick::max() && !has_just_decided) {
      std::construct_at(&zone.tracker, zone.config, timing_, now, horizon_);
      zone.newest_tick = activities_[zone_index].active_until = tick;
      track_zone(zone_index, tick);
    }
    newest_tick_ = std::max(newest_tick_, zone.newest_tick);
  }
}

void DecisionEngine::on_timer(Timestamp drained_until, bool is_clock_good) {
  // The absolute value keeps the scan running after the clock has stepped back.
  if (std::chrono::abs(drained_until - last_refusal_scan_at_) < kRefusalScanInterval) {
    return;
  }
  last_refusal_scan_at_ = drained_until;
  if (is_clock_good && may_hold_future_ticks_) {
    discard_future_state(drained_until);
  }
  scan_zones(drained_until);
  for (std::size_t position = 0; position < pending_zones_.size();) {
    Zone& zone = zones_[pending_zones_[position]];
    WindowTracker& tracker = zone.tracker;
    const bool are_ticks_comparable =
        is_clock_good && !(may_hold_future_ticks_ && zone.newest_tick > drained_until + kMaxTickLead);
    if (tracker.has_candidate() && tracker.get_refusal_time(are_ticks_comparable) <= drained_until &&
        horizon_.may_refuse(tracker.get_candidate_window())) {
      const auto unverified_cts = tracker.get_unverified_cts();
      const Tick last_tick = tracker.get_candidate_last_tick();
      const Refusal refusal = blame_silent_substations(zone, tracker.take_refusal(drained_until));
      listener_.on_refusal(refusal);
      add_bus_candidates(zone, refusal, unverified_cts);
      if (!is_unobservable(zone, drained_until)) {
        add_unobservable_candidates(refusal, last_tick, drained_until);
      }
    }
    if (const std::optional<Refusal> clearance = tracker.take_due_clearance(drained_until, are_ticks_comparable)) {
      listener_.on_refusal(*clearance);
    }
    if (const auto refusal = zone.reporter.take_due_refusal(zone.config, timing_, tracker, drained_until)) {
      listener_.on_refusal(*refusal);
    }
    if (zone.may_be_refused()) {
      ++position;
    } else {
      zone.is_pending = false;
      pending_zones_[position] = pending_zones_.back();
      pending_zones_.pop_back();
    }
  }
}

Refusal DecisionEngine::blame_silent_substations(const Zone& zone, const Refusal& refusal) const {
  const std::chrono::milliseconds delay = get_trip_delay(zone.config.settings);
  if (delay == 0ms || !has_differential_current(refusal.reason)) {
    return refusal;
  }
  Refusal missing{refusal.window, RefusalReason::missing_frames};
  for (const std::uint32_t index : zone.terminal_indexes) {
    if (store_.get_newest_tick(index) < refusal.window.start + delay + kMaxCompleteTickGap) {
      add_substation(missing.substations, store_.get_substation(index));
    }
  }
  return missing.substations.empty() ? refusal : missing;
}

Tick DecisionEngine::get_earliest_pending_start() const {
  Tick start = Tick::max();
  for (const std::uint32_t zone_index : pending_zones_) {
    const Zone& zone = zones_[zone_index];
    start = std::min({start, zone.reporter.get_pending_start(), zone.tracker.get_clearance_start(),
                      zone.tracker.has_candidate() ? zone.tracker.get_candidate_window().start : start});
  }
  return start;
}

void DecisionEngine::scan_zones(Timestamp now) {
  for (std::uint32_t index = zone_scan_count_++ % kZoneScanStride; index < zones_.size(); index += kZoneScanStride) {
    Zone& zone = zones_[index];
    const std::optional<Tick> tick =
        zone.config.kind == ZoneKind::breaker_failure ? std::nullopt : find_complete_tick(zone);
    if (!tick || !is_plausible_tick(*tick, now)) {
      continue;
    }
    const auto records = find_zone_records(zone, *tick);
    if (is_branch_zone(zone.config)) {
      zone.alignment.add_records(*tick, as_span(records));
      zone.tracker.on_periodic_records(*tick, as_span(records));
    }
    if (lacks_required_voltages(zone.config, as_span(records))) {
      const Tick voltage_tick = get_idle_voltage_tick(*tick);
      zone.reporter.add_records(zone.config, voltage_tick, as_span(find_zone_records(zone, voltage_tick)), now);
    }
    zone.reporter.add_records(zone.config, *tick, as_span(records), now);
    track_candidate(index);
  }
}

bool DecisionEngine::is_closed_only_elsewhere(const Zone& zone, NodeId substation) const {
  const auto has_closed_terminal = [&](bool is_local) {
    return std::any_of(zone.terminal_indexes.begin(), zone.terminal_indexes.end(), [&](std::uint32_t index) {
      if ((store_.get_substation(index) == substation) != is_local) {
        return false;
      }
      const TerminalRecord* newest = store_.find_record(index, store_.get_newest_tick(index));
      return newest != nullptr && newest->has_flag(TerminalFlag::breaker_closed) && !newest->end.is_isolated;
    });
  };
  return is_branch_zone(zone.config) && !has_closed_terminal(true) && has_closed_terminal(false);
}

bool DecisionEngine::is_unobservable(const Zone& zone, Timestamp now) const {
  return std::all_of(zone.terminal_indexes.begin(), zone.terminal_indexes.end(),
                     [&](std::uint32_t index) { return store_.is_silent(index, now) || store_.is_degraded(index); });
}

void DecisionEngine::add_unobservable_candidates(const Refusal& cause, Tick last_tick, Timestamp now) {
  last_tick = std::min(last_tick, to_tick(cause.window.start + timing_.window_length) - 1ms);
  for (const NodeId substation : cause.substations) {
    for (const std::uint32_t zone_index : substation_zones_[to_underlying(substation)]) {
      Zone& zone = zones_[zone_index];
      const Refusal refusal{
          {zone.config.id, 1, cause.window.start}, cause.reason, get_substations(zone.config.terminals)};
      Tick unmeasured_tick = last_tick;
      for (const std::uint32_t index : zone.terminal_indexes) {
        unmeasured_tick = std::min(unmeasured_tick, store_.get_last_unmeasured_tick(index));
      }
      if (is_unobservable(zone, now)) {
        zone.tracker.add_candidate(refusal, last_tick, cause.window.start);
      } else if (unmeasured_tick >= cause.window.start + kMinHiddenFaultDuration) {
        // Other relays may have cleared a fault before the readings returned.
        zone.tracker.add_hidden_candidate(refusal, unmeasured_tick, cause.window.start);
      }
      track_candidate(zone_index);
    }
  }
}

void DecisionEngine::add_bus_candidates(const Zone& branch, const Refusal& cause,
                                        std::bitset<kMaxZoneTerminals> unverified_cts) {
  const Tick last_tick = to_tick(cause.window.start + timing_.window_length) - 1ms;
  for (std::size_t index = 0; index < branch.terminal_indexes.size(); ++index) {
    const std::uint32_t bus_index = terminal_zones_[branch.terminal_indexes[index]].bus;
    if (unverified_cts[index] && bus_index < zones_.size()) {
      Zone& bus = zones_[bus_index];
      bus.tracker.add_hidden_candidate({{bus.config.id, 1, cause.window.start},
                                        RefusalReason::contradictory_evidence,
                                        get_substations(bus.config.terminals)},
                                       last_tick, cause.window.start);
      track_candidate(bus_index);
    }
  }
}

const TerminalRecord* DecisionEngine::find_record(TerminalId terminal, Tick tick) const {
  const std::optional<std::uint32_t> index = store_.find_index(terminal);
  return index ? store_.find_record(*index, tick) : nullptr;
}

std::optional<ZoneImpairment> DecisionEngine::get_zone_impairment(std::size_t zone_index, Timestamp now) const {
  ZoneImpairment missing{.reason = RefusalReason::missing_frames};
  ZoneImpairment degraded{.reason = RefusalReason::bad_quality};
  for (const std::uint32_t index : zones_[zone_index].terminal_indexes) {
    if (store_.is_silent(index, now)) {
      add_substation(missing.substations, store_.get_substation(index));
    } else if (store_.is_degraded(index)) {
      add_substation(degraded.substations, store_.get_substation(index));
    }
  }
  if (!missing.substations.empty()) {
    return missing;
  }
  if (const Zone& zone = zones_[zone_index]; degraded.substations.empty() && zone.alignment.is_set()) {
    return ZoneImpairment{RefusalReason::misaligned, get_substations(zone.config.terminals)};
  }
  if (const Zone& zone = zones_[zone_index]; degraded.substations.empty() && zone.tracker.has_standing_differential()) {
    return ZoneImpairment{RefusalReason::standing_differential, get_substations(zone.config.terminals)};
  }
  return degraded.substations.empty() ? std::nullopt : std::optional(degraded);
}

bool DecisionEngine::is_complete(const Zone& zone, Tick tick) const {
  return std::all_of(zone.terminal_indexes.begin(), zone.terminal_indexes.end(),
                     [&](std::uint32_t index) { return store_.find_record(index, tick) != nullptr; });
}

std::optional<Tick> DecisionEngine::find_complete_tick(const Zone& zone) const {
  if (zone.terminal_indexes.empty()) {
    return std::nullopt;
  }
  Tick newest_tick = Tick::max();
  for (const std::uint32_t index : zone.terminal_indexes) {
    newest_tick = std::min(newest_tick, store_.get_newest_tick(index));
  }
  for (Tick tick = newest_tick; tick > newest_tick - kMaxCompleteTickGap; tick -= 1ms) {
    if (is_complete(zone, tick)) {
      return tick;
    }
  }
  return std::nullopt;
}

StaticVector<const TerminalRecord*, kMaxZoneTerminals> DecisionEngine::find_zone_records(const Zone& zone,
                                                                                         Tick tick) const {
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const std::uint32_t index : zone.terminal_indexes) {
    records.push_back(store_.find_record(index, tick));
  }
  return records;
}

}  // namespace wabp

#include "operations/monitor/area_event.hpp"

#include <numbers>

#include "common/core/recording_start.hpp"
#include "common/core/terminal_ratings.hpp"
#include "operations/history/audit_trail.hpp"
#include "operations/history/entry_range.hpp"

namespace wabp {
namespace {

constexpr auto kEventLeadTime = 600ms;

/// `share` is the position between `first`, at 0, and `second`.
ThreePhase interpolate_phasors(const RecordedPhasors& first, const RecordedPhasors& second, double share,
                               double scale) {
  ThreePhase phasors;
  for (std::size_t phase = 0; phase < phasors.size(); ++phase) {
    if (first.is_missing() || (share > 0 && second.is_missing())) {
      phasors[phase] = {std::nan(""), std::nan("")};
    } else {
      phasors[phase] =
          scale * (first.get_phasor(phase) * (1 - share) + (share > 0 ? second.get_phasor(phase) * share : 0));
    }
  }
  return phasors;
}

void expand_recording(const RecordingEntry& entry, TickInterval range, std::map<Tick, PrimarySample>& samples) {
  const double base_kv = entry.base_volts / 1000.0;
  for (std::size_t index = 0; index < entry.points.size(); ++index) {
    const RecordedPoint& point = entry.points[index];
    const RecordedPoint& next = entry.points[std::min(index + 1, entry.points.size() - 1)];
    const int span_ms = std::max(next.offset_ms - point.offset_ms, 1);
    for (int offset_ms = 0; offset_ms < span_ms; ++offset_ms) {
      const Tick tick = to_tick(entry.time) + (point.offset_ms + offset_ms) * 1ms;
      const double share = static_cast<double>(offset_ms) / span_ms;
      if (tick >= range.from && tick < range.until) {
        samples[tick] = {
            interpolate_phasors(point.sample.currents, next.sample.currents, share, get_base_current_a(base_kv)),
            interpolate_phasors(point.sample.voltages, next.sample.voltages, share, base_kv / std::numbers::sqrt3),
            point.sample.direction, point.sample.flags};
      }
    }
  }
}

Tick find_recording_start(const FaultHistory& fault) {
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  return zone != nullptr ? get_zone_recording_start(*zone, fault.window) : get_recording_start(fault.window);
}

}  // namespace

AreaEvent read_area_event(const std::vector<HistorySource>& sources, const FaultHistory& fault) {
  const TickInterval range{std::min(fault.window.start - kEventLeadTime, find_recording_start(fault)),
                           fault.window.start + kEventLagTime};
  AreaEvent event{
      .fault = fault,
      .range = range,
      .history = MergedHistory(
          sources, PageQuery{.first = range.from, .last = range.until - 1ms, .includes_local_entries = true})};
  // The zones that the area gained later are not part of the event.
  event.history.select_zones([catalog = fault.catalog](const ZoneConfig& zone) {
    return !zone.former_areas || catalog->find_zone(zone.id) != nullptr;
  });
  while (std::optional<FaultHistory> row = event.history.read_fault()) {
    // `fault` also has the entries of another area that ran its zone.
    if (row->window == fault.window) {
      row->entries.insert(fault.entries.begin(), fault.entries.end());
      row->source_catalogs.insert(fault.source_catalogs.begin(), fault.source_catalogs.end());
    }
    event.faults.push_back(std::move(*row));
  }
  // One area alone may group the windows of a moving zone differently, or lack this one.
  if (std::ranges::count(event.faults, fault.window, &FaultHistory::window) == 0) {
    event.faults.push_back(fault);
  }
  FaultHistory entries;
  for (const HistorySource& source : event.history.get_readable_sources()) {
    entries.add_entries(
        read_entry_range(source, std::max(to_tick(range.from - kChatterInterval), Tick{}), range.until - 1ms));
  }
  event.recordings = entries.get_entries<RecordingEntry>();
  event.switchings = entries.get_entries<SwitchingEntry>();
  event.breaker_events = entries.get_entries<BreakerEventEntry>();
  event.epochs = entries.get_entries<EpochEntry>();
  std::erase_if(event.recordings,
                [&](const RecordingEntry& entry) { return entry.time < range.from - kMaxRecordingLength; });
  std::ranges::sort(event.breaker_events, {}, &BreakerEventEntry::time);
  std::ranges::sort(event.recordings, {}, &RecordingEntry::time);
  std::ranges::sort(event.switchings, {}, &SwitchingEntry::time);
  for (const OperatorOrder& order : read_logged_orders(event.history)) {
    if (order.issued_at >= range.from && order.issued_at < range.until &&
        std::ranges::count(event.orders, order) == 0) {
      event.orders.push_back(order);
    }
  }
  return event;
}

std::set<TerminalId> list_zone_terminals(const FaultHistory& fault) {
  std::set<TerminalId> terminals;
  if (const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone)) {
    for (const auto* members : {&zone->terminals, &zone->breakers}) {
      std::ranges::transform(*members, std::inserter(terminals, terminals.end()), &ZoneTerminal::terminal);
    }
  }
  return terminals;
}

std::map<Tick, PrimarySample> expand_recordings(const AreaEvent& event, TerminalId terminal, TickInterval range) {
  std::map<Tick, PrimarySample> samples;
  for (const RecordingEntry& entry : event.recordings) {
    if (entry.terminal == terminal && entry.base_volts > 0) {
      expand_recording(entry, range, samples);
    }
  }
  return samples;
}

TickInterval find_record_range(const AreaEvent& event) {
  const Tick start = event.fault.window.start;
  TickInterval range{find_recording_start(event.fault), start + kRecordingLagTime};
  const std::set<TerminalId> terminals = list_zone_terminals(event.fault);
  for (const SwitchingEntry& entry : event.switchings) {
    if (!entry.is_closed && entry.time < start + kMaxRecordingLength && terminals.contains(entry.terminal)) {
      range.until = std::max(range.until, to_tick(entry.time) + kRecordingLeadTime);
    }
  }
  return range;
}

std::set<TerminalId> find_unrecorded_terminals(const AreaEvent& event) {
  const ZoneConfig* zone = event.fault.catalog->find_zone(event.fault.window.zone);
  const Tick start = event.fault.window.start;
  const TickInterval range{start - kRecordingLeadTime, start + kRecordingLagTime};
  std::set<TerminalId> terminals;
  if (zone == nullptr) {
    return terminals;
  }
  // A dead-station zone has only breakers.
  for (const ZoneTerminal& member : zone->terminals.empty() ? zone->breakers : zone->terminals) {
    if (std::ssize(expand_recordings(event, member.terminal, range)) < (range.until - range.from).count()) {
      terminals.insert(member.terminal);
    }
  }
  return terminals;
}

}  // namespace wabp

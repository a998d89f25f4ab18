#include <fmt/format.h>

#include "common/core/terminal_ratings.hpp"
#include "operations/history/decision_record.hpp"
#include "operations/history/entry_range.hpp"
#include "operations/history/frame_traces.hpp"
#include "operations/history/record_values.hpp"
#include "operations/history/text_formats.hpp"
#include "protection/rule/differential.hpp"

namespace wabp {
namespace {

OrderedJson describe_record(const AreaCatalog& catalog, const TerminalRecord& record) {
  OrderedJson description = {{"terminal", catalog.get_terminal_name(record.terminal)},
                             {"direction", get_name(record.direction)},
                             {"since_ms", record.since_age_ms}};
  for (std::size_t phase = 0; phase < 3; ++phase) {
    const PolarCurrent current = get_phase_current(record.currents, phase);
    description[fmt::format("i{}_pu", "abc"[phase])] = current.magnitude_pu;
    description[fmt::format("i{}_degrees", "abc"[phase])] = std::lround(current.angle_degrees);
  }
  description["flags"] = OrderedJson::array();
  for (std::size_t bit = 0; bit < kFlagNames.size(); ++bit) {
    if ((record.flags >> bit & 1U) != 0) {
      description["flags"].push_back(kFlagNames[bit]);
    }
  }
  if (record.end.is_isolated) {
    description["flags"].push_back("disconnector_open");
  }
  if (record.monitor_state.is_from_trip_input) {
    description["flags"].push_back("timer_from_trip_input");
  }
  if (record.is_ct_unverified()) {
    description["flags"].push_back("ct_unverified");
  }
  return description;
}

auto compute_evidence_differential(const ZoneSettings& settings, const Evidence& evidence) {
  std::vector<const TerminalRecord*> records;
  for (const TaggedRecord& tagged : evidence.records) {
    records.push_back(&tagged.record);
  }
  return compute_differential(settings, records);
}

OrderedJson describe_rule(const ZoneSettings& settings, const Evidence& evidence) {
  const auto to_per_unit = [](std::int64_t milli_pu) { return static_cast<double>(milli_pu) / 1000; };
  OrderedJson elements = OrderedJson::array();
  for (const DifferentialValues& values : compute_evidence_differential(settings, evidence)) {
    elements.push_back({{"element", get_name(values.element)},
                        {"operate_pu", to_per_unit(values.operate_milli_pu)},
                        {"restraint_pu", to_per_unit(values.restraint_milli_pu)},
                        {"threshold_pu", to_per_unit(values.threshold_milli_pu)},
                        {"operates", values.operate_milli_pu > values.threshold_milli_pu}});
  }
  return elements;
}

/// Prefers the evidence of the master whose command executed.
template <class Entry>
void add_evidence(const FaultHistory& fault, const std::vector<Entry>& entries, OrderedJson& explanation) {
  for (const Entry& entry : entries) {
    const bool is_commanding_master = explanation["master"] == fault.get_node_name(entry.master);
    if (entry.evidence.records.empty() || !(explanation["frames"].empty() || is_commanding_master)) {
      continue;
    }
    explanation["frame_time"] = format_time(entry.evidence.tick);
    explanation["config_hash"] = fmt::format("{:016x}", to_underlying(entry.config_hash));
    explanation["frames"].clear();
    for (const TaggedRecord& tagged : entry.evidence.records) {
      explanation["frames"].push_back(describe_record(*fault.catalog, tagged.record));
    }
    const ZoneSettings* settings = find_settings(fault.catalog->find_zone(fault.window.zone), entry.config_hash);
    explanation["rule"] = settings != nullptr ? describe_rule(*settings, entry.evidence) : OrderedJson::array();
  }
}

/// The traced records of one tick, and what ranks it.
struct TracedTick {
  Evidence evidence;
  bool is_picked_up = false;
  double largest_current_pu = 0;
  /// Of the operating elements; 0 if none operates, or a terminal is missing.
  std::int64_t largest_operate_milli_pu = 0;
};

std::map<Tick, TracedTick> collect_traced_ticks(const FaultHistory& fault, const ZoneConfig& zone) {
  std::map<TerminalId, Trace> traces = collect_traces(fault);
  std::map<Tick, TracedTick> ticks;
  for (const ZoneTerminal& member : zone.terminals) {
    for (const auto& [tick, sample] : traces[member.terminal]) {
      const TerminalRecord record{.terminal = member.terminal,
                                  .direction = sample.direction,
                                  .flags = sample.flags,
                                  .currents = sample.currents};
      TracedTick& traced = ticks[tick];
      traced.evidence.tick = tick;
      traced.evidence.records.push_back({record});
      traced.is_picked_up |= record.is_picked_up();
      for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
        traced.largest_current_pu =
            std::max(traced.largest_current_pu, get_phase_current(record.currents, phase).magnitude_pu);
      }
    }
  }
  for (auto& [tick, traced] : ticks) {
    if (traced.evidence.records.size() == zone.terminals.size()) {
      for (const DifferentialValues& values : compute_evidence_differential(zone.settings, traced.evidence)) {
        if (values.operate_milli_pu > values.threshold_milli_pu) {
          traced.largest_operate_milli_pu = std::max(traced.largest_operate_milli_pu, values.operate_milli_pu);
        }
      }
    }
  }
  return ticks;
}

/// Returns the records of the fault's strongest traced tick. Among the picked-up ticks whose current is near the
/// largest, it prefers the most terminals, and then the largest differential, since load can exceed a fault's current.
Evidence select_traced_evidence(const FaultHistory& fault, const ZoneConfig& zone) {
  constexpr double kMinCurrentShare = 0.8;
  const std::map<Tick, TracedTick> ticks = collect_traced_ticks(fault, zone);
  if (ticks.empty()) {
    return {};
  }
  const auto select_tick = [&](const auto& get_rank) -> const TracedTick& {
    return std::ranges::max_element(ticks, {}, [&](const auto& item) { return get_rank(item.second); })->second;
  };
  const auto rank_by_current = [](const TracedTick& tick) {
    return std::pair(tick.is_picked_up, tick.largest_current_pu);
  };
  const double min_current_pu = kMinCurrentShare * select_tick(rank_by_current).largest_current_pu;
  const auto rank_by_evidence = [&](const TracedTick& tick) {
    return std::tuple(tick.is_picked_up, tick.largest_current_pu >= min_current_pu, tick.evidence.records.size(),
                      tick.largest_operate_milli_pu, tick.largest_current_pu);
  };
  return select_tick(rank_by_evidence).evidence;
}

/// A refusal is logged without evidence, so its frames come from the traces, which omit `since`.
void add_traced_evidence(const FaultHistory& fault, const ZoneConfig& zone, OrderedJson& explanation) {
  const Evidence evidence = select_traced_evidence(fault, zone);
  if (evidence.records.empty()) {
    return;
  }
  explanation["frame_time"] = format_time(evidence.tick);
  for (const TaggedRecord& tagged : evidence.records) {
    explanation["frames"].emplace_back(describe_record(*fault.catalog, tagged.record))["since_ms"] = nullptr;
  }
  if (evidence.records.size() == zone.terminals.size()) {
    explanation["rule"] = describe_rule(zone.settings, evidence);
  }
}

/// The logs hold the far ends' currents of the deciding tick, but not the samples that the rule evaluates.
void add_dead_station(const FaultHistory& fault, const DeadStationConfig& station, OrderedJson& explanation) {
  std::set<std::string> refused_zones;
  for (const RefusalEntry& entry : fault.get_entries<RefusalEntry>()) {
    const ZoneConfig* zone = fault.catalog->find_zone(entry.refusal.window.zone);
    if (zone != nullptr && zone->id != fault.window.zone) {
      refused_zones.insert(zone->name);
    }
  }
  for (OrderedJson& frame : explanation["frames"]) {
    frame["since_ms"] = nullptr;
  }
  explanation["rule"].clear();
  explanation["dead_station"] = fault.catalog->get_node_name(station.substation);
  explanation["delay_start_time"] = format_time(fault.window.start - station.delay);
  explanation["dead_station_delay_ms"] = to_milliseconds(station.delay);
  explanation["refused_zones"] = refused_zones;
}

}  // namespace

std::string format_epoch(Epoch epoch) { return fmt::format("epoch {}", to_underlying(epoch)); }

std::string describe_command(const CommandEntry& entry) {
  const Duration wait = entry.interlock_wait.value;
  return format_epoch(entry.epoch) + (entry.was_staged ? ", staged decision" : "") +
         (wait > 0s ? fmt::format(", after {:.1f} ms in the interlock", to_milliseconds(wait)) : "");
}

OrderedJson make_timeline(const FaultHistory& fault) {
  std::multimap<Timestamp, OrderedJson> steps;
  const auto add_step = [&](Timestamp time, NodeId node, std::string_view step, const std::string& detail) {
    steps.emplace(time, OrderedJson{{"offset_ms", to_milliseconds(time - fault.window.start)},
                                    {"node", fault.get_node_name(node)},
                                    {"step", step},
                                    {"detail", detail}});
  };
  for (const DecisionEntry& entry : fault.get_entries<DecisionEntry>()) {
    add_step(entry.evidence_at, entry.master, "last_required_frame",
             fmt::format("tick {:+} ms", (entry.evidence.tick - fault.window.start).count()));
    if (entry.epoch != Epoch{}) {
      add_step(entry.sent_at, entry.master, entry.was_holder ? "command_sent" : "decision_staged",
               format_epoch(entry.epoch));
    }
  }
  // Retransmissions and acknowledgements repeat a verdict, which is shown once.
  std::set<std::pair<NodeId, Verdict>> shown_verdicts;
  auto commands = fault.get_entries<CommandEntry>();
  std::ranges::sort(commands, {}, &CommandEntry::time);
  for (const CommandEntry& entry : commands) {
    if (shown_verdicts.emplace(entry.substation, entry.verdict).second) {
      add_step(entry.time, entry.substation, get_name(entry.verdict), describe_command(entry));
    }
  }
  for (const OutcomeEntry& entry : fault.get_entries<OutcomeEntry>()) {
    for (const TargetResult& result : entry.results) {
      if (shown_verdicts.emplace(result.substation, result.verdict).second) {
        add_step(result.time, result.substation, get_name(result.verdict), format_epoch(result.epoch));
      }
    }
  }
  for (const RefusalEntry& entry : fault.get_own_refusals()) {
    if (entry.refusal.reason == RefusalReason::cleared_by_main) {
      add_step(entry.time, entry.reporter, get_name(entry.refusal.reason), "interrupted within the trip delay");
      continue;
    }
    const auto names = fault.catalog->get_node_names(entry.refusal.substations);
    add_step(entry.time, entry.reporter, "refused",
             fmt::format("{}{}{}", get_name(entry.refusal.reason), names.empty() ? "" : ": ", fmt::join(names, ", ")));
  }
  OrderedJson timeline = OrderedJson::array();
  for (auto& [time, step] : steps) {
    timeline.push_back(std::move(step));
  }
  return timeline;
}

OrderedJson explain_fault(const FaultHistory& fault) {
  OrderedJson explanation = summarize_fault(fault);
  explanation["config_hash"] = nullptr;
  explanation["frame_time"] = nullptr;
  explanation["frames"] = OrderedJson::array();
  explanation["rule"] = OrderedJson::array();
  explanation["timeline"] = make_timeline(fault);
  add_evidence(fault, fault.get_entries<CommandEntry>(), explanation);
  add_evidence(fault, fault.get_entries<DecisionEntry>(), explanation);
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  if (zone != nullptr && fault.decision_copy_count == 0) {
    add_traced_evidence(fault, *zone, explanation);
  }
  if (zone != nullptr && zone->dead_station) {
    add_dead_station(fault, *zone->dead_station, explanation);
  }
  return explanation;
}

OrderedJson explain_fault(MergedHistory& history, const FaultHistory& fault) {
  std::map<std::string, OrderedJson> base_currents_a;
  for (const HistorySource& source : history.get_readable_sources()) {
    const Tick start = fault.window.start;
    for (const RecordingEntry& entry :
         read_entry_range(source, std::max(start - kMaxRecordingLength, Tick{}), start).get_entries<RecordingEntry>()) {
      base_currents_a[fault.catalog->get_terminal_name(entry.terminal)] = get_base_current_a(entry.base_volts / 1000.0);
    }
  }
  OrderedJson explanation = explain_fault(fault);
  for (OrderedJson& frame : explanation["frames"]) {
    frame["base_current_a"] = base_currents_a[frame["terminal"]];
  }
  explanation.update(describe_completeness(history));
  return explanation;
}

}  // namespace wabp

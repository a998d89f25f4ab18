#include "testbed/checker/report_json.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "testbed/checker/checker.hpp"

namespace wabp {
namespace {

constexpr int kReportVersion = 1;

constexpr std::array<std::string_view, 7> kPromiseTitles{"a trip needs the current epoch and every required frame",
                                                         "breakers never receive conflicting decisions",
                                                         "logged decisions survive, unchanged",
                                                         "each fault is decided on time, or reported late or refused",
                                                         "only one master holds authority, and only it commands",
                                                         "no healthy element is tripped",
                                                         "blocks hold, and identifiers keep their meaning"};

std::string format_promise(Promise promise) { return fmt::format("P{}", to_underlying(promise)); }

template <class T, class Convert>
ReportJson convert_optional(const std::optional<T>& value, Convert convert) {
  return value ? ReportJson(convert(*value)) : ReportJson();
}

template <class Items, class Convert>
ReportJson convert_items(const Items& items, Convert convert) {
  ReportJson array = ReportJson::array();
  for (const auto& item : items) {
    array.push_back(convert(item));
  }
  return array;
}

ReportJson to_json_ms(const std::optional<Duration>& duration) { return convert_optional(duration, to_milliseconds); }

ReportJson find_late_reason(const FaultReport& fault) {
  if (fault.outcome != FaultOutcome::late) {
    return nullptr;
  }
  if (fault.latency) {
    return "accepted_late";
  }
  return fault.rejection ? get_name(*fault.rejection) : "not_received";
}

ReportJson find_refusal_reason(std::optional<RefusalReason> reason, std::optional<Verdict> inhibition) {
  return inhibition ? ReportJson(get_name(*inhibition)) : convert_optional(reason, get_name<RefusalReason>);
}

ReportJson make_outcome_counts(const std::vector<FaultOutcome>& outcomes) {
  ReportJson counts;
  for_each_enumerator<FaultOutcome>(
      [&](FaultOutcome outcome) { counts[std::string(get_name(outcome))] = std::ranges::count(outcomes, outcome); });
  return counts;
}

ReportJson make_fault_json(const RunFacts& facts, const InjectedFault& fault, const FaultReport& result) {
  const auto get_node_name = [&](NodeId node) { return facts.get_node_name(node); };
  const auto get_terminal_name = [&](TerminalId terminal) { return facts.get_terminal_name(terminal); };
  const ZoneConfig& zone = facts.get_zone(fault.zone);
  const FaultPeriod& period = fault.periods.at(0);
  return {{"event_index", fault.event_index},
          {"area", to_underlying(result.area)},
          {"element", zone.name},
          {"at_ms", facts.to_scenario_ms(period.from)},
          {"outcome", get_name(result.outcome)},
          {"latency_ms", to_json_ms(result.latency)},
          {"first_evidence_latency_ms", to_json_ms(result.first_evidence_latency)},
          {"inception_latency_ms", to_json_ms(result.inception_latency)},
          {"detection_time_ms", to_json_ms(result.detection_time)},
          {"path_delay_ms", to_json_ms(result.path_delay)},
          {"interlock_wait_ms", to_json_ms(result.interlock_wait)},
          {"frame_path_delay_ms", to_json_ms(result.frame_path_delay)},
          {"master_latency_us",
           convert_optional(result.master_latency,
                            [](Duration latency) { return latency / std::chrono::duration<double, std::micro>(1); })},
          {"epoch", convert_optional(result.epoch, to_underlying<Epoch>)},
          {"saved", result.is_saved},
          {"master", convert_optional(result.master, get_node_name)},
          {"staged", result.was_staged},
          {"name", fault.name},
          {"element_kind", get_name(zone.kind)},
          {"substations", convert_items(get_substations(zone.terminals), get_node_name)},
          {"type", fault.type},
          {"position", fault.position},
          {"resistance_ohm", fault.resistance_ohm},
          {"refusal_reason", find_refusal_reason(result.refusal_reason, result.inhibition)},
          {"late_reason", find_late_reason(result)},
          {"missing_substations", convert_items(result.missing_substations, get_node_name)},
          {"miss_cause", result.miss_cause.empty() ? ReportJson() : ReportJson(result.miss_cause)},
          {"miss_stage", convert_optional(result.miss_stage, get_name<MissStage>)},
          {"necessary_breakers", convert_items(result.necessary_breakers, get_terminal_name)},
          {"tripped_breakers", convert_items(result.tripped_breakers, get_terminal_name)},
          {"locked_out_breakers", convert_items(fault.locked_out_breakers, get_terminal_name)},
          {"stuck_breaker", convert_optional(fault.stuck_breaker, get_terminal_name)},
          {"cleared_by", get_name(period.cleared_by)},
          {"clearing_time_ms",
           convert_optional(period.until, [&](Timestamp until) { return to_milliseconds(until - period.from); })},
          {"later_stages", convert_items(result.later_stages, [](const StageReport& stage) {
             return ReportJson{{"kind", get_name(stage.kind)},
                               {"outcome", get_name(stage.outcome)},
                               {"reason", find_refusal_reason(stage.refusal_reason, stage.inhibition)},
                               {"latency_ms", to_json_ms(stage.latency)}};
           })}};
}

ReportJson make_handover_json(const RunFacts& facts, const Handover& handover) {
  return {{"area", to_underlying(handover.area)},
          {"at_ms", facts.to_scenario_ms(handover.at)},
          {"epoch", to_underlying(handover.epoch)},
          {"gap_ms", to_milliseconds(handover.gap)},
          {"cause", get_name(handover.cause)},
          {"master", facts.get_node_name(get_epoch_master(facts.get_area(handover.area), handover.epoch))},
          {"needless", handover.is_needless}};
}

/// Summarizes the faults and handovers of `area`, or of all areas.
ReportJson make_summary_json(const RunRecord& record, const Report& report, std::optional<AreaId> area) {
  std::vector<FaultOutcome> outcomes;
  std::vector<FaultOutcome> stage_outcomes;
  std::map<std::optional<MissStage>, std::size_t> stage_counts;
  LatencySamples latencies;
  LatencySamples first_evidence_latencies;
  LatencySamples inception_latencies;
  LatencySamples latencies_above_path;
  LatencySamples master_latencies(1us);
  for (const FaultReport& fault : report.faults) {
    if (fault.area != area.value_or(fault.area)) {
      continue;
    }
    outcomes.push_back(fault.outcome);
    ++stage_counts[fault.miss_stage];
    std::ranges::transform(fault.later_stages, std::back_inserter(stage_outcomes), &StageReport::outcome);
    latencies.add_fault(fault.outcome, fault.latency);
    first_evidence_latencies.add_fault(fault.outcome, fault.first_evidence_latency);
    inception_latencies.add_fault(fault.outcome, fault.inception_latency);
    latencies_above_path.add_fault(
        fault.outcome, fault.latency.value_or(0s) - fault.path_delay.value_or(0s) - fault.interlock_wait.value_or(0s));
    master_latencies.add_fault(fault.outcome, fault.master_latency);
  }
  ReportJson summary;
  if (area) {
    summary["area"] = to_underlying(*area);
  }
  summary["fault_count"] = outcomes.size();
  summary.update(make_outcome_counts(outcomes));
  summary["refused_as_unexplained_count"] = std::ranges::count_if(report.faults, [&](const FaultReport& fault) {
    return fault.area == area.value_or(fault.area) && fault.is_refused_as_unexplained();
  });
  const double due_count = static_cast<double>(outcomes.size()) - summary["cleared_by_main"].get<double>();
  summary["on_time_share"] = due_count == 0 ? ReportJson() : ReportJson(summary["on_time"].get<double>() / due_count);
  summary["later_stage_count"] = stage_outcomes.size();
  summary["later_stages"] = make_outcome_counts(stage_outcomes);
  summary["probe"] = make_probe_json(record, area);
  for_each_enumerator<MissStage>(
      [&](MissStage stage) { summary["miss_stages"][std::string(get_name(stage))] = stage_counts[stage]; });
  summary["latency_ms"] = latencies.summarize();
  summary["first_evidence_latency_ms"] = first_evidence_latencies.summarize();
  summary["inception_latency_ms"] = inception_latencies.summarize();
  summary["latency_above_path_ms"] = latencies_above_path.summarize();
  summary["master_latency_us"] = master_latencies.summarize();
  const auto is_in_area = [&](const Handover& handover) { return handover.area == area.value_or(handover.area); };
  summary["handover_count"] = std::ranges::count_if(report.handovers, is_in_area);
  summary["needless_handover_count"] = std::ranges::count_if(
      report.handovers, [&](const Handover& handover) { return is_in_area(handover) && handover.is_needless; });
  return summary;
}

ReportJson make_promises_json(const Report& report) {
  ReportJson promises = ReportJson::array();
  for_each_enumerator<Promise>([&](Promise promise) {
    const auto violation_count = std::ranges::count(report.violations, promise, &Violation::promise);
    // An invalid run can show that a promise was violated, but not that it was kept.
    const char* verdict_without_violation = report.invalid_reasons.empty() ? "kept" : "not_judged";
    promises.push_back({{"promise", format_promise(promise)},
                        {"title", kPromiseTitles.at(to_underlying(promise) - 1)},
                        {"violation_count", violation_count},
                        {"verdict", violation_count > 0 ? "violated" : verdict_without_violation}});
  });
  return promises;
}

ReportJson make_order_json(const RunFacts& facts, const OrderRecord& record) {
  const auto to_json_time = [&](std::optional<Timestamp> time) {
    return convert_optional(time, [&](Timestamp value) { return facts.to_scenario_ms(value); });
  };
  return {{"event_index", record.event_index},
          {"action", get_name(record.order.action)},
          {"area", to_underlying(record.order.area)},
          {"scope", get_name(record.order.scope)},
          {"target", facts.format_order_target(record.order)},
          {"at_ms", to_json_time(record.order.issued_at)},
          {"confirmed_ms", to_json_time(record.confirmed_at)},
          {"masters", convert_items(record.answers, [&](const OrderAnswer& answer) {
             return ReportJson{{"name", facts.get_node_name(answer.master)},
                               {"accepted_ms", to_json_time(answer.accepted_at)}};
           })}};
}

ReportJson make_master_json(const RunFacts& facts, const MasterTraffic& traffic) {
  constexpr double kMbitPerByte = 8e-6;
  // A record of release 0.6.0 or earlier has no loads.
  const auto to_json = [&](auto value) {
    return facts.record.traffic.master_loads.empty() ? ReportJson() : ReportJson(value);
  };
  return {{"name", facts.get_node_name(traffic.master)},
          {"peak_frames_per_second", traffic.peak_frames_per_second},
          {"received_datagrams_per_second", to_json(traffic.datagrams_per_second)},
          {"received_mbit_per_second", to_json(kMbitPerByte * traffic.bytes_per_second)},
          {"peak_received_datagrams_per_second", to_json(traffic.peak_datagrams_per_second)},
          {"peak_received_mbit_per_second", to_json(kMbitPerByte * static_cast<double>(traffic.peak_bytes_per_second))},
          {"inbound_queue_drop_count", to_json(traffic.inbound_queue_drop_count)},
          {"outbound_queue_drop_count", to_json(traffic.outbound_queue_drop_count)}};
}

ReportJson make_events_json(const RunFacts& facts) {
  const auto get_node_name = [&](NodeId node) { return facts.get_node_name(node); };
  const auto get_time = [&](Timestamp time) { return facts.to_scenario_ms(time); };
  const auto make_event_json = [&](const InjectedEvent& event) {
    return ReportJson{{"event_index", event.event_index},
                      {"action", get_name(event.action)},
                      {"area", to_underlying(event.area)},
                      {"at_ms", get_time(event.at)},
                      {"until_ms", convert_optional(event.until, get_time)},
                      {"targets", convert_items(event.targets, get_node_name)},
                      {"peers", convert_items(event.peers, get_node_name)}};
  };
  ReportJson events = convert_items(facts.record.events, make_event_json);
  const std::vector<AreaConfig>& areas = facts.description.topology.areas;
  for (const InstrumentFailure& failure : facts.record.grid.instrument_failures) {
    const NodeId substation = facts.get_substation(failure.terminal);
    const auto area = std::ranges::find_if(
        areas, [&](const AreaConfig& candidate) { return std::ranges::count(candidate.substations, substation) > 0; });
    events.push_back(make_event_json({.area = area == areas.end() ? AreaId{} : area->id,
                                      .targets = {substation},
                                      .at = failure.from,
                                      .until = failure.until}));
    events.back().update({{"event_index", nullptr},
                          {"action", "instrument_failure"},
                          {"kind", failure.kind},
                          {"terminal", facts.get_terminal_name(failure.terminal)}});
  }
  return events;
}

}  // namespace

ReportJson make_report_json(const RunRecord& record, const Report& report) {
  const RunFacts facts(record);
  const RunDescription& description = facts.description;
  const std::vector<AreaConfig>& areas = description.topology.areas;
  ReportJson json{
      {"version", kReportVersion},
      {"scenario", description.scenario_name},
      {"seed", description.seed},
      {"virtual_time", description.is_virtual_time},
      {"delay_mode", description.is_virtual_time ? ReportJson() : ReportJson(get_name(description.delay_mode))},
      {"strict", report.is_strict},
      {"exit_status", get_exit_status(report)},
      {"duration_ms", facts.to_scenario_ms(description.ended_at)},
      {"deadline_ms", to_milliseconds(areas.at(0).timing.command_deadline)},
      {"process_count", report.process_count},
      {"peak_frames_per_second", report.peak_frames_per_second},
      {"excused_refusal_count", report.excused_refusal_count},
      {"healthy_refusal_count", report.healthy_refusal_count},
      {"unsaved_decision_count", report.unsaved_decision_count},
      {"confirmation_count", report.confirmation_count},
      {"unchecked_confirmation_count", report.unchecked_confirmation_count},
      {"trip_count", std::ranges::count(record.grid.breaker_operations, TripOrigin::wabp, &BreakerOperation::origin)},
      {"promises", make_promises_json(report)},
      {"violations",
       convert_items(report.violations,
                     [](const Violation& violation) {
                       return ReportJson{{"promise", format_promise(violation.promise)}, {"detail", violation.detail}};
                     })},
      {"invalid_reasons", report.invalid_reasons},
      {"notes", report.notes},
      {"summary", make_summary_json(record, report, std::nullopt)},
      {"areas",
       convert_items(areas, [&](const AreaConfig& area) { return make_summary_json(record, report, area.id); })},
      {"masters",
       convert_items(report.masters, [&](const MasterTraffic& traffic) { return make_master_json(facts, traffic); })},
      {"handovers",
       convert_items(report.handovers, [&](const Handover& handover) { return make_handover_json(facts, handover); })},
      {"events", make_events_json(facts)},
      {"orders", convert_items(record.orders, [&](const OrderRecord& order) { return make_order_json(facts, order); })},
      {"testbed", make_testbed_json(facts)},
      {"bandwidth", make_bandwidth_json(facts)}};
  ReportJson& faults = json["faults"] = ReportJson::array();
  for (std::size_t index = 0; index < report.faults.size(); ++index) {
    faults.push_back(make_fault_json(facts, record.grid.faults[index], report.faults[index]));
  }
  return json;
}

}  // namespace wabp

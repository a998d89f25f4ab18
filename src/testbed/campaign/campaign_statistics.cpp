#include "planning/planner/described_json.hpp"
#include "testbed/campaign/campaign.hpp"

namespace wabp {
namespace {

constexpr Duration kEligiblePathDelayLimit = 14ms;

double compute_percent(std::size_t part, std::size_t total) {
  return 100.0 * static_cast<double>(part) / static_cast<double>(total);
}

void add_fault(CampaignStatistics& statistics, const FaultReport& fault) {
  ++statistics.fault_count;
  ++statistics.outcome_counts[fault.outcome];
  statistics.refused_as_unexplained_count += fault.is_refused_as_unexplained() ? 1 : 0;
  statistics.inhibited_fault_count += fault.inhibition ? 1 : 0;
  if (is_eligible(fault)) {
    ++statistics.eligible_count;
    statistics.eligible_on_time_count += fault.outcome == FaultOutcome::on_time ? 1 : 0;
  }
  statistics.latencies.add_fault(fault.outcome, fault.latency);
  statistics.first_evidence_latencies.add_fault(fault.outcome, fault.first_evidence_latency);
  statistics.inception_latencies.add_fault(fault.outcome, fault.inception_latency);
}

void add_zone_moves(ZoneMoveCounts& total, const ZoneMoveCounts& counts) {
  for (const auto member :
       {&ZoneMoveCounts::commit_count, &ZoneMoveCounts::abort_count, &ZoneMoveCounts::crash_count,
        &ZoneMoveCounts::node_kill_count, &ZoneMoveCounts::lost_disk_count, &ZoneMoveCounts::moved_trip_count}) {
    total.*member += counts.*member;
  }
  total.max_arming_time_ms = std::max(total.max_arming_time_ms, counts.max_arming_time_ms);
}

}  // namespace

bool is_eligible(const FaultReport& fault) {
  return fault.outcome != FaultOutcome::undetectable && fault.outcome != FaultOutcome::cleared_by_main &&
         !fault.inhibition && fault.path_delay.value_or(Duration{}) < kEligiblePathDelayLimit;
}

void add_campaign_run(CampaignStatistics& statistics, const CampaignRun& run) {
  const Report& report = run.report;
  ++statistics.run_count;
  statistics.handover_count += report.handovers.size();
  statistics.needless_handover_count +=
      static_cast<std::size_t>(std::ranges::count_if(report.handovers, &Handover::is_needless));
  statistics.order_count += report.order_count;
  statistics.confirmed_order_count += report.confirmed_order_count;
  statistics.unplaced_event_count += report.invalid_reasons.size();
  statistics.excused_refusal_count += report.excused_refusal_count;
  statistics.unexecuted_wrong_decision_count += report.unexecuted_wrong_decision_count;
  statistics.max_recovery_time = std::max(statistics.max_recovery_time, run.recovery_time);
  add_zone_moves(statistics.zone_moves, run.zone_moves);
  for (const auto member : {&DeadStationCounts::fault_count, &DeadStationCounts::on_time_count,
                            &DeadStationCounts::isolated_count, &DeadStationCounts::cleared_count}) {
    statistics.dead_stations.*member += run.dead_stations.*member;
  }
  if (!run.failures.empty()) {
    statistics.failed_seeds.push_back(run.seed);
  }
  std::map<AreaId, std::vector<FaultOutcome>> outcomes_by_area;
  for (const FaultReport& fault : report.faults) {
    add_fault(statistics, fault);
    outcomes_by_area[fault.area].push_back(fault.outcome);
  }
  for (const auto& [area, outcomes] : outcomes_by_area) {
    const auto on_time_count = static_cast<std::size_t>(std::ranges::count(outcomes, FaultOutcome::on_time));
    statistics.worst_area_on_time_percent =
        std::min(statistics.worst_area_on_time_percent, compute_percent(on_time_count, outcomes.size()));
  }
}

nlohmann::ordered_json make_campaign_json(const CampaignStatistics& statistics) {
  nlohmann::ordered_json outcomes;
  for_each_enumerator<FaultOutcome>([&](FaultOutcome outcome) {
    const auto entry = statistics.outcome_counts.find(outcome);
    outcomes[std::string(get_name(outcome))] = entry == statistics.outcome_counts.end() ? 0 : entry->second;
  });
  return {{"run_count", statistics.run_count},
          {"failed_seeds", statistics.failed_seeds},
          {"fault_count", statistics.fault_count},
          {"handover_count", statistics.handover_count},
          {"needless_handover_count", statistics.needless_handover_count},
          {"order_count", statistics.order_count},
          {"confirmed_order_count", statistics.confirmed_order_count},
          {"inhibited_fault_count", statistics.inhibited_fault_count},
          {"unplaced_event_count", statistics.unplaced_event_count},
          // The checker excuses none. The key stays for the readers of version 1.
          {"excused_healthy_trip_count", 0},
          {"excused_refusal_count", statistics.excused_refusal_count},
          {"unexecuted_wrong_decision_count", statistics.unexecuted_wrong_decision_count},
          {"max_recovery_ms", to_milliseconds(statistics.max_recovery_time)},
          {"zone_moves", encode_json(statistics.zone_moves)},
          {"dead_stations", encode_json(statistics.dead_stations)},
          {"outcomes", outcomes},
          {"refused_as_unexplained_count", statistics.refused_as_unexplained_count},
          {"on_time_percent", compute_percent(outcomes["on_time"], statistics.fault_count)},
          {"eligible_count", statistics.eligible_count},
          {"eligible_on_time_count", statistics.eligible_on_time_count},
          {"eligible_on_time_percent", compute_percent(statistics.eligible_on_time_count, statistics.eligible_count)},
          {"worst_area_on_time_percent", statistics.worst_area_on_time_percent},
          {"latency_ms", statistics.latencies.summarize()},
          {"first_evidence_latency_ms", statistics.first_evidence_latencies.summarize()},
          {"inception_latency_ms", statistics.inception_latencies.summarize()}};
}

}  // namespace wabp

#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "testbed/campaign/campaign_scenarios.hpp"
#include "testbed/checker/checker.hpp"
#include "testbed/checker/latency_samples.hpp"
#include "testbed/simulation/simulation.hpp"
#include "testbed/zone_moves/zone_move_run.hpp"

namespace wabp {

struct CampaignOptions {
  FailureClass failure_class = FailureClass::mixed;
  AreaSizes area_sizes;
  /// See Scenario. Default: the runs have two cores, one core and a mixture in turn.
  std::optional<double> one_core_percent;
  /// The runs take consecutive seeds until all minimums are reached, or `max_failure_count` runs have failed.
  std::uint64_t first_seed = 1;
  std::size_t min_run_count = 1;
  std::size_t min_fault_count = 0;
  std::size_t min_handover_count = 0;
  std::size_t min_order_count = 0;
  std::size_t max_failure_count = 100;
  std::size_t thread_count = 1;
  CheckOptions check;

  bool has_event_minimum() const { return min_fault_count > 0 || min_handover_count > 0 || min_order_count > 0; }
};

/// Of the faults that list the dead-station stage.
struct DeadStationCounts {
  std::size_t fault_count = 0;
  std::size_t on_time_count = 0;
  /// The stage was on time, and its breakers opened within 100 ms after the delay.
  std::size_t isolated_count = 0;
  /// The fault ended then too, because no generator in the station feeds it.
  std::size_t cleared_count = 0;
};
BOOST_DESCRIBE_STRUCT(DeadStationCounts, (), (fault_count, on_time_count, isolated_count, cleared_count))

struct CampaignRun {
  std::uint64_t seed = 0;
  /// Reproduces the run.
  std::string scenario_text;
  Report report;
  /// Each violation, and whatever had not recovered at the end.
  std::vector<std::string> failures;
  /// Describes each eligible fault that was not on time, each wrong decision that is no violation, and in a classic
  /// scenario each event that was not placed.
  std::vector<std::string> misses;
  /// See SimulationResult.
  Duration recovery_time{};
  ZoneMoveCounts zone_moves;
  DeadStationCounts dead_stations;
};

struct CampaignStatistics {
  std::size_t run_count = 0;
  std::size_t fault_count = 0;
  std::size_t handover_count = 0;
  std::size_t needless_handover_count = 0;
  std::size_t order_count = 0;
  std::size_t confirmed_order_count = 0;
  /// Faults whose trip an order inhibited at a breaker.
  std::size_t inhibited_fault_count = 0;
  std::size_t refused_as_unexplained_count = 0;
  /// Random events for which there was no target, such as the kill of a master that was down.
  std::size_t unplaced_event_count = 0;
  /// See Report.
  std::size_t unexecuted_wrong_decision_count = 0;
  std::size_t excused_refusal_count = 0;
  std::map<FaultOutcome, std::size_t> outcome_counts;
  /// Detectable faults, except those with a command path of 14 ms or more and those that an order inhibited.
  std::size_t eligible_count = 0;
  std::size_t eligible_on_time_count = 0;
  /// The lowest share of on-time faults among all faults of one area in one run.
  double worst_area_on_time_percent = 100;
  LatencySamples latencies;
  LatencySamples first_evidence_latencies;
  LatencySamples inception_latencies;
  Duration max_recovery_time{};
  std::vector<std::uint64_t> failed_seeds;
  ZoneMoveCounts zone_moves;
  DeadStationCounts dead_stations;
};

bool is_eligible(const FaultReport& fault);

CampaignRun execute_campaign_run(const CampaignOptions& options, std::uint64_t seed,
                                 const SimulationOptions& simulation = {});

void add_campaign_run(CampaignStatistics& statistics, const CampaignRun& run);
nlohmann::ordered_json make_campaign_json(const CampaignStatistics& statistics);

using CampaignObserver = std::function<void(const CampaignRun& run, const CampaignStatistics& statistics)>;

/// Calls `observer` after each run, in order of seeds. The result does not depend on `options.thread_count`.
CampaignStatistics run_campaign(const CampaignOptions& options, const CampaignObserver& observer);

}  // namespace wabp

#include "testbed/campaign/campaign.hpp"

#include <fmt/core.h>
#include <atomic>
#include <future>
#include <mutex>

#include "testbed/campaign/scenario_builder.hpp"

namespace wabp {
namespace {

std::string format_miss(const RunRecord& record, std::size_t fault_index, const FaultReport& fault) {
  const Duration at = record.grid.faults[fault_index].periods.front().from - record.description->started_at;
  return fmt::format("fault {} at {} ms is {} (path delay {:.2f} ms, refusal reason: {}, injected cause: {})",
                     fault_index, to_milliseconds(at), get_name(fault.outcome),
                     to_milliseconds(fault.path_delay.value_or(Duration{})),
                     fault.refusal_reason ? get_name(*fault.refusal_reason) : "none",
                     fault.miss_cause.empty() ? "none" : fault.miss_cause);
}

void judge_run(const SimulationResult& result, FailureClass failure_class, CampaignRun& run) {
  for (const Violation& violation : run.report.violations) {
    run.failures.push_back(fmt::format("P{}: {}", to_underlying(violation.promise), violation.detail));
  }
  for (std::size_t index = 0; index < run.report.faults.size(); ++index) {
    const FaultReport& fault = run.report.faults[index];
    const bool is_probe = result.record.grid.faults[index].name == kProbeFaultName;
    if (!(is_eligible(fault) || (is_probe && fault.inhibition)) || fault.outcome == FaultOutcome::on_time) {
      continue;
    }
    run.misses.push_back(format_miss(result.record, index, fault));
    // Only a burst of random loss can delay a probe.
    if (is_probe && (fault.outcome != FaultOutcome::late || fault.miss_cause.empty())) {
      run.failures.push_back("recovery: " + run.misses.back());
    }
  }
  if (run.report.unexecuted_wrong_decision_count > 0) {
    std::ranges::copy(run.report.notes, std::back_inserter(run.misses));
  }
  if (failure_class == FailureClass::classic) {
    std::ranges::copy(run.report.invalid_reasons, std::back_inserter(run.misses));
  }
  if (run.report.faults.empty()) {
    run.failures.emplace_back("start-up: no fault was injected");
  }
}

void count_dead_stations(const RunRecord& record, Duration delay, CampaignRun& run) {
  constexpr Duration kMaxClearingTime = 100ms;
  for (std::size_t index = 0; index < run.report.faults.size(); ++index) {
    const std::vector<StageReport>& stages = run.report.faults[index].later_stages;
    const auto stage = std::ranges::find(stages, DemandKind::dead_station, &StageReport::kind);
    if (stage == stages.end()) {
      continue;
    }
    const FaultPeriod& period = record.grid.faults[index].periods.front();
    const bool is_on_time = stage->outcome == FaultOutcome::on_time;
    ++run.dead_stations.fault_count;
    run.dead_stations.on_time_count += is_on_time ? 1 : 0;
    const Timestamp limit = period.from + delay + kMaxClearingTime;
    const auto has_opened = [&](TerminalId breaker) {
      return std::ranges::any_of(record.grid.breaker_operations, [&](const BreakerOperation& operation) {
        return operation.breaker == breaker && operation.tripped_at > period.from &&
               operation.opened_at.value_or(kNever) <= limit;
      });
    };
    const bool is_isolated = is_on_time && std::ranges::all_of(run.report.faults[index].tripped_breakers, has_opened);
    run.dead_stations.isolated_count += is_isolated ? 1 : 0;
    run.dead_stations.cleared_count += is_on_time && period.until.value_or(kNever) <= limit ? 1 : 0;
  }
}

void judge_recovery(const SimulationResult& result, CampaignRun& run) {
  const auto probe_count = std::ranges::count(result.record.grid.faults, kProbeFaultName, &InjectedFault::name);
  const auto area_count = std::ssize(result.record.description->topology.areas);
  if (probe_count != area_count) {
    run.failures.push_back(fmt::format("recovery: {} of {} probe faults were placed", probe_count, area_count));
  }
  for (const std::string& degradation : result.degradations) {
    run.failures.push_back("recovery: " + degradation);
  }
  if (run.report.unsaved_decision_count > 0) {
    run.failures.push_back(
        fmt::format("recovery: {} decisions are in one master's log only", run.report.unsaved_decision_count));
  }
}

bool is_complete(const CampaignOptions& options, const CampaignStatistics& statistics) {
  return statistics.failed_seeds.size() >= options.max_failure_count ||
         (statistics.run_count >= options.min_run_count && statistics.fault_count >= options.min_fault_count &&
          statistics.handover_count >= options.min_handover_count && statistics.order_count >= options.min_order_count);
}

}  // namespace

CampaignRun execute_campaign_run(const CampaignOptions& options, std::uint64_t seed,
                                 const SimulationOptions& simulation) {
  const FailureClass failure_class = options.failure_class;
  CampaignRun run{.seed = seed,
                  .scenario_text = add_ct_cores(generate_scenario(failure_class, seed, options.area_sizes), seed,
                                                options.one_core_percent)};
  try {
    const Scenario scenario = parse_scenario(run.scenario_text, fmt::format("{}-{}", get_name(failure_class), seed));
    if (failure_class == FailureClass::zone_move) {
      ZoneMoveResult moves = simulate_zone_moves(scenario, make_plan_exclusively(scenario));
      run.report.order_count = moves.order_count;
      run.report.confirmed_order_count = moves.confirmed_order_count;
      run.failures = std::move(moves.failures);
      run.zone_moves = moves.counts;
      return run;
    }
    SimulationOptions simulation_options = simulation;
    simulation_options.checks_recovery = true;
    const SimulationResult result = simulate_scenario(scenario, make_plan_exclusively(scenario), simulation_options);
    run.recovery_time = result.recovery_time;
    run.report = check_run(result.record, options.check);
    judge_run(result, failure_class, run);
    count_dead_stations(result.record, scenario.dead_station_delay.value_or(0ms), run);
    if (failure_class == FailureClass::mixed || failure_class == FailureClass::two_networks) {
      judge_recovery(result, run);
    }
    for (const std::string& defect : result.recovery_defects) {
      run.failures.push_back(fmt::format("recovery: a minute after the last failure, {}", defect));
    }
  } catch (const std::exception& error) {
    run.failures.push_back(fmt::format("exception: {}", error.what()));
  }
  return run;
}

CampaignStatistics run_campaign(const CampaignOptions& options, const CampaignObserver& observer) {
  std::mutex mutex;
  CampaignStatistics statistics;
  std::size_t started_count = 0;
  std::map<std::size_t, CampaignRun> finished_runs;
  const bool has_fixed_run_count = !options.has_event_minimum();
  // The last runs, which are often the largest, share the threads that have ended.
  std::atomic<std::size_t> active_thread_count = options.thread_count;
  const SimulationOptions simulation{.get_thread_limit = [&] { return options.thread_count / active_thread_count; }};
  const auto execute_runs = [&] {
    std::unique_lock lock(mutex);
    while (!is_complete(options, statistics) && !(has_fixed_run_count && started_count == options.min_run_count)) {
      const std::size_t run_index = started_count++;
      lock.unlock();
      CampaignRun run = execute_campaign_run(options, options.first_seed + run_index, simulation);
      lock.lock();
      finished_runs.emplace(run_index, std::move(run));
      while (!is_complete(options, statistics) && finished_runs.contains(statistics.run_count)) {
        const auto entry = finished_runs.extract(statistics.run_count);
        add_campaign_run(statistics, entry.mapped());
        observer(entry.mapped(), statistics);
      }
    }
    --active_thread_count;
  };
  std::vector<std::future<void>> workers(options.thread_count);
  std::generate(workers.begin(), workers.end(), [&] { return std::async(std::launch::async, execute_runs); });
  for (std::future<void>& worker : workers) {
    worker.get();
  }
  return statistics;
}

}  // namespace wabp

// Runs closed-loop workloads over many seeds and prints how each fault ended.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "common/core/errors.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "protection/closed_loop/harness/assessment.hpp"
#include "protection/closed_loop/harness/workloads.hpp"

namespace wabp {
namespace {

struct StudyOptions {
  std::string workload_name;
  GridSpecification grid;
  CtCores cores = CtCores::two;
  bool uses_fourier_filter = false;
  std::optional<double> zipf_exponent;
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  int duration_s = 20;
  std::optional<int> round_trip_ms;
  std::optional<ZoneId> traced_zone;
};

void print_times(std::string_view end, std::string_view group, std::vector<double> times_ms) {
  if (times_ms.empty()) {
    return;
  }
  std::ranges::sort(times_ms);
  const auto get_percentile = [&](std::size_t percent) { return times_ms[(times_ms.size() * percent + 99) / 100 - 1]; };
  const auto timely_count =
      std::ranges::upper_bound(times_ms, to_milliseconds(TimingSettings{}.command_deadline)) - times_ms.begin();
  fmt::print(
      "inception until {}, {} {} faults of at most 30 ohm: p50 {} ms, p99 {} ms, max {} ms; {} within the deadline\n",
      end, times_ms.size(), group, get_percentile(50), get_percentile(99), times_ms.back(), timely_count);
}

void print_record_counts(const RecordCounts& counts) {
  const auto get_mean = [&](std::size_t sum) { return static_cast<double>(sum) / static_cast<double>(counts.records); };
  fmt::print(
      "records of the first run: {:.1f} bytes; with voltages {:.2f}%, through bounds {:.2f}%, another core {:.2f}%\n",
      get_mean(counts.bytes), 100 * get_mean(counts.with_voltages), 100 * get_mean(counts.with_through_bounds),
      100 * get_mean(counts.with_other_currents));
}

void run_study(const StudyOptions& options) {
  const std::optional<WorkloadKind> kind = parse_enum<WorkloadKind>(options.workload_name);
  if (!kind) {
    throw InputError(fmt::format("unknown workload '{}'", options.workload_name));
  }
  Assessment assessment;
  for (std::uint64_t seed = options.first_seed; seed < options.first_seed + options.seed_count; ++seed) {
    const Plan plan = make_scenario_plan(options.grid, seed, std::nullopt);
    Workload workload = make_workload(*kind, plan, 1s * options.duration_s, seed);
    workload.cores = options.cores;
    workload.uses_fourier_filter = options.uses_fourier_filter;
    for (GridEvent& event : workload.events) {
      if (auto* storm = std::get_if<StormAction>(&event.action)) {
        storm->zipf_exponent = options.zipf_exponent.value_or(storm->zipf_exponent);
      }
    }
    if (options.round_trip_ms) {
      workload.interlock_round_trip = *options.round_trip_ms * 1ms;
    }
    workload.traced_zone = options.traced_zone;
    const LoopHistory history = run_closed_loop(plan, workload, seed);
    assessment.add_history(plan, history);
    if (seed == options.first_seed) {
      print_record_counts(history.sent_records);
    }
    if (!assessment.details.empty()) {
      fmt::print("seed {}\n{}", seed, std::exchange(assessment.details, {}));
    }
  }
  fmt::print("{}:", options.workload_name);
  for (const auto& [finding, count] : assessment.counts) {
    fmt::print(" {}={}", get_name(finding), count);
  }
  fmt::print("\nbolted line faults by pickup time:");
  for (const auto& [pickup_ms, count] : assessment.bolted_pickup_counts) {
    fmt::print(" {}ms={}", pickup_ms, count);
  }
  fmt::print("\n");
  print_times("the deciding frame", "single", assessment.single_evidence_times_ms);
  print_times("the deciding frame", "overlapping", assessment.overlapping_evidence_times_ms);
  if (options.round_trip_ms) {
    print_times("the last trip signal", "detectable", assessment.signal_times_ms);
  }
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) try {
  wabp::StudyOptions options;
  CLI::App app("Closed-loop study of the fault rule");
  app.add_option("workload", options.workload_name, "A WorkloadKind, such as storm")->required();
  app.add_option("--substations", options.grid.substation_count, "Size of the generated grid");
  app.add_option("--case", options.grid.case_path, "Grid file or directory, in place of a generated grid");
  app.add_option("--cores", options.cores, "Cores of each CT: 1, 2 (default) or mixed")
      ->transform(CLI::CheckedTransformer(wabp::get_cores_option_values()));
  app.add_flag("--fourier", options.uses_fourier_filter, "Estimate phasors from waveforms, as with Sampled Values");
  app.add_option("--zipf-exponent", options.zipf_exponent, "Of a storm's choice of lines (default 1.2; 0 is uniform)");
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seeds", options.seed_count, "Number of runs");
  app.add_option("--seconds", options.duration_s, "Simulated length of each run");
  app.add_option("--round-trip-ms", options.round_trip_ms, "Also time the trip signals, with this round trip")
      ->check(CLI::Range(9, 30));
  app.add_option("--trace-zone", options.traced_zone, "Print this zone's records at each tick");
  CLI11_PARSE(app, argc, argv);
  wabp::run_study(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

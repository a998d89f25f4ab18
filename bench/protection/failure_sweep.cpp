// Aims instrument failures at faults, and prints each healthy trip and each missed fault.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "protection/closed_loop/harness/failure_sweep.hpp"

namespace wabp {
namespace {

std::string format_tally(const TripTally& tally) {
  return fmt::format("{} of {} faults tripped ({:.2f}%)", tally.tripped_count, tally.fault_count,
                     100.0 * static_cast<double>(tally.tripped_count) /
                         static_cast<double>(std::max<std::size_t>(tally.fault_count, 1)));
}

void print_result(SweepResult result) {
  fmt::print("{}", result.details);
  for (std::size_t failure_count = 0; failure_count < result.cases.size(); ++failure_count) {
    const CaseTally& tally = result.cases[failure_count];
    fmt::print("failed instruments {}: {} cases, {} healthy trips, {}\n", failure_count, tally.case_count,
               tally.healthy_trip_count, format_tally(tally.faults));
  }
  fmt::print("during a single CT failure: {}; in a zone of that CT: {}\ntotal:",
             format_tally(result.faults_during_ct_failure), format_tally(result.faults_at_failed_ct));
  for_each_enumerator<SweepFinding>(
      [&](SweepFinding finding) { fmt::print(" {}={}", get_name(finding), result.counts[finding]); });
  fmt::print("\n");
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) try {
  wabp::SweepOptions options;
  CLI::App app("Sweep of instrument failures around faults");
  app.add_option("--first-case", options.first_case, "Seed of the first case");
  app.add_option("--cases", options.case_count, "Number of cases");
  app.add_option("--grid", options.grid.case_path, "Grid file or directory, in place of generated grids");
  app.add_option("--cores", options.cores, "Cores of each CT: 1, 2 (default) or mixed")
      ->transform(CLI::CheckedTransformer(wabp::get_cores_option_values()));
  app.add_option("--clock-error-us", options.clock_error_us, "Largest undetected clock difference")
      ->check(CLI::Range(0, 2000));
  app.add_flag("--coincident", options.has_coincident_cases,
               "Draw up to four faults, and one CT failure at an inception or a breaker's opening");
  app.add_flag("--paired", options.has_paired_cases, "Draw two CTs of one bus that fail together")
      ->excludes("--coincident");
  app.add_flag("--remanence", options.has_remanence_cases,
               "Reverse a CT at a second fault while CTs hold the flux of the first")
      ->excludes("--coincident", "--paired");
  app.add_flag("--single", options.has_single_failures,
               "Skip the cases without an instrument failure, and drop each second failure");
  app.add_option("--min-time-to-saturate-ms", options.min_time_to_saturate_ms, "As in a scenario (default: 4)")
      ->check(CLI::Range(0, 100));
  app.add_flag("--fourier", options.has_fourier_filter, "Estimate the phasors from waveforms, as with Sampled Values");
  app.add_flag("--dc-offset", options.has_dc_offset, "Add a DC offset to the cases with an instrument failure too")
      ->needs("--fourier");
  app.add_flag("!--no-sample-noise", options.has_sample_noise, "Sample the waveforms without noise")
      ->needs("--fourier");
  app.add_option("--has-source", options.branch_has_source, "true or false: replaces has_source on every branch");
  app.add_flag("--bus-only", options.is_bus_only, "Judge no branch");
  app.add_flag("--trace", options.is_traced, "Print the measurements and the zones' records at each tick");
  CLI11_PARSE(app, argc, argv);
  wabp::print_result(wabp::run_failure_sweep(options));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

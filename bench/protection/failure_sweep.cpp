// Aims instrument failures at faults, and prints each healthy trip and each missed fault.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "closed_loop/harness/failure_sweep.hpp"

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
  app.add_flag("--fourier", options.has_fourier_filter, "Estimate the phasors from waveforms, as with Sampled Values");
  app.add_flag("--dc-offset", options.has_dc_offset, "Add a DC offset to the cases with an instrument failure too")
      ->needs("--fourier");
  app.add_flag("!--no-sample-noise", options.has_sample_noise, "Sample the waveforms without noise")
      ->needs("--fourier");
  app.add_flag("--bus-only", options.is_bus_only, "Judge no branch");
  app.add_flag("--trace", options.is_traced, "Print the measurements and the zones' records at each tick");
  CLI11_PARSE(app, argc, argv);
  wabp::SweepResult result = wabp::run_failure_sweep(options);
  fmt::print("{}total:", result.details);
  wabp::for_each_enumerator<wabp::SweepFinding>(
      [&](wabp::SweepFinding finding) { fmt::print(" {}={}", wabp::get_name(finding), result.counts[finding]); });
  fmt::print("\n");
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

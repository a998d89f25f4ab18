#pragma once

#include <filesystem>

#include "testbed/checker/report.hpp"
#include "testbed/record/run_record.hpp"

namespace wabp {

struct CheckOptions {
  /// A late or refused fault violates P4 if the injected network and failures allowed it on time.
  bool is_strict = false;
  /// The operator whose orders an area without operators accepts: that of the run's operator.key.
  std::optional<OperatorConfig> default_operator;
};

/// Judges P1 to P7 in memory; see docs/internals/promises.md. Throws InputError if `record` has no description.
Report check_run(const RunRecord& record, const CheckOptions& options = {});

/// Returns 1 for a violation, otherwise 3 for an invalid run, otherwise 0.
int get_exit_status(const Report& report);

/// Judges `record`, writes the reports, prints the summary on standard output and returns the exit status.
int check_and_report(const std::filesystem::path& run_directory, const RunRecord& record, const CheckOptions& options);

}  // namespace wabp

#pragma once

#include <array>
#include <map>
#include <string>

#include "common/core/enum_names.hpp"
#include "planning/planner/scenario_plan.hpp"
#include "protection/closed_loop/harness/ct_cores.hpp"
#include "testbed/power/grid_events.hpp"

namespace wabp {

enum class SweepFinding : std::uint8_t {
  // For each detectable fault of a case without an instrument failure.
  tripped,
  missed_bus_fault,
  missed_branch_fault,
  /// A missed fault that a master would not refuse either. It also counts as missed.
  unreported_fault,
  // For each detectable fault of a case with one.
  tripped_with_failure,
  missed_with_failure,
  /// A healthy zone tripped on measurements that equal, within the instruments' accuracy, those of a fault in that zone
  /// with no failed instrument.
  indistinguishable_trip,
  /// The same holds only if a branch's instruments keep their state after the trip, or no CT saturates in that fault.
  /// Such a trip also counts as one of the next two.
  indistinguishable_until_trip,
  healthy_bus_trip,
  healthy_branch_trip,
  /// A healthy zone tripped while two of its own instruments were failed, which P6 does not cover.
  trip_with_two_failures,
};
BOOST_DESCRIBE_ENUM(SweepFinding, tripped, missed_bus_fault, missed_branch_fault, unreported_fault,
                    tripped_with_failure, missed_with_failure, indistinguishable_trip, indistinguishable_until_trip,
                    healthy_bus_trip, healthy_branch_trip, trip_with_two_failures)

struct SweepOptions {
  GridSpecification grid{.substation_count = 30};
  std::uint64_t first_case = 0;
  std::uint64_t case_count = 10'000;
  CtCores cores = CtCores::two;
  int clock_error_us = 100;
  /// Selects draw_coincident_case() in place of draw_failure_case().
  bool has_coincident_cases = false;
  /// Uses draw_paired_case().
  bool has_paired_cases = false;
  /// Selects draw_remanence_case().
  bool has_remanence_cases = false;
  /// Skips the cases without an instrument failure, and drops each second failure.
  bool has_single_failures = false;
  std::uint8_t min_time_to_saturate_ms = kDefaultMinTimeToSaturateMs;
  bool has_fourier_filter = false;
  /// With `has_fourier_filter`, adds a DC offset to the cases with an instrument failure too.
  bool has_dc_offset = false;
  /// With `has_fourier_filter`.
  bool has_sample_noise = true;
  /// Judges no branch, which is several times faster.
  bool is_bus_only = false;
  /// Prints the bus's measurements and the state of the zones at each tick.
  bool is_traced = false;
  /// Replaces the plan's `has_source` of each branch terminal.
  std::optional<bool> branch_has_source;
};

/// Of detectable faults.
struct TripTally {
  std::size_t fault_count = 0;
  std::size_t tripped_count = 0;
};

struct CaseTally {
  std::size_t case_count = 0;
  /// Without any exclusion.
  std::size_t healthy_trip_count = 0;
  TripTally faults;
};

struct SweepResult {
  /// By the number of instrument failures in the case.
  std::array<CaseTally, 3> cases;
  /// Faults of cases whose only failure is a CT's, during some part of the fault.
  TripTally faults_during_ct_failure;
  /// Those of them whose own zone has that CT.
  TripTally faults_at_failed_ct;
  std::map<SweepFinding, std::size_t> counts;
  /// One line for each healthy trip, and for each fault missed without an instrument failure.
  std::string details;
};

/// Evaluates the fault rule at every tick of each case, for the bus section and its branches. A case's number is its
/// seed, and selects the grid too.
SweepResult run_failure_sweep(const SweepOptions& options);

}  // namespace wabp

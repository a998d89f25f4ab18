#pragma once

#include "protection/measurement/bus_sample.hpp"
#include "protection/replay/reclose_case.hpp"

namespace wabp {

/// From `start_ms`, `phases` of one core read `gain` times their current, plus `spurious_current_pu`.
struct CoreFailure {
  std::string instrument;
  std::size_t core_index = 0;
  PhaseSet phases = 1;
  double gain = 0;
  /// Of phase A, in a positive sequence.
  Phasor spurious_current_pu{};
  double start_ms = 0;
};

/// Applies `failure` after the present `grid.distort_samples`.
RadialGridCase add_core_failure(RadialGridCase grid, const CoreFailure& failure);

/// A fault of a bus, line or feeder that local relays clear, and the failure of one core near it.
struct CoreFailureCase {
  /// Without the failure.
  RadialGridCase grid;
  CoreFailure failure;
  /// Empty for the fault of a feeder, or of a bus with an unmetered feeder.
  std::string faulted_zone;
  /// From the inception until local relays have cleared the fault.
  double fault_duration_ms = 0;
  std::string description;
};

CoreFailureCase draw_core_failure_case(std::uint64_t seed);

}  // namespace wabp

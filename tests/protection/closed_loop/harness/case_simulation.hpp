#pragma once

#include <map>

#include "protection/closed_loop/harness/failure_case.hpp"

namespace wabp {

struct CaseMeasurements {
  /// Of the first fault.
  Tick inception;
  /// Each tick's measurement, for the bus's substation and its neighbors.
  std::map<NodeId, std::vector<Measurement>> stations;
  /// For each fault, how long its current exceeded the documented pickup.
  std::vector<Duration> detectable_durations;
  std::vector<ZoneTerminal> saturated_cts;
};

/// Returns the index in Measurement::terminals.
std::size_t get_terminal_index(const Plan& plan, TerminalId terminal);

/// Runs `failure_case` in an open loop.
CaseMeasurements simulate_case(const Plan& plan, const OperatingPoint& operating_point,
                               const FailureCase& failure_case);

}  // namespace wabp

#pragma once

#include <string>
#include <vector>

#include "protection/closed_loop/harness/ct_cores.hpp"
#include "testbed/power/grid_events.hpp"
#include "testbed/power/network_solver.hpp"

namespace wabp {

/// Times are in milliseconds from the inception of the case's first fault.
struct CaseFault {
  /// Empty for a fault on a feeder.
  std::optional<ZoneId> zone;
  /// The terminal from which `position` is measured; for a bus fault, any terminal of the bus.
  TerminalId terminal{};
  double position = 0;
  ShortCircuit short_circuit;
  int inception_ms = 0;
  /// When each breaker opens.
  std::vector<std::pair<TerminalId, int>> openings;
};

struct CaseFailure {
  TerminalId terminal{};
  InstrumentFailureKind kind = InstrumentFailureKind::ct_open;
  ThreePhase gain{};
  int from_ms = 0;
  int until_ms = 0;
  /// The core that fails, if the CT has two.
  std::size_t core_index = 0;
};

/// Faults and instrument failures around one bus section.
struct FailureCase {
  std::uint64_t seed = 0;
  BusIndex bus = 0;
  CtCores cores = CtCores::two;
  /// The largest difference between two substations' clocks.
  Duration clock_error{};
  /// Selects FourierFilter in place of the simulator's linear ramp.
  bool has_fourier_filter = false;
  /// Without it, the currents that FourierFilter samples jump at each step.
  bool has_dc_offset = false;
  bool has_sample_noise = true;
  /// Measures only the bus's own substation.
  bool is_bus_only = false;
  int first_event_ms = 0;
  std::vector<CaseFault> faults;
  std::vector<CaseFailure> failures;
  /// The first fault saturates the CTs with the largest currents.
  std::size_t saturated_ct_count = 0;
  std::uint8_t min_time_to_saturate_ms = kDefaultMinTimeToSaturateMs;
  /// If not empty, these saturate instead.
  std::vector<ZoneTerminal> saturated_cts;
  /// If set, the first fault's breakers are open from this time, and close onto the fault.
  std::optional<int> outage_from_ms;
  /// A line that the substations treat as a feeder, which gives a feeder fault a reactance.
  std::optional<ZoneId> unprotected_zone;
};

/// Returns a case whose failures are concentrated near the fault, in time and in position.
FailureCase draw_failure_case(const Plan& plan, std::uint64_t seed);

/// Returns a case with up to four overlapping faults, frequent saturation, and at most one CT failure, which begins
/// near an inception or a breaker's opening.
FailureCase draw_coincident_case(const Plan& plan, std::uint64_t seed);

/// Draws two CTs of the bus that mostly fail together, around overlapping faults and closures.
FailureCase draw_paired_case(const Plan& plan, std::uint64_t seed);

/// Returns a case in which a CT reverses at a second fault, while two CTs hold the flux of the first.
FailureCase draw_remanence_case(const Plan& plan, std::uint64_t seed);

/// Returns `failure_case` with no instrument failing or recovering after `time_ms`.
FailureCase freeze_failures(FailureCase failure_case, int time_ms);

/// Returns `original` without its instrument failures, and with fault `fault_index` moved into `zone`, next to the CT.
std::optional<FailureCase> make_ordinary_case(const Plan& plan, const FailureCase& original, std::size_t fault_index,
                                              const ZoneConfig& zone);

std::string format_failure_case(const Plan& plan, const FailureCase& failure_case);

}  // namespace wabp

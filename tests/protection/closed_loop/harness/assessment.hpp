#pragma once

#include <map>
#include <string>

#include "protection/closed_loop/harness/closed_loop.hpp"

namespace wabp {

enum class Finding : std::uint8_t {
  // One of these for each fault.
  tripped,
  undetectable,
  refused,
  unreported,
  // Violations.
  healthy_trip,
  second_decision,
  trip_after_refusal,
  missed_breaker_failure,
  /// The fault rule gave one fault two identifiers, whether or not a master decided both.
  second_window,
  breaker_failure_trip,
  /// An interlock withheld the signal of a closed end, for a fault of at most 30 ohm.
  withheld,
  /// One for each refusal of either master.
  refusal_report,
  degraded_tick,
};
BOOST_DESCRIBE_ENUM(Finding, tripped, undetectable, refused, unreported, healthy_trip, second_decision,
                    trip_after_refusal, missed_breaker_failure, second_window, breaker_failure_trip, withheld,
                    refusal_report, degraded_tick)

/// Compares closed-loop histories with their injected faults.
struct Assessment {
  std::map<Finding, std::size_t> counts;
  /// One line for each finding that is not a correct trip or a report.
  std::string details;
  /// Bolted line faults by the milliseconds from inception to the evidence tick.
  std::map<std::int64_t, std::size_t> bolted_pickup_counts;
  /// For each detectable fault of at most 30 ohm, the time from the start of its waveforms to the evidence tick, or
  /// infinity without a trip. A fault overlaps another that shows in the phasors in its first cycle.
  std::vector<double> single_evidence_times_ms;
  std::vector<double> overlapping_evidence_times_ms;
  /// For the same faults, the time from the inception to the last trip signal. See LoopHistory::signals.
  std::vector<double> signal_times_ms;

  void add_history(const Plan& plan, const LoopHistory& history);
};

}  // namespace wabp

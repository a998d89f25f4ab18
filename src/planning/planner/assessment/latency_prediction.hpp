#pragma once

#include "planning/planner/cut_analysis.hpp"

namespace wabp {

inline constexpr double kSlowStandbyExtraMs = 6;

/// Latencies from the last required frame at the commanding master to the last breaker's acceptance, without jitter
/// or loss. kUnreachableMs means that the zone cannot be tripped.
struct ZonePrediction {
  std::string name;
  ZoneKind kind = ZoneKind::line;
  std::uint16_t area = 0;
  /// The primary commands.
  double normal_ms = 0;
  /// The primary crashes as its last required frame arrives.
  double holder_crash_ms = 0;
  /// The same crash, with kSlowStandbyExtraMs added to each path of the standby.
  double slow_standby_ms = 0;
  /// After the network has rerouted around `worst_cut`.
  double worst_cut_ms = 0;
  std::string worst_cut;
  /// From the inception of a bolted fault, when the primary commands.
  double fault_to_trip_ms = 0;
  /// The names of the zone's breakers, if breakers.csv lists any of them or its transformer has three windings.
  std::optional<std::vector<std::string>> breakers;

  [[nodiscard]] double get_worst_latency_ms() const {
    return std::max({normal_ms, holder_crash_ms, slow_standby_ms, worst_cut_ms});
  }
};
BOOST_DESCRIBE_STRUCT(ZonePrediction, (),
                      (name, kind, area, normal_ms, holder_crash_ms, slow_standby_ms, worst_cut_ms, worst_cut,
                       fault_to_trip_ms, breakers))

/// Returns the prediction for each line, transformer and bus zone that can trip, in the order of their ids.
std::vector<ZonePrediction> predict_latencies(const Plan& plan, const CutAnalysis& cuts);

}  // namespace wabp

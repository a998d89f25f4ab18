#pragma once

#include <utility>

#include "planning/planner/handover_timing.hpp"
#include "planning/planner/plan.hpp"

namespace wabp {

/// The substations of one zone, as indices into get_served_substations().
using ZoneEnds = std::vector<std::size_t>;

ZoneEnds find_zone_ends(const ZoneConfig& zone, std::span<const NodeId> served_substations);

/// Returns the distinct ends of the zones of `area`.
std::vector<ZoneEnds> list_zone_ends(const Plan& plan, const AreaConfig& area);

/// Rates witnesses by the predicted latency of each zone after a crash of either master.
class HandoverCost {
 public:
  /// `area` and `zone_ends` must outlive the object.
  HandoverCost(const AreaConfig& area, std::span<const ZoneEnds> zone_ends,
               const std::array<std::vector<double>, 2>& master_delays_ms);

  /// Returns the sum of the squared milliseconds by which the latencies, with a margin for the phase of the last bid
  /// and for jitter, exceed the command deadline.
  [[nodiscard]] double compute_excess_cost(std::span<const WitnessDelays> witnesses) const;
  /// Returns a smooth maximum of the latencies.
  [[nodiscard]] double compute_latency_norm(std::span<const WitnessDelays> witnesses) const;
  /// Returns whether a latency lies between `min_ms` and `max_ms`.
  [[nodiscard]] bool has_latency_between(std::span<const WitnessDelays> witnesses, double min_ms, double max_ms) const;

 private:
  template <class GetCost>
  double sum_costs(std::span<const WitnessDelays> witnesses, GetCost get_cost) const;

  std::span<const ZoneEnds> zone_ends_;
  /// With either master as the holder.
  std::array<HandoverTiming, 2> timings_;
  double latency_limit_ms_;
};

/// Swaps the first `witness_count` of `candidates` with the others while that lowers their `compute_cost`, and returns
/// the final cost.
template <class ComputeCost>
auto minimize_witness_cost(std::span<WitnessDelays> candidates, std::size_t witness_count, ComputeCost compute_cost) {
  const std::span<WitnessDelays> witnesses = candidates.first(witness_count);
  auto best_cost = compute_cost(witnesses);
  for (bool is_improved = true; std::exchange(is_improved, false) && best_cost != decltype(best_cost){};) {
    for (WitnessDelays& witness : witnesses) {
      for (WitnessDelays& candidate : candidates.subspan(witness_count)) {
        std::swap(witness, candidate);
        if (const auto cost = compute_cost(witnesses); cost < best_cost) {
          best_cost = cost;
          is_improved = true;
        } else {
          std::swap(witness, candidate);
        }
      }
    }
  }
  return best_cost;
}

}  // namespace wabp

#include "planning/planner/handover_cost.hpp"

#include <algorithm>
#include <cmath>
#include <set>

namespace wabp {
namespace {

constexpr double kLatencyMarginMs = 1;

}  // namespace

ZoneEnds find_zone_ends(const ZoneConfig& zone, std::span<const NodeId> served_substations) {
  ZoneEnds ends;
  for (const NodeId substation : get_substations(zone.terminals)) {
    ends.push_back(std::ranges::find(served_substations, substation) - served_substations.begin());
  }
  std::ranges::sort(ends);
  return ends;
}

std::vector<ZoneEnds> list_zone_ends(const Plan& plan, const AreaConfig& area) {
  const std::vector<NodeId> served_substations = get_served_substations(area);
  std::set<ZoneEnds> zone_ends;
  for (const ZoneConfig& zone : plan.zones) {
    if (zone.area == area.id && zone.kind != ZoneKind::breaker_failure && !zone.terminals.empty()) {
      zone_ends.insert(find_zone_ends(zone, served_substations));
    }
  }
  return {zone_ends.begin(), zone_ends.end()};
}

HandoverCost::HandoverCost(const AreaConfig& area, std::span<const ZoneEnds> zone_ends,
                           const std::array<std::vector<double>, 2>& master_delays_ms)
    : zone_ends_(zone_ends),
      timings_{{{area, master_delays_ms[0], master_delays_ms[1]}, {area, master_delays_ms[1], master_delays_ms[0]}}},
      latency_limit_ms_(to_milliseconds(area.timing.command_deadline) - kLatencyMarginMs) {}

template <class GetCost>
double HandoverCost::sum_costs(std::span<const WitnessDelays> witnesses, GetCost get_cost) const {
  double cost = 0;
  for (const HandoverTiming& timing : timings_) {
    for (const ZoneEnds& ends : zone_ends_) {
      const double latency_ms = timing.predict_latency_ms(ends, witnesses);
      cost += std::isfinite(latency_ms) ? get_cost(latency_ms) : 0;
    }
  }
  return cost;
}

double HandoverCost::compute_excess_cost(std::span<const WitnessDelays> witnesses) const {
  return sum_costs(witnesses,
                   [&](double latency_ms) { return std::pow(std::max(0.0, latency_ms - latency_limit_ms_), 2); });
}

double HandoverCost::compute_latency_norm(std::span<const WitnessDelays> witnesses) const {
  constexpr int kNormOrder = 16;
  return sum_costs(witnesses, [](double latency_ms) { return std::pow(latency_ms, kNormOrder); });
}

bool HandoverCost::has_latency_between(std::span<const WitnessDelays> witnesses, double min_ms, double max_ms) const {
  return sum_costs(witnesses, [&](double latency_ms) { return min_ms < latency_ms && latency_ms < max_ms ? 1 : 0; }) >
         0;
}

}  // namespace wabp

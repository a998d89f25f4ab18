#include "testbed/power/planned_fault.hpp"

#include <algorithm>

namespace wabp {
namespace {

FaultType draw_fault_type(Random& random) {
  // Percentages, in the order of FaultType.
  std::discrete_distribution<int> distribution{8, 65, 15, 12};
  return static_cast<FaultType>(distribution(random.get_engine()));
}

/// Half of a storm's faults are bolted. The others have an arc and, to ground, often a tower footing as well.
double draw_storm_resistance_ohm(FaultType type, Random& random) {
  if (random.draw_bernoulli(0.5)) {
    return 0;
  }
  const bool is_ground_fault = type == FaultType::ag || type == FaultType::bcg;
  return is_ground_fault && random.draw_bernoulli(0.5) ? random.draw_uniform(5, 50) : random.draw_uniform(0.5, 5);
}

void append_storm_faults(const GridEvent& event, const StormAction& storm, Random& random,
                         std::vector<PlannedFault>& faults) {
  for (std::size_t index = 0; index < storm.count; ++index) {
    const double delay_ms = index == 0 ? 0 : std::floor(random.draw_uniform(0, to_milliseconds(storm.duration)));
    const FaultType type = draw_fault_type(random);
    faults.push_back({event.event_index, event.at + from_milliseconds(delay_ms), event.area,
                      FaultAction{.type = type, .resistance_ohm = draw_storm_resistance_ohm(type, random)},
                      storm.zipf_exponent});
    if (storm.local_clear && !random.draw_bernoulli(storm.local_failure_percent / 100)) {
      faults.back().action.local_clear = storm.local_clear;
    }
  }
}

}  // namespace

std::vector<PlannedFault> make_planned_faults(const std::vector<GridEvent>& events, Random& random) {
  std::vector<PlannedFault> faults;
  for (const GridEvent& event : events) {
    if (const auto* fault = std::get_if<FaultAction>(&event.action)) {
      faults.push_back({event.event_index, event.at, event.area, *fault});
    } else if (const auto* storm = std::get_if<StormAction>(&event.action)) {
      append_storm_faults(event, *storm, random, faults);
    }
  }
  for (PlannedFault& fault : faults) {
    fault.action.type = fault.action.type.value_or(draw_fault_type(random));
    fault.action.position = fault.action.position.value_or(random.draw_uniform());
  }
  std::ranges::stable_sort(faults, {}, &PlannedFault::at);
  return faults;
}

}  // namespace wabp

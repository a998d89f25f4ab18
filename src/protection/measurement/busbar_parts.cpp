#include "protection/measurement/busbar_parts.hpp"

#include <algorithm>
#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

/// The composite error of a class 5P CT. A larger error causes a refusal, and a larger ratio hides the current of a
/// tie.
constexpr double kBusbarSumErrorRatio = 0.05;

}  // namespace

bool PartSum::is_balanced() const { return get_max_magnitude(current) <= std::ranges::max(tolerances_pu); }

BusbarParts divide_busbars(const BusbarLayout& layout, const BayConnections& connections) {
  const std::span<const BusbarSet> bays(connections.data(), layout.bays.size());
  BusbarParts parts;
  BusbarSet assigned;
  for (std::size_t busbar = 0; busbar < layout.busbar_count; ++busbar) {
    if (assigned[busbar]) {
      continue;
    }
    BusbarPart part;
    for (BusbarSet grown = BusbarSet().set(busbar); std::exchange(part.busbars, grown) != grown;) {
      for (const BusbarSet& busbars : bays) {
        grown |= (busbars & grown).any() ? busbars : BusbarSet();
      }
    }
    for (std::size_t bay = 0; bay < bays.size(); ++bay) {
      const bool leaves = (bays[bay] & part.busbars).any();
      const bool enters = layout.bays[bay].coupled_busbar && part.busbars[*layout.bays[bay].coupled_busbar];
      part.leaving_bays[bay] = leaves && !enters;
      part.entering_bays[bay] = enters && !leaves;
    }
    assigned |= part.busbars;
    parts.push_back(part);
  }
  for (std::size_t bay = 0; bay < bays.size(); ++bay) {
    if (bays[bay].none()) {
      parts.push_back({.leaving_bays = BaySet().set(bay)});
    }
  }
  return parts;
}

PartSum sum_part_currents(const BusbarLayout& layout, const BusbarPart& part, std::size_t core,
                          const BayCurrents& currents, const BayCurrents* reference) {
  PartSum sum;
  sum.tolerances_pu.fill(layout.tolerance_pu);
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    for (std::size_t phase = 0; (part.leaving_bays[bay] || part.entering_bays[bay]) && phase < sum.current.size();
         ++phase) {
      const Phasor current = currents[bay][core][phase] - (reference != nullptr ? (*reference)[bay][core][phase] : 0);
      sum.current[phase] += part.leaving_bays[bay] ? current : -current;
      sum.tolerances_pu[phase] =
          std::max(sum.tolerances_pu[phase], layout.tolerance_pu + kBusbarSumErrorRatio * get_magnitude(current));
    }
  }
  return sum;
}

bool has_bay_current(const BusbarLayout& layout, const BayCurrents& currents, std::size_t bay, double min_ratio) {
  return std::ranges::any_of(currents[bay], [&](const ThreePhase& current) {
    return get_max_magnitude(current) > min_ratio * layout.tolerance_pu;
  });
}

bool has_unselected_mismatch(const BusbarLayout& layout, const BusbarSelection& selection,
                             const BayCurrents& currents) {
  return std::ranges::any_of(divide_busbars(layout, selection.connections), [&](const BusbarPart& part) {
    return (part.busbars & selection.busbars).none() && std::ranges::none_of(kCoreIndexes, [&](std::size_t core) {
             const PartSum sum = sum_part_currents(layout, part, core, currents);
             return std::ranges::equal(sum.current, sum.tolerances_pu, std::less_equal{}, get_magnitude);
           });
  });
}

bool is_busbar_part_balanced(const BusbarLayout& layout, const BusbarPart& part, const BayCurrents& currents,
                             const BayCurrents* reference) {
  return std::ranges::any_of(kCoreIndexes, [&](std::size_t core) {
    return sum_part_currents(layout, part, core, currents, reference).is_balanced();
  });
}

}  // namespace wabp

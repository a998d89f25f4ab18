#include "protection/measurement/busbar_couplers.hpp"

#include <algorithm>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/busbar_parts.hpp"
#include "protection/measurement/busbar_ties.hpp"

namespace wabp {
namespace {

bool do_coupler_voltages_differ(const BusbarLayout& layout, const BusbarEvidence& evidence, std::size_t coupler) {
  return (evidence.separate_busbars[layout.bays[coupler].coupled_busbar.value()] & evidence.connections[coupler]).any();
}

/// Returns whether `core` of a coupler of `part` reads over twice as much as its other core.
bool has_larger_coupler_reading(const BusbarLayout& layout, const BusbarPart& part, const BayCurrents& currents,
                                std::size_t core) {
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    if (layout.bays[bay].coupled_busbar && (part.leaving_bays[bay] || part.entering_bays[bay]) &&
        get_max_magnitude(currents[bay][core]) > 2 * get_max_magnitude(currents[bay][1 - core]) + layout.tolerance_pu) {
      return true;
    }
  }
  return false;
}

}  // namespace

BaySet find_faulted_open_couplers(const BusbarLayout& layout, const BusbarEvidence& evidence) {
  BaySet couplers = evidence.open_couplers & evidence.settled_couplers;
  for (std::size_t bay = 0; bay < layout.bays.size(); ++bay) {
    couplers[bay] = couplers[bay] && do_coupler_voltages_differ(layout, evidence, bay);
  }
  return couplers;
}

bool may_be_behind_open_coupler(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                const BusbarSelection& selection) {
  for (const BusbarPart& part : divide_busbars(layout, selection.connections)) {
    const BaySet bays = (part.busbars & selection.busbars).any() ? part.leaving_bays | part.entering_bays : BaySet();
    for (std::size_t coupler = 0; coupler < layout.bays.size(); ++coupler) {
      if (!bays[coupler] || !layout.bays[coupler].coupled_busbar ||
          !has_bay_current(layout, evidence.currents, coupler)) {
        continue;
      }
      BusbarPart others = part;
      others.leaving_bays.reset(coupler);
      others.entering_bays.reset(coupler);
      if (evidence.open_couplers[coupler]) {
        if (!has_lasting_sum(layout, others, evidence)) {
          return true;
        }
        continue;
      }
      const bool is_proven_closed =
          has_bay_current(layout, evidence.reference, coupler) ||
          (evidence.settled_couplers[coupler] && !do_coupler_voltages_differ(layout, evidence, coupler));
      if (!is_proven_closed && (bays & ~evidence.open_bays).count() > 1 &&
          is_busbar_part_balanced(layout, others, evidence.currents, &evidence.reference)) {
        return true;
      }
    }
  }
  return false;
}

bool may_coupler_core_hide_fault(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                 const BusbarSelection& selection) {
  return std::ranges::any_of(divide_busbars(layout, selection.connections), [&](const BusbarPart& part) {
    return (part.busbars & selection.busbars).none() && std::ranges::any_of(kCoreIndexes, [&](std::size_t core) {
             return has_larger_coupler_reading(layout, part, evidence.currents, core) &&
                    !sum_part_currents(layout, part, core, evidence.currents, &evidence.reference).is_balanced();
           });
  });
}

}  // namespace wabp

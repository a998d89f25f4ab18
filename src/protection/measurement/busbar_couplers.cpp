#include "protection/measurement/busbar_couplers.hpp"

#include "protection/measurement/busbar_parts.hpp"
#include "protection/measurement/busbar_ties.hpp"

namespace wabp {
namespace {

bool do_coupler_voltages_differ(const BusbarLayout& layout, const BusbarEvidence& evidence, std::size_t coupler) {
  return (evidence.separate_busbars[layout.bays[coupler].coupled_busbar.value()] & evidence.connections[coupler]).any();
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

}  // namespace wabp

#include "testbed/power/virtual_equipment.hpp"

namespace wabp {

VirtualEquipment::VirtualEquipment(const Plan& plan, GridSimulator& simulator, std::uint64_t seed)
    : simulator_(simulator) {
  sources_.reserve(plan.grid.substations.size());
  for (std::size_t index = 0; index < plan.grid.substations.size(); ++index) {
    sources_.emplace_back(SimulatedSourceConfig{static_cast<NodeId>(index), plan.substation_buses[index].size(),
                                                plan.substation_terminals[index].size(), plan.grid.frequency_hz, seed});
  }
}

void VirtualEquipment::advance_to(Timestamp now) {
  simulator_.advance_to(now, [this](const StationUpdate& update) { get_source(update.substation).add_update(update); });
  const Tick horizon = simulator_.get_horizon();
  for (SimulatedSource& source : sources_) {
    source.set_horizon(horizon);
  }
}

}  // namespace wabp

#include "adapters/equipment.hpp"

#include "adapters/simulated/simulated_equipment.hpp"
#include "core/errors.hpp"

namespace wabp {

Equipment open_equipment(const SubstationDaemonConfig& config) {
  if (!config.equipment.simulated) {
    throw InputError("equipment: no measurement source is configured");
  }
  const auto equipment = std::make_shared<SimulatedEquipment>(config.substation, *config.equipment.simulated);
  return {equipment, equipment, {equipment}};
}

}  // namespace wabp

#include <gmock/gmock.h>

#include "common/core/phasor_math.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/planner.hpp"
#include "platform/adapters/equipment.hpp"
#include "protection/measurement/current_compensator.hpp"

namespace wabp {
namespace {

TEST(VectorGroupTest, NameplateGroupBalancesTheWindingCurrentsWithEitherRotation) {
  const Plan plan =
      make_plan(import_files({{"substations.csv", "name,frequency_hz\nA,50\nB,50\n"},
                              {"buses.csv", "name,substation,kv,load_mw\nA1,A,220,100\nA2,A,110,100\nB1,B,220,100\n"},
                              {"lines.csv", "name,from,to,length_km,b_us\nL,A1,B1,60,1\n"},
                              {"transformers.csv", "name,from,to,rating_mva,vector_group\nT,A1,A2,600,YNd11\n"}}),
                {});
  for (const PhaseRotation rotation : {PhaseRotation::abc, PhaseRotation::acb}) {
    SubstationDaemonConfig config{.substation = make_substation_config(plan, NodeId{0})};
    config.equipment.sampled_values.emplace().phase_rotation = rotation;
    const std::vector<TerminalConfig> terminals = apply_phase_rotation(config).terminals;
    // The connection of the windings gives these currents, whatever their sequence.
    ThreePhase star{Phasor(3, 1), Phasor(-1, 2), Phasor(0.5, -4)};
    ThreePhase delta = scale_phasors(subtract_phasors({star[1], star[2], star[0]}, star), 1 / std::numbers::sqrt3);
    if (rotation == PhaseRotation::acb) {
      std::swap(star[1], star[2]);
      std::swap(delta[1], delta[2]);
    }
    const ThreePhase inflow = CurrentCompensator(terminals[1], 220).compensate_current(star, {});
    const ThreePhase outflow = CurrentCompensator(terminals[2], 110).compensate_current(scale_phasors(delta, -1), {});
    EXPECT_LT(get_max_magnitude(subtract_phasors(inflow, outflow)), 1e-9) << get_name(rotation);
  }
}

}  // namespace
}  // namespace wabp

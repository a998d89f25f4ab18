#include "protection/measurement/tap_tracker.hpp"

#include <gtest/gtest.h>

#include "common/core/phasor_math.hpp"
#include "protection/rule/line_model.hpp"

namespace wabp {
namespace {

TEST(TapTrackerTest, AngleThatMayBeAClockErrorStaysInTheErrorBound) {
  const BranchImpedance impedance{0, 0.02, 0, 0.02};
  const SubstationConfig config{
      .frequency_hz = 50,
      .buses = {{.id = BusId{0}, .base_kv = 220}, {.id = BusId{1}, .base_kv = 110}},
      .terminals = {{.kind = TerminalKind::transformer, .bus = BusId{0}, .impedance = impedance},
                    {.kind = TerminalKind::transformer, .bus = BusId{1}, .impedance = impedance}}};
  // A lag of 1 ms, under a load of 1 pu.
  const Phasor rotation = std::polar(1.0, std::numbers::pi / 10);
  Measurement measurement{.buses = {{make_balanced(1), true}, {make_balanced(Phasor(1, -0.02) * rotation), true}},
                          .terminals = {{{make_balanced(1), true}}, {{make_balanced(-rotation), true}}},
                          .max_skew = 2ms};
  const auto compute_error_pu = [&](UnitIndex second_unit) {
    measurement.terminals[0].unit = UnitIndex{1};
    measurement.terminals[1].unit = second_unit;
    std::array<TapCorrection, 2> corrections;
    TapTracker(config, {0}, {1}).update_correction(measurement, corrections);
    return corrections[0].error_pu;
  };
  EXPECT_GT(compute_error_pu(UnitIndex{2}), get_magnitude(1.0 - rotation));
  EXPECT_LT(compute_error_pu(UnitIndex{1}), 0.01);
}

}  // namespace
}  // namespace wabp

#include "planning/grid/typical_equipment.hpp"

#include <algorithm>
#include <array>
#include <numbers>

#include "common/core/measurement.hpp"

namespace wabp {
namespace {

struct VoltageClass {
  double max_kv;
  double resistance_ohm;
  double inductance_mh;
  double capacitance_nf;
};

/// Overhead lines, per kilometer.
constexpr std::array kVoltageClasses{VoltageClass{100, 0.17, 1.25, 9.3}, VoltageClass{170, 0.09, 1.25, 9.3},
                                     VoltageClass{290, 0.055, 1.1, 10.6}, VoltageClass{450, 0.032, 0.92, 12.6},
                                     VoltageClass{1200, 0.02, 0.86, 13.4}};

}  // namespace

double get_base_impedance_ohm(double base_kv) { return base_kv * base_kv / kBaseMva; }

LineParameters get_typical_line_parameters(double base_kv, double frequency_hz) {
  const VoltageClass& voltage_class = *std::find_if(kVoltageClasses.begin(), kVoltageClasses.end() - 1,
                                                    [&](const VoltageClass& entry) { return base_kv <= entry.max_kv; });
  const double reactance_ohm = 2 * std::numbers::pi * frequency_hz * voltage_class.inductance_mh * 1e-3;
  return {{voltage_class.resistance_ohm, reactance_ohm}, voltage_class.capacitance_nf};
}

BranchSection make_line_section(const LineParameters& parameters, double length_km, double base_kv,
                                double frequency_hz) {
  const double base_ohm = get_base_impedance_ohm(base_kv);
  const double susceptance_s = 2 * std::numbers::pi * frequency_hz * parameters.capacitance_nf * 1e-9 * length_km;
  return {.impedance_pu = parameters.impedance_ohm * length_km / base_ohm,
          .susceptance_pu = susceptance_s * base_ohm,
          .length_km = length_km};
}

Impedance get_typical_transformer_impedance(double rating_mva) {
  return Impedance(0.003, 0.12) * kBaseMva / (rating_mva > 0 ? rating_mva : kTypicalTransformerRatingMva);
}

}  // namespace wabp

#pragma once

#include "planning/grid/grid_model.hpp"

namespace wabp {

/// Length of a line or cable route divided by the straight distance between its ends.
inline constexpr double kRouteFactor = 1.15;

/// Of a transformer whose rating is unknown.
inline constexpr double kTypicalTransformerRatingMva = 300;

/// Per kilometer of one circuit.
struct LineParameters {
  Impedance impedance_ohm;
  double capacitance_nf = 0;
};

double get_base_impedance_ohm(double base_kv);

LineParameters get_typical_line_parameters(double base_kv, double frequency_hz);

/// Returns the positive-sequence data and the length of a line.
BranchSection make_line_section(const LineParameters& parameters, double length_km, double base_kv,
                                double frequency_hz);

/// Returns the impedance of a transformer with a 12% short-circuit voltage. A `rating_mva` of 0 is unknown.
Impedance get_typical_transformer_impedance(double rating_mva);

}  // namespace wabp

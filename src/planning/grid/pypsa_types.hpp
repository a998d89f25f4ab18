#pragma once

#include <map>
#include <string>

#include "planning/grid/typical_equipment.hpp"

// PyPSA's standard types for transmission grids, which its exports do not repeat. PyPSA takes their parameters mostly
// from pandapower and from Oeding and Oswald.

namespace wabp {

struct TransformerType {
  double rating_mva = 0;
  /// The short-circuit voltage and its resistive part.
  double impedance_percent = 0;
  double resistance_percent = 0;
  double tap_step_percent = 0;
  double neutral_tap = 0;
  double phase_shift_degrees = 0;
  /// Whether the tap changer and the phase shift are at bus1.
  bool is_tapped_at_second_bus = false;
};

inline std::map<std::string, LineParameters> get_standard_line_types() {
  return {{"Al/St 240/40 2-bundle 220.0", {{0.06, 0.301}, 12.5}},
          {"Al/St 240/40 3-bundle 300.0", {{0.04, 0.265}, 13.2}},
          {"Al/St 240/40 4-bundle 380.0", {{0.03, 0.246}, 13.8}},
          {"Al/St 490/64 4-bundle 380.0", {{0.015, 0.16}, 16.5}},
          {"HTLS 4-bundle 380.0", {{0.02, 0.26}, 13.9}},
          {"Al/St 560/50 4-bundle 750.0", {{0.013, 0.276}, 13.13}},
          {"48-AL1/8-ST1A 110.0", {{0.5939, 0.46}, 8}},
          {"70-AL1/11-ST1A 110.0", {{0.4132, 0.45}, 8.4}},
          {"94-AL1/15-ST1A 110.0", {{0.306, 0.44}, 8.65}},
          {"122-AL1/20-ST1A 110.0", {{0.2376, 0.43}, 8.5}},
          {"149-AL1/24-ST1A 110.0", {{0.194, 0.41}, 8.75}},
          {"184-AL1/30-ST1A 110.0", {{0.1571, 0.4}, 8.8}},
          {"243-AL1/39-ST1A 110.0", {{0.1188, 0.39}, 9}},
          {"305-AL1/39-ST1A 110.0", {{0.0949, 0.38}, 9.2}},
          {"490-AL1/64-ST1A 110.0", {{0.059, 0.37}, 9.75}},
          {"490-AL1/64-ST1A 220.0", {{0.059, 0.285}, 10}},
          {"490-AL1/64-ST1A 380.0", {{0.059, 0.253}, 11}},
          {"679-AL1/86-ST1A 110.0", {{0.042, 0.36}, 9.95}},
          {"679-AL1/86-ST1A 220.0", {{0.042, 0.275}, 11.7}},
          {"679-AL1/86-ST1A 380.0", {{0.042, 0.25}, 14.6}},
          {"N2XS(FL)2Y 1x120 RM/35 64/110 kV", {{0.153, 0.166}, 112}},
          {"N2XS(FL)2Y 1x185 RM/35 64/110 kV", {{0.099, 0.156}, 125}},
          {"N2XS(FL)2Y 1x240 RM/35 64/110 kV", {{0.075, 0.149}, 135}},
          {"N2XS(FL)2Y 1x300 RM/35 64/110 kV", {{0.06, 0.144}, 144}}};
}

inline std::map<std::string, TransformerType> get_standard_transformer_types() {
  return {{"100 MVA 220/110 kV", {100, 12, 0.26, 1.5}}, {"160 MVA 380/110 kV", {160, 12.2, 0.25, 1.5}}};
}

}  // namespace wabp

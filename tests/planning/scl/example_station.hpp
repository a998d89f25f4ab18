#pragma once

#include "planning/scl/equipment_import.hpp"
#include "planning/scl/scl_reader.hpp"

namespace wabp {

/// The substation of examples/scd, with one disconnector.
inline SubstationDaemonConfig make_scd_example_config() {
  return {.substation = {
              .frequency_hz = 50,
              .buses = {{.name = "Calder 220kV", .base_kv = 220}},
              .terminals = {{.id = TerminalId{1}, .name = "L2 at Calder 220kV", .disconnectors = {{{"DS1"}}}},
                            {.id = TerminalId{2}, .name = "L3 at Calder 220kV"},
                            {.id = TerminalId{3}, .name = "feeder at Calder 220kV", .kind = TerminalKind::feeder}}}};
}

}  // namespace wabp

#pragma once

#include <cstdint>

#include "protection/replay/reclose_case.hpp"

namespace wabp {

/// Draws a one-core grid in which the position of BC@C reads open. Without `has_line_fault`, that position is late or
/// wrong, the CT reads 0, and the breaker feeds a fault of bus C.
RadialGridCase draw_open_position_case(std::uint64_t seed, bool has_line_fault);

/// Draws a one-core grid with an unmetered feeder at B. Without `has_line_fault`, poles of BC@B open and may reclose,
/// and that CT reads a spurious current.
RadialGridCase draw_open_pole_case(std::uint64_t seed, bool has_line_fault);

}  // namespace wabp

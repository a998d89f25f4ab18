#pragma once

#include "testbed/launcher/run_setup.hpp"

namespace wabp {

/// Returns whether the masters use the receive ring, and prints a notice if no option asked for it. Throws InputError
/// if an option did, and the scenario has an event that cannot be injected with the ring.
bool select_receive_ring(const RunSetup& setup);

}  // namespace wabp

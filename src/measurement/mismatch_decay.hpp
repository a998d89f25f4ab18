#pragma once

#include "measurement/sample_history.hpp"

// The current that a saturated CT loses decays with the fault's DC offset; a bus fault's current does not.

namespace wabp {

/// Returns whether the mismatch's apparent impedance, or each current's share of it, has been constant for 10 ms.
bool is_mismatch_constant(const SampleHistory& history);

/// Returns the CTs whose reversal explains the mismatch with a loss too small for is_mismatch_constant() to notice.
TerminalSet find_reversals_with_small_loss(const BusSample& sample);

}  // namespace wabp

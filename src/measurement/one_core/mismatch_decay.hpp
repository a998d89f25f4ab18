#pragma once

#include "measurement/one_core/sample_history.hpp"

// The current that a saturated CT loses decays with the fault's DC offset; a bus fault's current does not.

namespace wabp {

/// Returns whether the mismatch's apparent impedance, or each current's share of it, has been constant for 10 ms.
bool is_mismatch_constant(const SampleHistory& history);

/// Returns the CTs whose reversal may explain the mismatch with a loss too small for is_mismatch_constant() to notice.
/// `settled_sample` is of a cycle after the onset.
TerminalSet find_reversals_with_decay(const BusSample& sample, const BusSample& settled_sample);

}  // namespace wabp

#pragma once

#include "testbed/checker/run_facts.hpp"

// Whether the testbed left a node or a path alone, so that nothing explains a gap or a refusal.

namespace wabp {

bool has_sound_clock(const RunFacts& facts, NodeId node, const AreaConfig& area, TimeSpan span);

/// Returns whether `node` ran with a sound clock during `span` and the recovery time before it. A master also
/// needs sound clocks at most substations, against which it checks its own.
bool is_sound(const RunFacts& facts, NodeId node, const AreaConfig& area, TimeSpan span);

/// Returns whether the disk of `node` was impaired in `span`, and the node was later killed or never got it back.
bool may_lose_unsynced_entries(const RunFacts& facts, NodeId node, TimeSpan span);

/// Returns whether both directions between the two nodes had little loss and delay.
bool has_sound_path(const RunFacts& facts, NodeId first, NodeId second, TimeSpan span);

}  // namespace wabp

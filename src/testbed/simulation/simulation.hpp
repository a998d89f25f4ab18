#pragma once

#include <map>

#include "protocol/replication/memory_log_store.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

struct SimulationResult {
  RunRecord record;
  /// Names each area that was not fully protected at the end, and each master whose log was not fully replicated.
  std::vector<std::string> degradations;
  std::map<NodeId, MemoryLogStore> master_disks;
};

/// Runs `scenario` on the production state machines in virtual time. Deterministic; calls on different threads are
/// independent.
SimulationResult simulate_scenario(const Scenario& scenario, const Plan& plan);

}  // namespace wabp

#pragma once

#include <functional>
#include <map>

#include "protocol/replication/memory_log_store.hpp"
#include "testbed/network/sent_datagram.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

struct SimulationResult {
  RunRecord record;
  /// Names each area that was not fully protected at the end, and each master whose log was not fully replicated.
  std::vector<std::string> degradations;
  std::map<NodeId, MemoryLogStore> master_disks;
  /// With SimulationOptions::checks_recovery: the time until no defect remained, or else those after kMaxRecoveryTime.
  Duration recovery_time{};
  std::vector<std::string> recovery_defects;
};

struct SimulationOptions {
  /// Returns the most threads to use, which may grow during the run. The result does not depend on it.
  std::function<std::size_t()> get_thread_limit = [] { return 1; };
  /// If set, is called every few milliseconds of the scenario with the simulated time and its final value.
  std::function<void(Duration elapsed, Duration total)> report_progress;
  /// If set, is called with each datagram that the network will deliver, and its arrival time.
  std::function<void(const SentDatagram&, Timestamp)> on_delivery;
  /// The factor by which a master takes longer than the modelled times. With 0, its records take no time.
  double master_slowdown = 0;
  /// Ends every failure of the nodes, clocks and networks once the record is complete, and applies RecoveryCheck.
  bool checks_recovery = false;
};

/// Runs `scenario` on the production state machines in virtual time. Deterministic; calls on different threads are
/// independent.
SimulationResult simulate_scenario(const Scenario& scenario, const Plan& plan, const SimulationOptions& options = {});

}  // namespace wabp

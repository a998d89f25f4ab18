#pragma once

#include <map>
#include <thread>
#include <vector>

#include "common/core/time.hpp"
#include "testbed/launcher/host_load.hpp"

namespace wabp {

struct CoreMigration {
  int source_cpu_index = 0;
  int target_cpu_index = 0;
};

/// `mean_waits` holds, for each core, how long its threads waited for it after a wake-up. Pairs the cores with the
/// longest waits with those with the shortest.
std::vector<CoreMigration> plan_migrations(const std::map<int, Duration>& mean_waits);

/// Moves pinned processes away from cores that are slow or shared with busy threads. The kernel's own balancing moves a
/// real-time thread at every wake-up, which costs 60% more processor time; see journal/testbed-cost.md.
class CoreBalancer {
 public:
  /// Balances the main threads of `process_ids` until its destruction. Ignores those that are not pinned or have ended.
  explicit CoreBalancer(const std::vector<pid_t>& process_ids);

 private:
  struct Process {
    pid_t id = 0;
    int cpu_index = 0;
    WaitTotals totals;
  };

  void add_process(pid_t id);
  /// Covers the time since its previous call.
  std::map<int, Duration> measure_mean_waits();
  void migrate_process(const CoreMigration& migration);

  std::vector<Process> processes_;
  std::jthread thread_;
};

}  // namespace wabp

#pragma once

#include <map>

#include "testbed/launcher/dedicated_cores.hpp"

namespace wabp {

/// The shared cores in relation to their nodes; journal/link-emulation.md has the measurements behind each policy.
enum class HostCapacity : std::uint8_t {
  /// Each busy process gets a core of its own.
  ample,
  /// The kernel balances the processes, and the emulator batches its deliveries.
  moderate,
  /// Each area's masters, witnesses and their shard share one core, which makes their wake-ups five times cheaper.
  scarce
};

/// Every process of a run sleeps when it has no work, so a real-time priority starves nothing below full load.
struct ProcessClass {
  int realtime_priority = 0;
  /// Relative weight when processes are distributed over cores.
  double load_weight = 0;
};

inline constexpr ProcessClass kSubstationProcess{10, 1};
inline constexpr ProcessClass kWitnessProcess{20, 5};
/// One replica of the grid simulator.
inline constexpr ProcessClass kGridProcess{25, 12};
inline constexpr ProcessClass kMasterProcess{30, 15};
inline constexpr ProcessClass kEmulatorProcess{40, 20};
inline constexpr int kAgentPriority = 45;

const ProcessClass& get_process_class(const Plan& plan, NodeId node);
/// Returns the load weight of the node's class, adjusted for the size of a substation.
double estimate_load_weight(const Plan& plan, NodeId node);

struct ThreadScheduling {
  /// SCHED_FIFO priority; 0 keeps the default scheduler.
  int realtime_priority = 0;
  std::optional<int> cpu_index;

  bool operator<(const ThreadScheduling& other) const {
    return realtime_priority != other.realtime_priority ? realtime_priority < other.realtime_priority
                                                        : cpu_index < other.cpu_index;
  }
};

/// Applies `scheduling` to the calling thread as far as the kernel permits.
void apply_scheduling(const ThreadScheduling& scheduling);

/// Both act on the affinity mask of a thread, by default the calling one. Its children inherit the mask.
std::vector<int> get_cpu_affinity(pid_t thread_id = 0);
void set_cpu_affinity(const std::vector<int>& cpu_indices, pid_t thread_id = 0);

/// Spins on `cpu_index` at the lowest priority, so that the core never halts.
[[noreturn]] void poll_while_idle(int cpu_index);

/// Precedes batch work, which must not delay another run.
void restore_default_priority();

/// Leaves the calling thread at the default priority.
bool is_realtime_permitted();

/// Assigns priorities and cores to the processes of one host. The cores that are not dedicated are shared.
class HostScheduler {
 public:
  HostScheduler() = default;
  /// `cpu_indices` must hold more cores than `dedicated` takes.
  HostScheduler(const Plan& plan, const std::vector<NodeId>& host_nodes, const std::vector<int>& cpu_indices,
                DedicatedCores dedicated = {});

  /// All processes assigned from now on use the default scheduler, unpinned.
  void disable_realtime() { is_realtime_permitted_ = false; }
  /// Lets each master poll, and gives its emulator shard backup threads, if the cores suffice for `node_count` nodes.
  /// Both avoid late wake-ups; see journal/wake-ups-on-a-masters-host.md. Requires disable_realtime().
  void claim_spare_cores(std::size_t node_count);
  bool has_spare_cores() const { return has_spare_cores_; }

  HostCapacity get_capacity() const { return capacity_; }
  bool is_dedicated(NodeId node) const { return dedicated_.nodes.contains(node); }
  std::vector<int> get_shared_cpu_indices() const;
  std::vector<int> get_dedicated_cpu_indices() const;
  /// Returns one element for each dedicated core of the link emulator.
  std::vector<ThreadScheduling> get_emulator_threads() const;

  /// Chooses the least loaded shared core, so the heaviest processes must be assigned first. `authority_area` is the
  /// area whose bids and grants the process handles.
  ThreadScheduling assign_process(const ProcessClass& process_class, std::optional<AreaId> authority_area = {});
  /// The same for the decision thread of `node`, which may get a dedicated core.
  ThreadScheduling assign_node(const Plan& plan, NodeId node);
  /// Returns the assignments of the ordinary substations, or of the dedicated ones if there are any.
  const std::map<NodeId, ThreadScheduling>& get_substation_schedulings() const { return substation_schedulings_; }

 private:
  struct Core {
    int cpu_index = 0;
    double load_weight = 0;
  };

  ThreadScheduling select_scheduling(const Plan& plan, NodeId node);
  static int allocate_core(std::vector<Core>& cores, double load_weight);
  std::vector<Core> take_shared_cores(std::size_t count);

  DedicatedCores dedicated_;
  std::vector<Core> shared_cores_;
  std::vector<Core> master_cores_;
  std::vector<Core> emulator_cores_;
  std::vector<Core> substation_cores_;
  std::map<AreaId, int> authority_cpu_indices_;
  std::map<NodeId, ThreadScheduling> substation_schedulings_;
  HostCapacity capacity_ = HostCapacity::ample;
  bool is_realtime_permitted_ = false;
  bool has_spare_cores_ = false;
};

/// Returns the area of a master or an initial witness.
std::optional<AreaId> find_authority_area(const Plan& plan, NodeId node);

}  // namespace wabp

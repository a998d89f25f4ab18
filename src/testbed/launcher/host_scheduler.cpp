#include "testbed/launcher/host_scheduler.hpp"

#include <sched.h>
#include <algorithm>
#include <random>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/scheduling.hpp"

namespace wabp {
namespace {

constexpr double kAuthorityGroupWeight = 35;

/// A substation's load in a storm, relative to one of an idle area.
constexpr int kStormLoadFactor = 4;

/// The frames of a larger area's storm would overload one core that both masters share with the witnesses.
constexpr std::size_t kMaxSubstationsForSharedCore = 32;

/// In a storm, a polling master, its emulator shard and a tunnel to the other hosts use up to four cores.
constexpr std::size_t kMinCoresPerPollingMaster = 6;

HostCapacity estimate_capacity(const Plan& plan, const std::vector<NodeId>& nodes, std::size_t core_count) {
  // The cores that a node and its share of the emulator use during a storm, under the policy of HostCapacity::ample.
  const std::map<const ProcessClass*, double> core_demands{
      {&kMasterProcess, 1.5}, {&kWitnessProcess, 0.4}, {&kSubstationProcess, 0.06}};
  double utilization = 0;
  for (const NodeId node : nodes) {
    utilization += core_demands.at(&get_process_class(plan, node)) / static_cast<double>(core_count);
  }
  if (utilization <= 0.5) {
    return HostCapacity::ample;
  }
  return utilization <= 1.2 ? HostCapacity::moderate : HostCapacity::scarce;
}

}  // namespace

const ProcessClass& get_process_class(const Plan& plan, NodeId node) {
  if (get_node(plan, node).is_master) {
    return kMasterProcess;
  }
  return find_authority_area(plan, node) ? kWitnessProcess : kSubstationProcess;
}

double estimate_load_weight(const Plan& plan, NodeId node) {
  constexpr double kMeanTerminalCount = 5;
  constexpr double kWeightPerTerminal = 0.075;
  const double class_weight = get_process_class(plan, node).load_weight;
  if (get_node(plan, node).is_master) {
    return class_weight;
  }
  const auto terminal_count = static_cast<double>(plan.substation_terminals[to_underlying(node)].size());
  return class_weight + kWeightPerTerminal * (terminal_count - kMeanTerminalCount);
}

std::optional<AreaId> find_authority_area(const Plan& plan, NodeId node) {
  const AreaConfig& area = get_area(plan, get_node(plan, node).area);
  return is_master(area, node) || std::ranges::count(area.witnesses, node) > 0 ? std::optional(area.id) : std::nullopt;
}

void apply_scheduling(const ThreadScheduling& scheduling) {
  minimize_timer_slack();
  if (scheduling.realtime_priority > 0) {
    set_realtime_priority(scheduling.realtime_priority);
  }
  if (scheduling.cpu_index) {
    pin_to_core(*scheduling.cpu_index);
  }
}

std::vector<int> get_cpu_affinity(pid_t thread_id) {
  cpu_set_t mask{};
  ::sched_getaffinity(thread_id, sizeof mask, &mask);
  std::vector<int> cpu_indices;
  for (int cpu_index = 0; cpu_index < CPU_SETSIZE; ++cpu_index) {
    if (CPU_ISSET(cpu_index, &mask)) {
      cpu_indices.push_back(cpu_index);
    }
  }
  return cpu_indices;
}

void set_cpu_affinity(const std::vector<int>& cpu_indices, pid_t thread_id) {
  cpu_set_t mask{};
  for (const int cpu_index : cpu_indices) {
    CPU_SET(cpu_index, &mask);
  }
  ::sched_setaffinity(thread_id, sizeof mask, &mask);
}

void poll_while_idle(int cpu_index) {
  pin_to_core(cpu_index);
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_IDLE, &parameters);
  while (true) {
    read_monotonic_time();  // A PAUSE instruction can make the hypervisor deschedule the core.
  }
}

void restore_default_priority() {
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
}

bool is_realtime_permitted() {
  const bool is_permitted = set_realtime_priority(kAgentPriority);
  restore_default_priority();
  return is_permitted;
}

HostScheduler::HostScheduler(const Plan& plan, const std::vector<NodeId>& host_nodes,
                             const std::vector<int>& cpu_indices, DedicatedCores dedicated)
    : dedicated_(std::move(dedicated)), is_realtime_permitted_(is_realtime_permitted()) {
  for (const int cpu_index : cpu_indices) {
    shared_cores_.push_back({cpu_index});
  }
  // Two runs on one machine are then unlikely to put their heaviest processes on the same cores.
  std::shuffle(shared_cores_.begin(), shared_cores_.end(), std::random_device());
  // The first and the last core get most device interrupts, so they stay shared.
  std::stable_partition(shared_cores_.begin(), shared_cores_.end(), [&](const Core& core) {
    return core.cpu_index != cpu_indices.front() && core.cpu_index != cpu_indices.back();
  });
  master_cores_ = take_shared_cores(dedicated_.master_core_count);
  emulator_cores_ = take_shared_cores(dedicated_.emulator_core_count);
  substation_cores_ = take_shared_cores(dedicated_.substation_core_count);
  std::vector<NodeId> shared_nodes = host_nodes;
  std::erase_if(shared_nodes, [this](NodeId node) { return is_dedicated(node); });
  capacity_ = estimate_capacity(plan, shared_nodes, shared_cores_.size());
}

void HostScheduler::claim_spare_cores(std::size_t node_count) {
  has_spare_cores_ = shared_cores_.size() >= kMinCoresPerPollingMaster * node_count;
}

std::vector<HostScheduler::Core> HostScheduler::take_shared_cores(std::size_t count) {
  const auto end = shared_cores_.begin() + static_cast<std::ptrdiff_t>(count);
  std::vector<Core> cores(shared_cores_.begin(), end);
  shared_cores_.erase(shared_cores_.begin(), end);
  return cores;
}

std::vector<int> HostScheduler::get_shared_cpu_indices() const {
  std::vector<int> cpu_indices;
  std::ranges::transform(shared_cores_, std::back_inserter(cpu_indices), &Core::cpu_index);
  return cpu_indices;
}

std::vector<int> HostScheduler::get_dedicated_cpu_indices() const {
  std::vector<int> cpu_indices;
  for (const std::vector<Core>* cores : {&master_cores_, &emulator_cores_, &substation_cores_}) {
    std::ranges::transform(*cores, std::back_inserter(cpu_indices), &Core::cpu_index);
  }
  return cpu_indices;
}

std::vector<ThreadScheduling> HostScheduler::get_emulator_threads() const {
  std::vector<ThreadScheduling> threads;
  std::ranges::transform(emulator_cores_, std::back_inserter(threads), [](const Core& core) {
    return ThreadScheduling{kEmulatorProcess.realtime_priority, core.cpu_index};
  });
  return threads;
}

ThreadScheduling HostScheduler::assign_node(const Plan& plan, NodeId node) {
  const ThreadScheduling scheduling = select_scheduling(plan, node);
  if (&get_process_class(plan, node) == &kSubstationProcess && (dedicated_.nodes.empty() || is_dedicated(node))) {
    substation_schedulings_[node] = scheduling;
  }
  return scheduling;
}

ThreadScheduling HostScheduler::select_scheduling(const Plan& plan, NodeId node) {
  const ProcessClass& process_class = get_process_class(plan, node);
  const PlanNode& plan_node = get_node(plan, node);
  if (is_dedicated(node) && !plan_node.is_master && substation_cores_.empty()) {
    return {kEmulatorProcess.realtime_priority + (&process_class == &kWitnessProcess ? 2 : 1),
            allocate_core(shared_cores_, kStormLoadFactor * process_class.load_weight)};
  }
  if (is_dedicated(node)) {
    return {process_class.realtime_priority,
            allocate_core(plan_node.is_master ? master_cores_ : substation_cores_, estimate_load_weight(plan, node))};
  }
  if (&process_class == &kSubstationProcess) {
    return assign_process({process_class.realtime_priority, estimate_load_weight(plan, node)});
  }
  const bool needs_own_core =
      plan_node.is_master && get_area(plan, plan_node.area).substations.size() > kMaxSubstationsForSharedCore;
  return assign_process(process_class, needs_own_core ? std::nullopt : find_authority_area(plan, node));
}

ThreadScheduling HostScheduler::assign_process(const ProcessClass& process_class,
                                               std::optional<AreaId> authority_area) {
  if (!is_realtime_permitted_ || shared_cores_.empty()) {
    return {};
  }
  if (capacity_ == HostCapacity::moderate) {
    return {process_class.realtime_priority};
  }
  if (capacity_ == HostCapacity::ample || !authority_area) {
    return {process_class.realtime_priority, allocate_core(shared_cores_, process_class.load_weight)};
  }
  const auto [entry, is_first] = authority_cpu_indices_.try_emplace(*authority_area);
  if (is_first) {
    entry->second = allocate_core(shared_cores_, kAuthorityGroupWeight);
  }
  if (&process_class == &kMasterProcess) {
    std::ranges::find(shared_cores_, entry->second, &Core::cpu_index)->load_weight += process_class.load_weight;
  }
  return {process_class.realtime_priority, entry->second};
}

int HostScheduler::allocate_core(std::vector<Core>& cores, double load_weight) {
  Core& core = *std::ranges::min_element(cores, {}, &Core::load_weight);
  core.load_weight += load_weight;
  return core.cpu_index;
}

}  // namespace wabp

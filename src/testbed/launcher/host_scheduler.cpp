#include "testbed/launcher/host_scheduler.hpp"

#include <sched.h>
#include <algorithm>
#include <random>

#include "runtime/scheduling.hpp"

namespace wabp {
namespace {

constexpr int kAuthorityGroupWeight =
    kEmulatorProcess.load_weight + 2 * kMasterProcess.load_weight + 5 * kWitnessProcess.load_weight;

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

void restore_default_priority() {
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
}

bool is_realtime_permitted() {
  const bool is_permitted = set_realtime_priority(kAgentPriority);
  restore_default_priority();
  return is_permitted;
}

HostScheduler::HostScheduler(const Plan& plan, const std::vector<NodeId>& host_nodes)
    : is_realtime_permitted_(is_realtime_permitted()) {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof mask, &mask);
  for (int cpu_index = 0; cpu_index < CPU_SETSIZE; ++cpu_index) {
    if (CPU_ISSET(cpu_index, &mask)) {
      cores_.push_back({cpu_index});
    }
  }
  // Two runs on one machine are then unlikely to put their heaviest processes on the same cores.
  std::shuffle(cores_.begin(), cores_.end(), std::random_device());
  capacity_ = estimate_capacity(plan, host_nodes, cores_.size());
}

ThreadScheduling HostScheduler::assign_process(const ProcessClass& process_class,
                                               std::optional<AreaId> authority_area) {
  if (!is_realtime_permitted_ || cores_.empty()) {
    return {};
  }
  if (capacity_ == HostCapacity::moderate) {
    return {process_class.realtime_priority};
  }
  if (capacity_ == HostCapacity::ample || !authority_area) {
    return {process_class.realtime_priority, allocate_core(process_class.load_weight)};
  }
  const auto [entry, is_first] = authority_cpu_indices_.try_emplace(*authority_area);
  if (is_first) {
    entry->second = allocate_core(kAuthorityGroupWeight);
  }
  return {process_class.realtime_priority, entry->second};
}

int HostScheduler::allocate_core(int load_weight) {
  Core& core = *std::ranges::min_element(cores_, {}, &Core::load_weight);
  core.load_weight += load_weight;
  return core.cpu_index;
}

}  // namespace wabp

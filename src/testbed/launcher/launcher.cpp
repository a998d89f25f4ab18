#include "testbed/launcher/launcher.hpp"

#include <fmt/core.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <algorithm>
#include <csignal>

#include "common/core/errors.hpp"
#include "planning/planner/plan_file.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/udp_socket.hpp"
#include "testbed/clock/elastic_clock.hpp"
#include "testbed/launcher/command_timing.hpp"
#include "testbed/launcher/coordinator.hpp"
#include "testbed/launcher/coordinator_link.hpp"
#include "testbed/launcher/host_agent.hpp"
#include "testbed/launcher/host_files.hpp"
#include "testbed/launcher/host_load.hpp"
#include "testbed/launcher/process_bus_setup.hpp"
#include "testbed/output/output_directory.hpp"
#include "testbed/process/worker_process.hpp"
#include "testbed/record/run_directory.hpp"

namespace wabp {
namespace {

std::size_t find_host_index(const std::vector<Host>& hosts, const LaunchOptions& options) {
  const auto host = std::ranges::find(hosts, options.host_name, &Host::name);
  if (host == hosts.end()) {
    throw InputError(fmt::format("{}: no host is named \"{}\"", options.hosts_file.string(), options.host_name));
  }
  return host - hosts.begin();
}

void reject_single_machine_keys(const NetworkSettings& network) {
  if (network.substation_access_mbit_s || network.master_access_mbit_s || network.network_count > 1) {
    throw InputError(
        "--hosts excludes the scenario's substation_access_mbit_s, master_access_mbit_s and network_count = 2");
  }
}

/// The coordinator needs one descriptor for each host.
void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

/// Daemons with equal code addresses share a core's branch predictions. A container may refuse this.
void disable_address_randomization() {
  constexpr unsigned kQueryPersonality = 0xFFFF'FFFF;
  ::personality(::personality(kQueryPersonality) | ADDR_NO_RANDOMIZE);
}

/// Joins the run, and keeps this host's files only if they are from an earlier session of it.
CoordinatorLink join_coordinator(RunSetup& setup) {
  CoordinatorLink link(setup.get_coordinator().address,
                       {.host_name = setup.get_host().name, .fingerprint = setup.compute_fingerprint()});
  setup.has_kept_files = link.join_run(setup.join_timeout) == read_unfinished_run_id(setup);
  return link;
}

/// The agent leads a process group with all its descendants, which a terminal's signals do not reach.
WorkerProcess start_agent(RunSetup& setup) {
  WorkerProcess agent = WorkerProcess::fork_worker("wabp-agent", [&](ControlChannel& coordinator) {
    ::setpgid(0, 0);
    std::signal(SIGTTOU, SIG_IGN);
    return to_underlying(run_host_agent(setup, coordinator));
  });
  ::setpgid(agent.process.get_id(), 0);
  return agent;
}

/// Bids and grants take more than one core an area at their default rate.
void reduce_bid_rate(Plan& plan, const HostScheduler& scheduler) {
  AuthoritySettings settings;
  settings.bid_interval = 2ms;
  settings.failure_timeout = 3500us;
  settings.idle_failure_timeout = 50ms;
  settings.grant_margin = 6ms;
  std::size_t area_count = 0;
  for (AreaConfig& area : plan.areas) {
    if (!scheduler.is_dedicated(area.masters.front())) {
      area.authority = settings;
      ++area_count;
    }
  }
  fmt::print(stderr,
             "This machine has few cores for {} processes, so the masters of {} of its {} areas bid every {:g} ms with "
             "a failure timeout of "
             "{:g} ms. An [authority] table in the scenario overrides that.\n",
             plan.nodes.size(), area_count, plan.areas.size(), to_milliseconds(settings.bid_interval),
             to_milliseconds(settings.failure_timeout));
}

HostScheduler make_scheduler(const RunSetup& setup) {
  const std::vector<int> cpu_indices = get_cpu_affinity();
  DedicatedCores dedicated;
  if (setup.scheduling.uses_dedicated_cores && !setup.is_distributed() && is_realtime_permitted()) {
    std::set<AreaId> active_areas;
    for (const GridEvent& event : make_grid_events(setup.scenario)) {
      active_areas.insert(event.area);
    }
    dedicated = plan_dedicated_cores(setup.plan, active_areas, cpu_indices.size(), setup.scheduling);
  }
  return {setup.plan, setup.placement.get_host_nodes(setup.host_index), cpu_indices, std::move(dedicated)};
}

/// Between machines, a real-time master starves the kernel threads that carry its host's network traffic. With enough
/// cores it does not need that priority; see journal/many-machines.md.
bool is_large_master_host(const RunSetup& setup) {
  constexpr std::size_t kMinCoreCount = 4;
  return setup.is_distributed() && get_cpu_affinity().size() >= kMinCoreCount &&
         std::ranges::any_of(setup.placement.get_host_nodes(setup.host_index),
                             [&](NodeId node) { return get_node(setup.plan, node).is_master; });
}

void adapt_to_host(RunSetup& setup) {
  setup.scheduler = make_scheduler(setup);
  if (is_large_master_host(setup)) {
    setup.scheduler.disable_realtime();
    // The elastic clock waits for a late thread.
    if (!is_clock_elastic()) {
      setup.scheduler.claim_spare_cores(setup.placement.get_host_nodes(setup.host_index).size());
    }
  }
  if (setup.scheduling.master_polling == PollingMode::automatic &&
      count_other_runnable_threads() > std::ssize(setup.scheduler.get_shared_cpu_indices()) / 2) {
    setup.scheduling.master_polling = PollingMode::sleep;
  }
  if (!setup.is_distributed()) {
    setup.coordinator_scheduling = setup.scheduler.assign_process({kGridProcess.realtime_priority + 1, 1});
  }
  if (setup.scheduler.get_capacity() == HostCapacity::scarce && !setup.is_distributed() && !setup.scenario.authority) {
    reduce_bid_rate(setup.plan, setup.scheduler);
  }
}

AgentStatus run_processes(RunSetup& setup, std::vector<CommandDelivery>& deliveries) {
  raise_descriptor_limit();
  if (!setup.is_distributed()) {
    disable_address_randomization();
  }
  set_cpu_affinity(setup.scheduler.get_shared_cpu_indices());
  std::optional<CoordinatorLink> link = setup.is_coordinator() ? std::nullopt : std::optional(join_coordinator(setup));
  if (setup.is_distributed() && !setup.has_kept_files) {
    remove_host_files(setup);
  }
  WorkerProcess agent = start_agent(setup);
  const ProcessGroupGuard group_guard(agent.process);
  if (link) {
    apply_scheduling({kAgentPriority});
    link->relay_messages(agent.channel);
  } else {
    deliveries = run_coordinator(setup, agent);
  }
  const int wait_status = agent.process.wait_for_exit();
  if (WIFSIGNALED(wait_status) || WEXITSTATUS(wait_status) == EXIT_FAILURE) {
    throw std::runtime_error("the host agent " + describe_wait_status(wait_status));
  }
  return AgentStatus{WEXITSTATUS(wait_status)};
}

}  // namespace

int launch_scenario(Scenario scenario, const LaunchOptions& options) {
  RunSetup setup{.scenario = std::move(scenario),
                 .output_directory = options.output_directory,
                 .scheduling = options.scheduling,
                 .has_process_bus = options.has_process_bus,
                 .outstation_port = options.outstation_port,
                 .delay_mode = options.delay_mode,
                 .join_timeout = options.join_timeout};
  setup.plan = make_plan(setup.scenario);
  setup.programs = find_programs();
  std::optional<UdpSocket> port_reservation;
  if (options.hosts_file.empty()) {
    setup.placement =
        place_on_one_machine(setup.plan, port_reservation.emplace(SocketAddress{}).get_local_address().port);
  } else {
    reject_single_machine_keys(setup.scenario.network);
    setup.placement = place_on_hosts(setup.plan, read_hosts_file(options.hosts_file));
    setup.host_index = find_host_index(setup.placement.hosts, options);
  }
  const bool may_rejoin = !setup.is_coordinator() && read_unfinished_run_id(setup);
  const FileDescriptor directory_lock =
      claim_output_directory(setup.output_directory, setup.is_distributed(), may_rejoin);
  if (setup.has_process_bus) {
    create_process_bus(setup);
  }
  adapt_to_host(setup);
  setup.topology = make_topology(setup.plan);
  if (setup.is_coordinator()) {
    write_plan_file(setup.plan, setup.output_directory / "plan.json");
  }

  std::vector<CommandDelivery> deliveries;
  if (const AgentStatus status = run_processes(setup, deliveries); status != AgentStatus::finished) {
    return to_underlying(status);
  }
  if (setup.is_distributed()) {
    fmt::print(
        "Host \"{}\" has finished. Copy {} from the coordinator and from each collector into one directory, and "
        "run `wabp check` on it.\n",
        options.host_name, (setup.output_directory / "record").string());
    return EXIT_SUCCESS;
  }
  const RunRecord record = read_run_record(setup.output_directory);
  write_command_timing(setup, record, deliveries);
  return check_and_report(setup.output_directory, record, options.check);
}

}  // namespace wabp

#include "testbed/launcher/grid_processes.hpp"

namespace wabp {
namespace {

/// Between machines, the log and then the states cross the network.
constexpr Duration kDistributedLookahead = 45ms;
/// The sequencer needs little time, and every measurement waits for it.
constexpr int kSequencerPriority = 35;

FeedSettings make_feed_settings(const RunSetup& setup) {
  return {setup.is_distributed() ? kDistributedLookahead : kDefaultLookahead, setup.is_distributed()};
}

int run_grid_replica(const RunSetup& setup, AreaId area, const ThreadScheduling& scheduling) {
  const SocketAddress& address = setup.placement.distributors[to_underlying(area)].address;
  GridReplica replica(setup.plan, make_grid_events(setup.scenario), setup.scenario.seed,
                      UdpSocket(setup.placement.get_bind_address(address), kFeedSocketOptions),
                      {area, setup.placement.grid_service.address, make_feed_settings(setup).lookahead});
  apply_scheduling(scheduling);
  std::mutex mutex;
  run_feed_component(replica, mutex, {});
  return EXIT_SUCCESS;
}

}  // namespace

// A replica can fill a core. Between machines it uses the default scheduler, because at a real-time priority it would
// starve that core's kernel threads, which may carry the host's network traffic.

GridFeed start_grid_feed(const RunSetup& setup) {
  const int reference_priority = setup.is_distributed() ? 0 : kGridProcess.realtime_priority - 1;
  return {setup.scenario,
          setup.plan,
          setup.placement.get_bind_address(setup.placement.grid_service.address),
          make_feed_settings(setup),
          {.configure_sequencer = [] { apply_scheduling({kSequencerPriority}); },
           .configure_reference = [=] { apply_scheduling({reference_priority}); }}};
}

std::vector<ChildProcess> start_grid_replicas(RunSetup& setup) {
  std::vector<ChildProcess> replicas;
  for (const AreaConfig& area : setup.plan.areas) {
    if (setup.placement.distributors[to_underlying(area.id)].host_index == setup.host_index) {
      const ThreadScheduling scheduling =
          setup.is_distributed() ? ThreadScheduling{} : setup.scheduler.assign_process(kGridProcess);
      replicas.push_back(
          ChildProcess::fork_function("wabp-replica", [&] { return run_grid_replica(setup, area.id, scheduling); }));
    }
  }
  return replicas;
}

}  // namespace wabp

#pragma once

#include "platform/runtime/scheduling.hpp"
#include "testbed/feed/grid_feed.hpp"
#include "testbed/launcher/placement.hpp"

namespace wabp {

/// The grid simulator of a scenario with one area, on threads of the test. The arguments must outlive it.
class LocalGrid {
 public:
  LocalGrid(const Scenario& scenario, const Plan& plan, const Placement& placement)
      : feed(scenario, plan, placement.grid_service.address, {}, {.configure_sequencer = raise_priority}),
        replica_(plan, make_grid_events(scenario), scenario.seed,
                 UdpSocket(placement.distributors[0].address, kFeedSocketOptions),
                 {AreaId{}, placement.grid_service.address}),
        replica_thread_([this](const std::stop_token& stop_token) {
          raise_priority();
          run_feed_component(replica_, replica_mutex_, stop_token);
        }) {}

  GridFeed feed;

 private:
  static void raise_priority() { set_realtime_priority(1); }

  std::mutex replica_mutex_;
  GridReplica replica_;
  std::jthread replica_thread_;
};

}  // namespace wabp

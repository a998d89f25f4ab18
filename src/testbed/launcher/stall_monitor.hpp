#pragma once

#include <thread>

#include "testbed/launcher/host_scheduler.hpp"
#include "testbed/process/lateness_recorder.hpp"

namespace wabp {

/// Measures how long the substations of this host wait for a core, with threads that are scheduled like them.
class StallMonitor {
 public:
  void start_threads(const std::set<ThreadScheduling>& schedulings);

  /// Adds the measurements to `host`. Returns a reason if a stall made substations skip measurements.
  std::optional<std::string> stop_threads(HostRecord& host);

 private:
  std::vector<LatenessRecorder> recorders_;
  std::vector<std::jthread> threads_;
};

}  // namespace wabp

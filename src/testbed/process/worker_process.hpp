#pragma once

#include "testbed/process/child_process.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

/// A forked child with a control channel to its parent.
struct WorkerProcess {
  /// `body` takes the child's end of the channel and returns the exit status.
  static WorkerProcess fork_worker(const std::string& name, const std::function<int(ControlChannel&)>& body) {
    auto ends = ControlChannel::create_pair();
    ChildProcess process = ChildProcess::fork_function(name, [&] {
      const int exit_status = body(ends.second);
      ends.second.wait_until_sent();
      return exit_status;
    });
    return {std::move(process), std::move(ends.first)};
  }

  ChildProcess process;
  ControlChannel channel;
};

}  // namespace wabp

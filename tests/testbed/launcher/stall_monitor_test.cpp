#include "testbed/launcher/stall_monitor.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <csignal>

#include "testbed/process/child_process.hpp"

namespace wabp {
namespace {

TEST(StallMonitorTest, ReportsAWaitThatMakesSubstationsSkipMeasurements) {
  ChildProcess process = ChildProcess::fork_function("monitor", [] {
    StallMonitor monitor;
    monitor.start_threads({ThreadScheduling{}});
    std::this_thread::sleep_for(300ms);
    std::raise(SIGSTOP);
    HostRecord host;
    const std::string reason = monitor.stop_threads(host).value_or("");
    return reason.find("skipped measurements") != std::string::npos ? EXIT_SUCCESS : EXIT_FAILURE;
  });
  ASSERT_EQ(::waitpid(process.get_id(), nullptr, WUNTRACED), process.get_id());
  std::this_thread::sleep_for(300ms);
  process.send_signal(SIGCONT);
  EXPECT_EQ(process.wait_for_exit(), 0);
}

}  // namespace
}  // namespace wabp

#include "testbed/clock/elastic_clock.hpp"

#include <sys/syscall.h>
#include <unistd.h>
#include <fstream>

#include "platform/runtime/clock.hpp"
#include "testbed/clock/clock_page.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {

bool is_clock_elastic() { return std::getenv(kClockPageVariable) != nullptr; }

void restart_with_elastic_clock(const std::filesystem::path& supervisor_path) {
  if (is_clock_elastic()) {
    return;
  }
  std::vector<std::string> arguments{supervisor_path};
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    arguments.push_back(argument);
  }
  command_line.close();
  arguments.at(1) = std::filesystem::read_symlink("/proc/self/exe");
  replace_process(arguments);
}

Duration read_host_monotonic_time() {
  timespec time{};
  ::syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return from_timespec(time);
}

}  // namespace wabp

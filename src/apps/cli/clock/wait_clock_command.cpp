#include <fmt/core.h>
#include <thread>

#include "apps/cli/command.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

struct WaitClockOptions {
  double timeout_s = 60;
  double max_error_ms = 1;
};

ExitStatus wait_for_clock(const WaitClockOptions& options) {
  const Duration deadline = read_monotonic_time() + from_milliseconds(1000 * options.timeout_s);
  std::optional<Duration> error = read_max_clock_error();
  for (; !error || to_milliseconds(*error) > options.max_error_ms; error = read_max_clock_error()) {
    if (read_monotonic_time() >= deadline) {
      fmt::print(stderr, "The clock is not synchronized after {} s: {}\n", options.timeout_s,
                 error ? fmt::format("its error may be {} ms, and --max-error-ms is {}", to_milliseconds(*error),
                                     options.max_error_ms)
                       : "the kernel reports TIME_ERROR");
      return ExitStatus::violation;
    }
    std::this_thread::sleep_for(100ms);
  }
  fmt::print("The clock is synchronized within {} ms\n", to_milliseconds(*error));
  return ExitStatus::success;
}

CommandHandler configure_wait_clock(CLI::App& parser) {
  const auto options = std::make_shared<WaitClockOptions>();
  parser.add_option("--timeout-s", options->timeout_s, "Longest wait; 60 by default")->check(CLI::Range(0.0, 86400.0));
  parser.add_option("--max-error-ms", options->max_error_ms, "Largest error that the kernel may report; 1 by default")
      ->check(CLI::Range(0.0, 16000.0));
  parser.footer("The exit status is 1 after the timeout.");
  return [options] { return wait_for_clock(*options); };
}

const CommandRegistration kWaitClockCommand("wait-clock", "Wait until the kernel reports a synchronized clock",
                                            configure_wait_clock);

}  // namespace
}  // namespace wabp

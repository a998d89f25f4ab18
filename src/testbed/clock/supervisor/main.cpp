// Usage: wabp-clock PROGRAM [ARGUMENT]...
// Executes PROGRAM, with all its descendants, on an elastic clock that a child process advances.

#include <fmt/core.h>
#include <csignal>
#include <fstream>
#include <span>
#include <thread>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/scheduling.hpp"
#include "testbed/clock/clock_page.hpp"
#include "testbed/process/child_process.hpp"

namespace wabp {
namespace {

/// The clock is held once a thread, or the supervisor itself, is later than this.
constexpr Duration kMaxLateness = 1ms;
constexpr Duration kUpdateInterval = 250us;
/// In the host's time. A thread that is later than this is paused or hung, and the clock runs on without it.
constexpr Duration kMaxHoldDuration = 2s;
/// Above every process of a run, and within the `ulimit -r` that the launcher needs.
constexpr int kSupervisorPriority = 45;

/// Returns the state letter of proc_pid_stat(5), or 'X' if the thread has ended.
char read_thread_state(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread_id)), line);
  const std::size_t name_end = line.rfind(") ");
  return name_end == std::string::npos ? 'X' : line[name_end + 2];
}

/// Returns false, and clears the slot's deadline `due_at`, if its thread is late for another reason than the host.
bool confirm_host_delay(ThreadSlot& slot, Duration due_at) {
  const bool was_waiting = slot.is_waiting;
  const char state = read_thread_state(slot.thread_id);
  if (state == 'X' || state == 'Z') {
    slot.due_at = Duration::max();
    slot.thread_id = 0;
    return false;
  }
  const bool is_blocked = state == 'S' && !was_waiting && !slot.is_waiting;
  if (is_blocked || read_monotonic_time() - slot.host_due_at.load() > kMaxHoldDuration) {
    return !slot.due_at.compare_exchange_strong(due_at, Duration::max());
  }
  return true;
}

Duration compute_limit(ClockPage& page, Duration now) {
  Duration earliest_due_at = now;
  for (ThreadSlot& slot : std::span(page.slots).first(page.used_slot_count)) {
    const Duration due_at = slot.due_at;
    if (due_at < earliest_due_at && (now - due_at < kMaxLateness / 2 || confirm_host_delay(slot, due_at))) {
      earliest_due_at = due_at;
    }
  }
  return earliest_due_at + kMaxLateness;
}

[[noreturn]] int advance_clock(ClockPage& page) {
  // A terminal signals the whole process group, and the program needs the clock until it has ended.
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, SIG_IGN);
  }
  set_realtime_priority(kSupervisorPriority);
  for (;; std::this_thread::sleep_for(kUpdateInterval)) {
    const Duration limit = compute_limit(page, page.time_scale.to_elastic_time(read_monotonic_time()));
    page.time_scale.raise_limit(read_monotonic_time(), limit);
  }
}

[[noreturn]] void execute_on_elastic_clock(const std::vector<std::string>& arguments) {
  if (std::getenv(kClockPageVariable) != nullptr) {
    replace_process(arguments);
  }
  const int identifier = check_system_call(::shmget(IPC_PRIVATE, sizeof(ClockPage), 0600), "shmget");
  void* address = ::shmat(identifier, nullptr, 0);
  // Linux frees the segment after its last user, and lets others attach it until then.
  ::shmctl(identifier, IPC_RMID, nullptr);
  check_system_call(reinterpret_cast<std::intptr_t>(address), "shmat");
  KernelTimes times;
  Duration now{};
  for (Duration before = -1s; now - before > kMaxClockReadDuration; now = read_monotonic_time()) {
    before = read_monotonic_time();
    times = read_kernel_times();
  }
  auto* page = new (address)
      ClockPage{.time_scale = ElasticTimeScale(now),
                .utc_offset = times.utc - now,
                .tai_offset = times.utc - now + std::chrono::round<std::chrono::seconds>(times.tai - times.utc),
                .boot_offset = read_boot_offset()};
  const ChildProcess supervisor = ChildProcess::fork_function("wabp-clock", [&] { return advance_clock(*page); });
  std::vector<std::string> environment = make_preload_environment(
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("libwabp-elastic-clock.so"));
  environment.push_back(fmt::format("{}={}", kClockPageVariable, identifier));
  replace_process(arguments, environment);
}

}  // namespace
}  // namespace wabp

int main(int argument_count, char** arguments) try {
  if (argument_count < 2) {
    throw std::invalid_argument("expected PROGRAM [ARGUMENT]...");
  }
  wabp::execute_on_elastic_clock({arguments + 1, arguments + argument_count});
} catch (const std::exception& error) {
  std::fprintf(stderr, "wabp-clock: %s\n", error.what());
  return 2;
}

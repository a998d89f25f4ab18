// Replays one deployment's COMTRADE records through the product's libraries. Reads a Job as JSON from standard input,
// and prints a JSON line with the events of each failure, and one with those of the unchanged records.

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>
#include <numeric>

#include "area_replay.hpp"
#include "config/config_file.hpp"

namespace wabp {
namespace {

constexpr std::chrono::milliseconds kLeadTime = 1s;
/// Longer than any deferral of a refusal.
constexpr std::chrono::milliseconds kTrailTime = 600ms;

struct Job {
  /// Paths of configuration files.
  std::string master;
  std::vector<std::string> substations;
  std::int64_t duration_ms = 0;
  std::string traced_zone;
  std::vector<InstrumentFailure> failures;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Job, master, substations, duration_ms, traced_zone, failures)

void print_events(std::size_t index, const AreaReplay& replay) {
  std::cout << nlohmann::json{{"index", index}, {"events", replay.get_events()}} << '\n' << std::flush;
}

/// Runs `function` on a copy of this process's state. The product's state is not copyable otherwise.
template <class Function>
void run_in_child_process(Function function) {
  const pid_t pid = fork();
  if (pid == 0) {
    function();
    _exit(0);
  }
  int status = 0;
  if (pid < 0 || waitpid(pid, &status, 0) != pid || status != 0) {
    throw std::runtime_error(fmt::format("the run of a failure did not complete: pid = {}, status = {}", pid, status));
  }
}

void run_job(const Job& job) {
  const MasterConfig master = read_master_config(job.master).master;
  const auto end_offset = job.duration_ms * 1ms + kTrailTime;
  std::vector<RecordedStation> stations;
  stations.reserve(job.substations.size());
  for (const std::string& path : job.substations) {
    stations.emplace_back(path, -kLeadTime, end_offset);
  }
  const Tick start = stations.at(0).get_record_start();
  AreaReplay replay(master, stations, start - kLeadTime);
  // Each failure continues the plain run from just before its start.
  std::vector<std::size_t> indexes(job.failures.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](std::size_t index) { return job.failures[index].start_ms; });
  for (const std::size_t index : indexes) {
    const InstrumentFailure& failure = job.failures[index];
    const Tick first_tick = to_tick(start + from_milliseconds(failure.start_ms)) - 2ms;
    const Tick end_tick = to_tick(start + from_milliseconds(failure.end_ms));
    replay.run_until(first_tick);
    run_in_child_process([&] {
      for (RecordedStation& station : stations) {
        if (station.get_config().name == failure.substation) {
          station.apply_failure(failure, first_tick, end_tick);
        }
      }
      replay.start_trace(job.traced_zone);
      replay.run_until(end_tick);
      print_events(index, replay);
    });
  }
  replay.start_trace(job.failures.empty() ? job.traced_zone : "");
  replay.run_until(start + end_offset);
  print_events(job.failures.size(), replay);
}

}  // namespace
}  // namespace wabp

int main() {
  try {
    wabp::run_job(nlohmann::json::parse(std::cin).get<wabp::Job>());
  } catch (const std::exception& error) {
    std::cerr << "emt_replay: " << error.what() << '\n';
    return 2;
  }
}

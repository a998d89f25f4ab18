// Replays one deployment's COMTRADE records through the product's libraries. Reads a Job as JSON from standard input,
// and prints a JSON line with the events of each failure, and one with those of the unchanged records.

#include <malloc.h>

#include <iostream>
#include <numeric>

#include "area_replay.hpp"
#include "platform/config/config_file.hpp"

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
  std::int64_t round_trip_ms = 0;
  std::string traced_zone;
  std::vector<ClockError> clock_errors;
  /// Each has a run of its own.
  std::vector<InstrumentFailure> failures;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Job, master, substations, duration_ms, round_trip_ms, traced_zone, clock_errors,
                                   failures)

void print_events(std::size_t index, const nlohmann::json& events) {
  std::cout << nlohmann::json{{"index", index}, {"events", events}} << '\n';
}

void run_job(const Job& job) {
  const MasterConfig master = read_master_config(job.master).master;
  const auto end_offset = job.duration_ms * 1ms + kTrailTime;
  std::vector<RecordedStation> stations;
  stations.reserve(job.substations.size());
  for (const std::string& path : job.substations) {
    stations.emplace_back(path, -kLeadTime, end_offset);
  }
  const auto find_station = [&](const std::string& name) -> RecordedStation& {
    const auto has_name = [&](const RecordedStation& station) { return station.get_config().name == name; };
    return stations.at(std::ranges::find_if(stations, has_name) - stations.begin());
  };
  for (const ClockError& error : job.clock_errors) {
    find_station(error.substation).set_clock_error(error);
  }
  const Tick start = stations.at(0).get_record_start();
  AreaReplay replay(master, stations, start - kLeadTime, job.round_trip_ms * 1ms);
  // Each failure continues the plain run from just before its start.
  std::vector<std::size_t> indexes(job.failures.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](std::size_t index) { return job.failures[index].start_ms; });
  for (const std::size_t index : indexes) {
    const InstrumentFailure& failure = job.failures[index];
    const Tick first_tick = to_tick(start + from_milliseconds(failure.start_ms)) - 2ms;
    const Tick end_tick = to_tick(start + from_milliseconds(failure.end_ms));
    replay.run_until(first_tick);
    RecordedStation& station = find_station(failure.substation);
    station.apply_failure(failure, first_tick, end_tick);
    replay.start_trace(job.traced_zone);
    print_events(index, replay.run_branch(end_tick));
    replay.start_trace("");
    station.clear_failure();
  }
  replay.start_trace(job.failures.empty() ? job.traced_zone : "");
  replay.run_until(start + end_offset);
  print_events(job.failures.size(), replay.get_events());
}

}  // namespace
}  // namespace wabp

int main() {
  // Keeps freed memory, because page faults would otherwise take longer than the run of a failure.
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  try {
    wabp::run_job(nlohmann::json::parse(std::cin).get<wabp::Job>());
  } catch (const std::exception& error) {
    std::cerr << "emt_replay: " << error.what() << '\n';
    return 2;
  }
}

#include "testbed/launcher/cpu_usage.hpp"

#include <unistd.h>
#include <ctime>
#include <fstream>

namespace wabp {
namespace {

/// The state that each column of the first line of /proc/stat counts as.
constexpr std::array kColumnStates{"user", "user", "kernel", "idle", "disk", "kernel", "kernel", "steal"};

template <class Key>
Duration compute_increase(const std::map<Key, Duration>& first, const std::map<Key, Duration>& last, const Key& key) {
  return last.contains(key) ? last.at(key) - (first.contains(key) ? first.at(key) : Duration{}) : Duration{};
}

}  // namespace

CpuSample read_cpu_sample(const ProcessGroups& groups) {
  CpuSample sample;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  for (const char* state : kColumnStates) {
    std::int64_t tick_count = 0;
    file >> tick_count;
    sample.state_times[state] += tick_count * (Duration{1s} / ::sysconf(_SC_CLK_TCK));
  }
  for (const auto& [name, process_ids] : groups) {
    for (const pid_t process_id : process_ids) {
      clockid_t clock_id{};
      if (timespec time{}; ::clock_getcpuclockid(process_id, &clock_id) == 0 && ::clock_gettime(clock_id, &time) == 0) {
        sample.process_times[process_id] = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
      }
    }
  }
  return sample;
}

std::vector<HostMeasurement> compute_cpu_usage(const CpuSample& first, const CpuSample& last,
                                               const ProcessGroups& groups) {
  std::map<std::string, Duration> times;
  Duration total{};
  for (const auto& [state, time] : last.state_times) {
    total += times[state] = compute_increase(first.state_times, last.state_times, state);
  }
  for (const auto& [name, process_ids] : groups) {
    for (const pid_t process_id : process_ids) {
      times[name] += compute_increase(first.process_times, last.process_times, process_id);
    }
  }
  std::vector<HostMeasurement> measurements{{"steal_time_ms", to_milliseconds(times["steal"])}};
  if (total > Duration{}) {
    for (const auto& [name, time] : times) {
      measurements.push_back({"cpu_" + name + "_percent", 100 * to_milliseconds(time) / to_milliseconds(total)});
    }
  }
  return measurements;
}

}  // namespace wabp

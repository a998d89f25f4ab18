#pragma once

#include <sys/types.h>
#include <map>
#include <string>
#include <vector>

#include "testbed/record/run_record.hpp"

namespace wabp {

/// The processes of each named group, such as "daemon".
using ProcessGroups = std::map<std::string, std::vector<pid_t>>;

/// What a host's cores had done until one instant.
struct CpuSample {
  /// The sums over all cores since boot, by the state of the core.
  std::map<std::string, Duration> state_times;
  std::map<pid_t, Duration> process_times;
};

CpuSample read_cpu_sample(const ProcessGroups& groups);

/// Returns the share of all cores' time between two samples that went to each state and to each group. A process that
/// `first` lacks counts from its start, and one that `last` lacks does not count.
std::vector<HostMeasurement> compute_cpu_usage(const CpuSample& first, const CpuSample& last,
                                               const ProcessGroups& groups);

}  // namespace wabp

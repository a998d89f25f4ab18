#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/enum_names.hpp"
#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace wabp {

/// How long after their due time one testbed component, such as "link emulator", performed its actions.
struct LatenessSummary {
  std::string component;
  std::uint64_t sample_count = 0;
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration max{};
};

/// For each tick, how long after its due time the area's replica of the grid simulator had simulated it.
struct ReplicaLag {
  AreaId area{};
  LatenessSummary lag;
};

/// What `wabp run` measured of itself. Empty in a simulation, and in a record of release 0.6.0 or earlier.
struct TestbedRecord {
  /// Over the ticks of all replicas.
  std::optional<LatenessSummary> simulator_lag;
  std::vector<ReplicaLag> replica_lags;
};

}  // namespace wabp

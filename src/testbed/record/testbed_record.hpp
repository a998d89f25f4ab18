#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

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

/// How the scenario's delay of a path combines with that of the real network between two machines.
enum class DelayMode : std::uint8_t {
  /// The sending host holds a datagram for the scenario's delay, so the path takes the sum.
  added,
  /// The receiving host holds it until the scenario's delay has passed, so the path takes the larger of the two.
  total
};
BOOST_DESCRIBE_ENUM(DelayMode, added, total)

/// The probes from one master. A pair is one datagram to each of two substations of `zone`.
struct ProbePairCounts {
  ZoneId zone{};
  std::uint64_t pair_count = 0;
  /// Pairs of which either datagram was late or was not echoed.
  std::uint64_t late_count = 0;
};

/// What `wabp run` measured of itself. Empty in a simulation, and in a record of release 0.6.0 or earlier.
struct TestbedRecord {
  /// Over the ticks of all replicas.
  std::optional<LatenessSummary> simulator_lag;
  std::vector<ReplicaLag> replica_lags;
};

}  // namespace wabp

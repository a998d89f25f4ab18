#pragma once

#include <array>
#include <optional>

#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

namespace wabp {

/// Replicas report their digest on the multiples of this interval.
inline constexpr std::chrono::milliseconds kDigestInterval{20};

/// The payload of a ReplicaReport.
struct ReplicaStatus {
  /// Absent for the reference replica.
  std::optional<AreaId> area;
  /// The inputs that the replica has received, and their horizon.
  std::uint64_t input_count = 0;
  Tick sealed_horizon;
  /// A batch has shown that the log has further inputs. The sequencer replies with those from `input_count` on.
  bool is_missing_inputs = false;
  /// The last multiple of kDigestInterval that it has simulated, and GridSimulator::get_digest() on that tick.
  Tick checkpoint;
  std::uint64_t digest = 0;
  /// Of the ticks since the checkpoint before; see ReplicaLag.
  std::array<Duration, kDigestInterval.count()> lags{};
  /// GridSimulator::find_idle_end() after those inputs.
  std::optional<Tick> idle_until;
};

}  // namespace wabp

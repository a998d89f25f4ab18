#pragma once

#include <array>
#include <string>
#include <vector>

#include "testbed/record/run_record.hpp"

namespace wabp {

/// The distribution of the lateness of a testbed component's actions, and its stalls.
struct LatenessRecorder {
  /// Quantiles are rounded up by at most 4.5%.
  static constexpr std::size_t kBucketsPerOctave = 16;
  /// An action that is later than this is a stall.
  static constexpr Duration kStallThreshold = 1ms;

  void record_action(Timestamp due_at, Timestamp performed_at, std::uint64_t count = 1);
  void add_samples(const LatenessRecorder& other);
  LatenessSummary make_summary(std::string component) const;
  /// Reports the stalls without a LatenessSummary, by whose maximum the checker would widen its tolerances.
  void add_measurements(const std::string& name_prefix, HostRecord& host) const;

  /// Logarithmic buckets of nanoseconds.
  std::array<std::uint64_t, 40 * kBucketsPerOctave> counts{};
  Duration maximum{};
  std::vector<HostStall> stalls;
};

}  // namespace wabp

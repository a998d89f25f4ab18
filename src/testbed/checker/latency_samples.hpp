#pragma once

#include <nlohmann/json.hpp>

#include "testbed/checker/report.hpp"

namespace wabp {

/// The value of a percentile or maximum that falls on a miss. JSON has no infinity, and jq and JavaScript order null
/// below every deadline.
inline constexpr double kMissedLatency = 1e9;

/// Returns the count, mean, nearest-rank percentiles and extremes of `values`; null if there are none.
nlohmann::ordered_json summarize_values(std::vector<double> values);

/// One latency of each fault. A fault that was not on time is a miss, which ranks above every measured value.
class LatencySamples {
 public:
  explicit LatencySamples(Duration unit = 1ms) : unit_(unit) {}

  void add_fault(FaultOutcome outcome, std::optional<Duration> latency);

  /// Returns the keys of summarize_values(), `miss_count` and `on_time_max`; null without faults. The mean is that of
  /// the on-time faults.
  nlohmann::ordered_json summarize() const;

 private:
  std::chrono::duration<double, std::nano> unit_;
  std::vector<double> on_time_values_;
  std::size_t miss_count_ = 0;
};

/// Returns one statistic of LatencySamples::summarize() with two decimals, or "miss".
std::string format_latency(double value);

}  // namespace wabp

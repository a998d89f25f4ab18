#include "testbed/process/lateness_recorder.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace wabp {

void LatenessRecorder::record_action(Timestamp due_at, Timestamp performed_at, std::uint64_t count) {
  const Duration lateness = std::max(performed_at - due_at, 1ns);
  const auto bucket = static_cast<std::size_t>(std::log2(static_cast<float>(lateness.count())) * kBucketsPerOctave);
  counts[std::min(bucket, counts.size() - 1)] += count;
  maximum = std::max(maximum, lateness);
  if (lateness <= kStallThreshold) {
    return;
  }
  for (; !stalls.empty() && due_at <= stalls.back().at + stalls.back().duration; stalls.pop_back()) {
    due_at = std::min(due_at, stalls.back().at);
  }
  stalls.push_back({due_at, performed_at - due_at});
}

void LatenessRecorder::add_samples(const LatenessRecorder& other) {
  std::transform(counts.begin(), counts.end(), other.counts.begin(), counts.begin(), std::plus<>());
  maximum = std::max(maximum, other.maximum);
  stalls.insert(stalls.end(), other.stalls.begin(), other.stalls.end());
}

LatenessSummary LatenessRecorder::make_summary(std::string component) const {
  auto cumulative_counts = counts;
  std::partial_sum(counts.begin(), counts.end(), cumulative_counts.begin());
  const std::uint64_t sample_count = cumulative_counts.back();
  const auto get_quantile = [&](double fraction) {
    const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(sample_count)));
    const auto bucket = std::ranges::lower_bound(cumulative_counts, rank) - cumulative_counts.begin();
    return std::min(maximum, Duration{std::llround(std::exp2(static_cast<double>(bucket + 1) / kBucketsPerOctave))});
  };
  return {std::move(component), sample_count, get_quantile(0.5), get_quantile(0.99), get_quantile(0.999), maximum};
}

void LatenessRecorder::add_measurements(const std::string& name_prefix, HostRecord& host) const {
  host.measurements.push_back({name_prefix + "_stall_count", static_cast<double>(stalls.size())});
  host.measurements.push_back({name_prefix + "_lateness_p99.9_ms", to_milliseconds(make_summary(name_prefix).p999)});
  host.measurements.push_back({name_prefix + "_lateness_max_ms", to_milliseconds(maximum)});
}

}  // namespace wabp

#include "testbed/checker/latency_samples.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <numeric>

namespace wabp {

nlohmann::ordered_json summarize_values(std::vector<double> values) {
  if (values.empty()) {
    return nullptr;
  }
  std::ranges::sort(values);
  const auto get_percentile = [&](std::size_t per_mille) {
    return values[(values.size() * per_mille + 999) / 1000 - 1];
  };
  return {{"count", values.size()},
          {"mean", std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size())},
          {"min", values.front()},
          {"p50", get_percentile(500)},
          {"p99", get_percentile(990)},
          {"p99.9", get_percentile(999)},
          {"max", values.back()}};
}

void LatencySamples::add_fault(FaultOutcome outcome, std::optional<Duration> latency) {
  if (outcome != FaultOutcome::on_time) {
    miss_count_ += outcome == FaultOutcome::cleared_by_main ? 0 : 1;
  } else if (latency) {
    on_time_values_.push_back(*latency / unit_);
  }
}

nlohmann::ordered_json LatencySamples::summarize() const {
  std::vector<double> values = on_time_values_;
  values.insert(values.end(), miss_count_, kMissedLatency);
  nlohmann::ordered_json summary = summarize_values(std::move(values));
  if (summary.is_null()) {
    return summary;
  }
  summary["miss_count"] = miss_count_;
  summary["on_time_max"] = nullptr;
  if (const nlohmann::ordered_json on_time = summarize_values(on_time_values_); !on_time.is_null()) {
    summary["mean"] = on_time["mean"];
    summary["on_time_max"] = on_time["max"];
  }
  return summary;
}

std::string format_latency(double value) { return value >= kMissedLatency ? "miss" : fmt::format("{:.2f}", value); }

}  // namespace wabp

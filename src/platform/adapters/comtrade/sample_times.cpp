#include "platform/adapters/comtrade/sample_times.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <cmath>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

/// About three years.
constexpr double kMaxRecordLengthS = 1e8;

/// The time from the previous sample, according to each source.
struct SampleInterval {
  /// 0 without a rate.
  double nominal_s = 0;
  /// NaN without timestamps.
  double stamped_s = 0;

  /// Recorders round their timestamps, and the rounding errors may accumulate.
  bool is_consistent() const { return std::abs(stamped_s - nominal_s) <= nominal_s / 2; }
};

/// Returns the interval before each sample but the first.
std::vector<SampleInterval> list_intervals(const ComtradeConfiguration& configuration,
                                           const std::vector<double>& timestamps) {
  std::vector<SampleInterval> intervals;
  for (const RateSegment& segment : configuration.segments) {
    for (std::size_t index = intervals.size() + 1; index < segment.end_sample; ++index) {
      intervals.push_back({segment.rate > 0 ? 1 / segment.rate : 0,
                           (timestamps[index] - timestamps[index - 1]) * configuration.timestamp_unit_s});
    }
  }
  return intervals;
}

/// Returns the index of each interval at which the timestamps leave the sample rate and do not return. Rounding and a
/// single corrupt timestamp also give inconsistent intervals, but their errors cancel.
std::vector<std::size_t> find_discontinuities(const std::vector<SampleInterval>& intervals) {
  std::vector<std::size_t> indices;
  double residual_s = 0;
  for (std::size_t index = 0; index < intervals.size(); ++index) {
    const SampleInterval& interval = intervals[index];
    if (interval.nominal_s == 0 || std::isnan(interval.stamped_s)) {
      continue;
    }
    residual_s += interval.stamped_s - interval.nominal_s;
    const bool steps_back_next = index + 1 < intervals.size() && intervals[index + 1].stamped_s < 0;
    if (interval.stamped_s > 0 && !interval.is_consistent() && std::abs(residual_s) > interval.nominal_s / 2 &&
        !steps_back_next) {
      indices.push_back(index);
      residual_s = 0;
    }
  }
  return indices;
}

/// Replaces the nominal interval at each discontinuity, unless most timestamps contradict the rates, as they do with a
/// wrong unit.
void apply_gaps(std::vector<SampleInterval>& intervals, const std::string& file_name, std::vector<std::string>& notes) {
  const std::vector<std::size_t> indices = find_discontinuities(intervals);
  if (indices.empty()) {
    return;
  }
  const bool trusts_timestamps =
      2 * std::ranges::count_if(intervals, &SampleInterval::is_consistent) >= std::ssize(intervals);
  const SampleInterval& first = intervals[indices.front()];
  notes.push_back(fmt::format(
      "{}: the timestamps disagree with the sample rate at {} sample(s), first at sample {} ({:g} ms after the "
      "previous one instead of {:g} ms); the {}",
      file_name, indices.size(), indices.front() + 2, 1e3 * first.stamped_s, 1e3 * first.nominal_s,
      trusts_timestamps ? "timestamps apply there" : "rate applies"));
  if (trusts_timestamps) {
    for (const std::size_t index : indices) {
      intervals[index].nominal_s = intervals[index].stamped_s;
    }
  }
}

}  // namespace

std::vector<Duration> compute_sample_offsets(const ComtradeConfiguration& configuration,
                                             const std::vector<double>& timestamps, const std::string& file_name,
                                             std::vector<std::string>& notes) {
  std::vector<SampleInterval> intervals = list_intervals(configuration, timestamps);
  apply_gaps(intervals, file_name, notes);
  std::vector<Duration> offsets;
  double previous_s = 0;
  for (std::size_t index = 0; index < timestamps.size(); ++index) {
    double offset_s = 0;
    if (index > 0) {
      const SampleInterval& interval = intervals[index - 1];
      offset_s = previous_s + (interval.nominal_s > 0 ? interval.nominal_s : interval.stamped_s);
    } else if (configuration.segments.front().rate == 0) {
      // Negative timestamps count from the trigger, but the start time is still that of the first sample.
      offset_s = std::max(timestamps.front() * configuration.timestamp_unit_s, 0.0);
    }
    if (std::isnan(offset_s) || offset_s < previous_s || offset_s > kMaxRecordLengthS) {
      throw InputError(fmt::format("{}: sample {} has the time {:g} s; expected {:g} to {:g} s", file_name, index + 1,
                                   offset_s, previous_s, kMaxRecordLengthS));
    }
    offsets.push_back(from_milliseconds(1e3 * offset_s));
    previous_s = offset_s;
  }
  return offsets;
}

}  // namespace wabp

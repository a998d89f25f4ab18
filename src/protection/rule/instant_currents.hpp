#pragma once

#include <limits>

#include "protection/rule/differential.hpp"

namespace wabp {

/// The index in CurrentSamples::latest, or kEarlierInstant.
using Instant = std::size_t;
inline constexpr Instant kEarlierInstant = kLatestTickCount;

inline IntegerPhasor sum_phase(ZoneRecords records, std::size_t phase) {
  IntegerPhasor sum;
  for (const TerminalRecord* record : records) {
    sum += decode_phase(record->currents, phase);
  }
  return sum;
}

/// Returns the peak of the current from which the record's samples are the change. A saturated CT loses that current
/// too, which is a change of either sign.
inline std::int64_t get_reference_peak(const TerminalRecord& record, std::size_t phase) {
  // The reference is the oldest checkpoint of a zone without a trip delay.
  constexpr std::size_t kReferenceIndex = 2;
  constexpr std::int64_t kPeakPercent = 150;
  return record.checkpoints.size() > kReferenceIndex && record.checkpoints[kReferenceIndex].is_usable()
             ? compute_magnitude(decode_phase(record.checkpoints[kReferenceIndex].currents, phase)) * kPeakPercent / 100
             : std::numeric_limits<std::int32_t>::max();
}

/// Returns whether the record has two cores that agree, and that show two of the three signs of linearity in `phase`.
inline bool has_linear_cores(const TerminalRecord& record, std::size_t phase) {
  return record.cores && (record.cores->bits >> phase & 1U) == 0 && !record.cores->other_currents;
}

/// The instantaneous changes of a branch's currents in one phase. A terminal without samples counts as unchanged.
class InstantCurrents {
 public:
  InstantCurrents(ZoneRecords records, Instant instant, std::size_t phase) {
    for (const TerminalRecord* record : records) {
      const std::int64_t value = get_sample(*record, instant, phase);
      sum_ += value;
      magnitude_sum_ += std::abs(value);
      lowest_ = std::min(lowest_, value);
      highest_ = std::max(highest_, value);
    }
  }

  static std::int64_t get_sample(const TerminalRecord& record, Instant instant, std::size_t phase) {
    const CurrentSamples samples = record.samples.value_or(CurrentSamples{});
    return (instant == kEarlierInstant ? samples.earlier : samples.latest[instant])[phase] * samples.get_scale();
  }

  /// Returns 0 if the differential may be the error of linear CTs.
  std::int64_t get_differential() const { return 100 * std::abs(sum_) > kRestraintPercent * get_largest() ? sum_ : 0; }
  std::int64_t get_through_current() const { return (magnitude_sum_ - std::abs(sum_)) / 2; }
  /// Returns the sum of the magnitudes of all terminals but the largest.
  std::int64_t get_minor_current() const { return magnitude_sum_ - get_largest(); }
  std::int64_t get_largest() const { return std::max(highest_, -lowest_); }
  /// Returns the change that a terminal must exceed to count as an infeed.
  std::int64_t get_min_infeed() const { return kMinInfeedPercent * get_largest() / 100; }
  bool is_fed_by_all() const { return std::max(lowest_, -highest_) > get_min_infeed(); }

 private:
  /// Shares of the largest terminal's change.
  static constexpr std::int64_t kRestraintPercent = 25;
  static constexpr std::int64_t kMinInfeedPercent = 10;

  std::int64_t sum_ = 0;
  std::int64_t magnitude_sum_ = 0;
  std::int64_t lowest_ = std::numeric_limits<std::int32_t>::max();
  std::int64_t highest_ = -lowest_;
};

}  // namespace wabp

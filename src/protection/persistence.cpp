#include "protection/persistence.hpp"

#include <limits>

#include "core/reporting_threshold.hpp"

namespace wabp {
namespace {

constexpr auto kMinFlowingCurrent = static_cast<std::int64_t>(kMinActiveCurrentPu * kCurrentUnitsPerPu);
/// A flowing differential exceeds these shares of its phasor, and of the largest end's change.
constexpr std::int64_t kMinPhasorPercent = 20;
constexpr std::int64_t kMinLargestEndPercent = 25;
/// The share of the phasor that a persistent differential exceeds in each of its latest ticks. The charging current of
/// a line that rings after an external fault changes its sign sooner.
constexpr std::int64_t kMinSustainedPhasorPercent = 50;
/// What a sinusoid exceeds for three ticks, as a share of its RMS value. The samples include the charging current.
constexpr std::int64_t kSustainedRmsPercent = 120;

/// The index in CurrentSamples::latest, or kEarlierInstant.
using Instant = std::size_t;
constexpr Instant kEarlierInstant = kLatestTickCount;

/// Returns the differential of `phase` at `instant`, or 0 if it may be the error of a through current.
std::int64_t sum_samples(ZoneRecords records, Instant instant, std::size_t phase, std::int64_t saturation_bound) {
  std::int64_t sum = 0;
  std::int64_t lowest = std::numeric_limits<std::int32_t>::max();
  std::int64_t highest = -lowest;
  for (const TerminalRecord* record : records) {
    const CurrentSamples samples = record->samples.value_or(CurrentSamples{});
    const std::int64_t value =
        (instant == kEarlierInstant ? samples.earlier : samples.latest[instant])[phase] * samples.get_scale();
    sum += value;
    lowest = std::min(lowest, value);
    highest = std::max(highest, value);
  }
  const std::int64_t restraint = kMinLargestEndPercent * std::max(highest, -lowest) / 100;
  // Saturation lowers a reading but does not reverse it, so it cannot make every terminal feed the zone.
  const bool is_fed_by_all = std::max(lowest, -highest) > restraint;
  return is_fed_by_all || std::abs(sum) > std::max(restraint, saturation_bound) ? sum : 0;
}

/// Returns `percent` of the differential's largest phasor, but at least kMinFlowingCurrent.
std::int64_t compute_flow_threshold(ZoneRecords records, std::int64_t percent) {
  std::int64_t phasor_magnitude = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    IntegerPhasor phasor;
    for (const TerminalRecord* record : records) {
      phasor += decode_phase(record->currents, phase);
    }
    phasor_magnitude = std::max(phasor_magnitude, compute_magnitude(phasor));
  }
  return std::max(kMinFlowingCurrent, percent * phasor_magnitude / 100);
}

/// False for the records that releases up to 0.6.0 logged, and for a source without instantaneous values.
bool has_all_samples(ZoneRecords records) {
  return std::ranges::all_of(
      records, [](const TerminalRecord* record) { return record->samples || !has_current_change(record->direction); });
}

/// What one tick's records show about the differential of the last ticks.
class RecentDifferential {
 public:
  RecentDifferential(const ZoneSettings& settings, ZoneRecords records) : records_(records) {
    if (records.empty() || !has_all_samples(records) || !std::ranges::all_of(records, &TerminalRecord::is_usable) ||
        !exceeds_pickup(settings, records, kDropoutPercent)) {
      return;
    }
    saturation_bounds_ = bound_saturation_errors(settings, records);
    std::int64_t charging_bound = 0;
    for (const TerminalRecord* record : records) {
      charging_bound += std::abs(record->currents.charging_bound * get_scale(record->currents));
    }
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      const auto [lowest, highest] = std::minmax(
          {sum_samples(records, 0, phase, 0), sum_samples(records, 1, phase, 0), sum_samples(records, 2, phase, 0)});
      const std::int64_t threshold = kMinFlowingCurrent + kSustainedRmsPercent * charging_bound / 100;
      sustained_[phase] = lowest > threshold ? lowest : (highest < -threshold ? highest : 0);
    }
  }

  /// Returns the value nearest to zero of the last three ticks, or 0 unless they all flow with one sign.
  std::int64_t get_sustained(std::size_t phase) const { return sustained_[phase]; }
  bool exceeds_saturation_error(std::size_t phase) const { return sustained_[phase] != 0 && get_sum(0, phase) != 0; }
  bool is_strongly_sustained(std::size_t phase) const {
    return exceeds_saturation_error(phase) &&
           std::abs(sustained_[phase]) > compute_flow_threshold(records_, kMinSustainedPhasorPercent);
  }
  bool is_persistent(std::size_t phase) const {
    return is_strongly_sustained(phase) &&
           std::abs(get_sum(kEarlierInstant, phase)) > compute_flow_threshold(records_, kMinPhasorPercent);
  }

 private:
  std::int64_t get_sum(Instant instant, std::size_t phase) const {
    return sum_samples(records_, instant, phase, saturation_bounds_[phase]);
  }

  ZoneRecords records_;
  PhaseBounds saturation_bounds_{};
  std::array<std::int64_t, kPhaseCount> sustained_{};
};

bool is_flowing(ZoneRecords records, std::size_t phase) {
  return std::abs(sum_samples(records, 0, phase, 0)) > compute_flow_threshold(records, kMinPhasorPercent);
}

}  // namespace

bool is_differential_persistent(const ZoneSettings& settings, ZoneRecords records) {
  const RecentDifferential differential(settings, records);
  return differential.is_persistent(0) || differential.is_persistent(1) || differential.is_persistent(2);
}

bool has_differential_outlasted_pulse(const ZoneSettings& settings, ZoneRecords evidence, const LaterRecords& later) {
  const RecentDifferential differential(settings, later.records);
  const auto follows_pulse = [&](int tick_count) {
    return later.delay >= (kPersistenceTickCount - 1 + tick_count) * 1ms;
  };
  const RecentDifferential preceding(settings,
                                     follows_pulse(2 * kLatestTickCount - 1) ? later.preceding_records : ZoneRecords{});
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    // A saturated CT reports only a small part of its current, but with one sign for longer than a line rings.
    const bool has_long_run =
        differential.get_sustained(phase) * preceding.get_sustained(phase) > 0 &&
        (differential.exceeds_saturation_error(phase) || preceding.exceeds_saturation_error(phase));
    const bool is_sustained = has_long_run || differential.is_strongly_sustained(phase);
    if (differential.is_persistent(phase) || (follows_pulse(0) && is_sustained && is_flowing(evidence, phase))) {
      return true;
    }
  }
  return false;
}

bool may_be_ended_pulse(ZoneRecords records) {
  return has_all_samples(records) && !is_flowing(records, 0) && !is_flowing(records, 1) && !is_flowing(records, 2);
}

}  // namespace wabp

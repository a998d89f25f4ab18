#include "protection/rule/persistence.hpp"

#include <boost/math/special_functions/sign.hpp>

#include "common/core/reporting_threshold.hpp"
#include "protection/rule/instant_currents.hpp"
#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

constexpr auto kMinFlowingCurrent = static_cast<std::int64_t>(kMinActiveCurrentPu * kCurrentUnitsPerPu);
/// A flowing differential exceeds this share of its phasor.
constexpr std::int64_t kMinPhasorPercent = 20;
/// The share of the phasor that a persistent differential exceeds in each of its latest ticks. The charging current of
/// a line that rings after an external fault changes its sign sooner.
constexpr std::int64_t kMinSustainedPhasorPercent = 50;
/// What a sinusoid exceeds for three ticks, as a share of its RMS value. The samples include the charging current.
constexpr std::int64_t kSustainedRmsPercent = 120;
/// Saturation that leaves the signs of linearity takes at most this multiple of the current that passed before it.
constexpr std::int64_t kMaxHiddenLossMultiple = 2;
/// Of the steady charging current. The charge of a full swing of the voltage gives 3, and samples can add to its mean.
constexpr std::int64_t kMaxRingingMultiple = 5;
/// Six ticks of a sinusoid with one sign change its phasor by at least a quarter of their peak, so an end picks up at a
/// larger through current than this.
constexpr std::int64_t kMaxRunToPickupRatio = 4;
/// In each tick.
constexpr std::int64_t kThroughRetentionPercent = 95;

std::int64_t compute_phasor_magnitude(ZoneRecords records, std::size_t phase) {
  return compute_magnitude(sum_phase(records, phase));
}

/// Returns `percent` of the differential's largest phasor, but at least kMinFlowingCurrent.
std::int64_t compute_flow_threshold(ZoneRecords records, std::int64_t percent) {
  const std::int64_t magnitude = std::max({compute_phasor_magnitude(records, 0), compute_phasor_magnitude(records, 1),
                                           compute_phasor_magnitude(records, 2)});
  return std::max(kMinFlowingCurrent, percent * magnitude / 100);
}

std::int64_t get_pickup_current(const ZoneSettings& settings) {
  return std::int64_t{settings.pickup_milli_pu} * kCurrentUnitsPerPu / 1000;
}

/// Bounds the mean of three ticks of the current with which a change of the voltage discharges the branch. The two
/// bounds of any checkpoint together exceed the steady charging current.
std::int64_t bound_ringing(ZoneRecords records) {
  std::int64_t charging_current = 0;
  for (const TerminalRecord* record : records) {
    const auto sum_bounds = [](const auto& currents) {
      return (std::abs(currents.error_bound) + std::abs(currents.charging_bound)) * get_scale(currents);
    };
    std::int64_t share = sum_bounds(record->currents);
    for (const Checkpoint& checkpoint : record->checkpoints) {
      share = checkpoint.is_usable() ? std::min(share, sum_bounds(checkpoint.currents)) : share;
    }
    charging_current += share;
  }
  return kMaxRingingMultiple * charging_current;
}

/// False for the records that releases up to 0.6.0 logged, and for a source without instantaneous values.
bool has_all_samples(ZoneRecords records) {
  return std::ranges::all_of(
      records, [](const TerminalRecord* record) { return record->samples || !has_current_change(record->direction); });
}

/// What one tick's records show about the differential of the last ticks.
class RecentDifferential {
 public:
  /// `peaks` are those of the last ticks, if they are known.
  RecentDifferential(const ZoneSettings& settings, ZoneRecords records, const std::optional<CurrentPeaks>& peaks = {})
      : records_(records), peaks_(peaks) {
    if (records.empty() || !has_all_samples(records) || !std::ranges::all_of(records, &TerminalRecord::is_usable) ||
        !exceeds_pickup(settings, records, kDropoutPercent)) {
      return;
    }
    saturation_bounds_ = bound_saturation_errors(settings, records);
    std::int64_t charging_bound = 0;
    for (const TerminalRecord* record : records) {
      charging_bound += std::abs(record->currents.charging_bound * get_scale(record->currents));
    }
    const std::int64_t threshold = kMinFlowingCurrent + kSustainedRmsPercent * charging_bound / 100;
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      const auto get_value = [&](Instant instant) {
        return InstantCurrents(records, instant, phase).get_differential();
      };
      const auto [lowest, highest] = std::minmax({get_value(0), get_value(1), get_value(2)});
      sustained_[phase] = lowest > threshold ? lowest : (highest < -threshold ? highest : 0);
      saturation_bounds_[phase] = std::min(saturation_bounds_[phase], bound_measured_saturation(phase));
    }
  }

  /// Returns the value nearest to zero of the last three ticks, or 0 unless they all flow with one sign.
  std::int64_t get_sustained(std::size_t phase) const { return sustained_[phase]; }
  /// Returns whether the differential is sustained, and now exceeds `current` and the error of saturation.
  bool exceeds_current(std::size_t phase, std::int64_t current) const {
    return sustained_[phase] != 0 && get_proven_current(0, phase) > current;
  }
  bool is_strongly_sustained(std::size_t phase) const {
    return exceeds_current(phase, 0) &&
           std::abs(sustained_[phase]) > compute_flow_threshold(records_, kMinSustainedPhasorPercent);
  }
  bool is_persistent(std::size_t phase) const {
    if (!is_strongly_sustained(phase)) {
      return false;
    }
    // A weak fault of a long line exceeds only its own phasor.
    const std::int64_t ringing_bound = std::min(bound_ringing(records_), compute_flow_threshold(records_, 100));
    return get_proven_current(kEarlierInstant, phase) >
           std::max(ringing_bound, compute_flow_threshold(records_, kMinPhasorPercent));
  }

  /// Returns whether a fault behind an end may have driven a CT so far into saturation that get_proven_current() is
  /// wrong. Such a CT can read the opposite sign, and the bound of a single core is only a share of the phasor.
  bool may_be_deeply_saturated(std::size_t phase) const {
    const auto feeds_fault_behind = [phase](const TerminalRecord* end) {
      return (end->get_reverse_fault_phases() >> phase & 1U) != 0;
    };
    const std::int64_t current = std::abs(InstantCurrents(records_, 0, phase).get_differential());
    const bool has_single_core = count_two_core_ends(records_) < records_.size();
    if (std::ranges::none_of(records_, feeds_fault_behind) || saturation_bounds_[phase] == 0 ||
        (!has_single_core && current > saturation_bounds_[phase])) {
      return false;
    }
    // A travelling wave can give a faulted line's end that direction too, but no through current.
    return !peaks_ || current < kMaxThroughGrowth * peaks_->recent_through[phase];
  }

 private:
  /// The bounds in the records outlast an external fault, and follow a failed core too. A through current shows at two
  /// terminals before it saturates a CT, so the measured currents give a more exact bound.
  std::int64_t bound_measured_saturation(std::size_t phase) const {
    if (!peaks_) {
      return std::numeric_limits<std::int64_t>::max();
    }
    std::int64_t load = 0;
    std::int64_t outflow = 0;
    bool is_linear = true;
    for (std::size_t index = 0; index < records_.size(); ++index) {
      if (!has_linear_cores(*records_[index], phase)) {
        is_linear = false;
        outflow += peaks_->terminal_through.at(index)[phase];
      }
      load = std::max(load, get_reference_peak(*records_[index], phase));
    }
    if (!is_linear && peaks_->infeed_signs[phase] * sustained_[phase] <= 0) {
      return load + kMaxThroughGrowth * peaks_->minor[phase];
    }
    return load + std::max(kMaxHiddenLossMultiple * peaks_->through[phase], kMaxThroughGrowth * outflow);
  }

  /// Returns the magnitude of the differential, or 0 if saturation can explain it.
  std::int64_t get_proven_current(Instant instant, std::size_t phase) const {
    const InstantCurrents currents(records_, instant, phase);
    const std::int64_t current = std::abs(currents.get_differential());
    return currents.is_fed_by_all() || current > saturation_bounds_[phase] ? current : 0;
  }

  ZoneRecords records_;
  std::optional<CurrentPeaks> peaks_;
  PhaseBounds saturation_bounds_{};
  std::array<std::int64_t, kPhaseCount> sustained_{};
};

/// Returns the part of the through current of `currents` that passes the CT of `record`, unless that CT feeds the
/// differential. A saturated CT also loses its reference current, which is no change of the primary current.
std::int64_t measure_through_current(const TerminalRecord& record, const InstantCurrents& currents, Instant instant,
                                     std::size_t phase) {
  const std::int64_t sample = InstantCurrents::get_sample(record, instant, phase);
  if (sample * currents.get_differential() > 0) {
    return 0;
  }
  const std::int64_t lost_current = has_linear_cores(record, phase) ? 0 : get_reference_peak(record, phase);
  return std::min(currents.get_through_current(), std::abs(sample) - lost_current);
}

bool is_flowing(ZoneRecords records, std::size_t phase) {
  return std::abs(InstantCurrents(records, 0, phase).get_differential()) >
         compute_flow_threshold(records, kMinPhasorPercent);
}

}  // namespace

bool is_differential_persistent(const ZoneSettings& settings, ZoneRecords records) {
  const RecentDifferential differential(settings, records);
  return differential.is_persistent(0) || differential.is_persistent(1) || differential.is_persistent(2);
}

void CurrentPeaks::add_records(ZoneRecords records) {
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    recent_through[phase] = recent_through[phase] * kThroughRetentionPercent / 100;
    for (Instant instant = 0; instant <= kEarlierInstant; ++instant) {
      const InstantCurrents currents(records, instant, phase);
      recent_through[phase] = std::max(recent_through[phase], currents.get_through_current());
      through[phase] = std::max(through[phase], currents.get_through_current());
      minor[phase] = std::max(minor[phase], currents.get_minor_current());
      for (std::size_t index = 0; index < records.size(); ++index) {
        std::int64_t& peak = terminal_through.at(index)[phase];
        peak = std::max(peak, measure_through_current(*records[index], currents, instant, phase));
      }
    }
    const InstantCurrents currents(records, 0, phase);
    const int sign = boost::math::sign(currents.get_differential());
    const auto is_linear = [phase](const TerminalRecord* end) { return has_linear_cores(*end, phase); };
    const auto hides_no_outflow = [&](const TerminalRecord* end) {
      return is_linear(end) || sign * InstantCurrents::get_sample(*end, 0, phase) >
                                   std::max(get_reference_peak(*end, phase), currents.get_min_infeed());
    };
    observed_phases[phase] = missing_tick_count ? observed_phases[phase] && *missing_tick_count < kLatestTickCount
                                                : std::ranges::all_of(records, is_linear);
    if (observed_phases[phase] && sign != 0 && std::ranges::all_of(records, hides_no_outflow)) {
      infeed_signs[phase] = sign;
    } else if (!observed_phases[phase] || infeed_signs[phase] * sign < 0) {
      infeed_signs[phase] = 0;
    }
  }
  missing_tick_count = records.empty() ? missing_tick_count.value_or(0) + 1 : 0;
}

bool has_differential_outlasted_pulse(const ZoneSettings& settings, ZoneRecords evidence, const LaterRecords& later) {
  const RecentDifferential differential(settings, later.records,
                                        later.preceding_records.empty() ? std::nullopt : std::optional(later.peaks));
  const auto follows_pulse = [&](int tick_count) {
    return later.delay >= (kPersistenceTickCount - 1 + tick_count) * 1ms;
  };
  const RecentDifferential preceding(settings,
                                     follows_pulse(2 * kLatestTickCount - 1) ? later.preceding_records : ZoneRecords{});
  // An end that has not picked up yet has no samples, although its current may have changed by twice the pickup. The
  // samples of a gradual fault hold only its growth, so the limit is lower for a weak decision.
  const std::int64_t weak_current = compute_flow_threshold(evidence, kMinSustainedPhasorPercent);
  const std::int64_t least_current = std::min(2 * get_pickup_current(settings), weak_current);
  const bool has_unsampled_end = std::ranges::any_of(later.preceding_records, [](const TerminalRecord* end) {
    return !end->samples && end->has_flag(TerminalFlag::breaker_closed);
  });
  const std::int64_t least_run_current =
      has_unsampled_end ? std::min(kMaxRunToPickupRatio * get_pickup_current(settings), weak_current) : least_current;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const bool is_large = differential.exceeds_current(phase, least_current);
    // A saturated CT reports only a small part of its current, but with one sign for longer than a line rings.
    const bool has_long_run =
        differential.get_sustained(phase) * preceding.get_sustained(phase) > 0 &&
        (differential.exceeds_current(phase, least_run_current) || preceding.exceeds_current(phase, least_run_current));
    const bool is_sustained = has_long_run || (is_large && differential.is_strongly_sustained(phase));
    const bool is_decided_phase =
        is_flowing(evidence, phase) &&
        compute_phasor_magnitude(evidence, phase) >= compute_flow_threshold(evidence, kMinSustainedPhasorPercent);
    const bool has_lasted =
        (is_large && differential.is_persistent(phase)) || (follows_pulse(0) && is_sustained && is_decided_phase);
    if (has_lasted && !differential.may_be_deeply_saturated(phase)) {
      return true;
    }
  }
  return false;
}

bool has_new_differential(ZoneRecords records) {
  return std::ranges::any_of(std::array<std::size_t, kPhaseCount>{0, 1, 2}, [records](std::size_t phase) {
    const std::int64_t earlier = std::abs(InstantCurrents(records, kEarlierInstant, phase).get_differential());
    return std::abs(InstantCurrents(records, 0, phase).get_differential()) > 2 * (get_pickup_current({}) + earlier);
  });
}

bool may_be_ended_pulse(ZoneRecords records) {
  return has_all_samples(records) && !is_flowing(records, 0) && !is_flowing(records, 1) && !is_flowing(records, 2);
}

}  // namespace wabp

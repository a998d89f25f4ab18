#include "protection/rule/dead_station_rule.hpp"

#include "protection/rule/integer_phasor.hpp"

namespace wabp {
namespace {

constexpr std::size_t kCoreCount = 2;
constexpr std::size_t kNewestSample = kDeadStationSampleCount - 1;
/// The sample this far before the first operating one precedes the phasor filter's rise, and the one this far after it
/// follows that rise.
constexpr std::size_t kReferenceDistance = 4;
constexpr std::size_t kSettlingDistance = 2;
constexpr std::int64_t kLoadMarginPercent = 150;
/// A smaller change of the positive-sequence differential neither trips nor is reported: 0.1 pu.
constexpr std::int64_t kMinInflow = kCurrentUnitsPerPu / 10;
/// A fault's current lags the pre-fault voltage by 0 to 90 degrees. The sector is 45 degrees lagging, plus or minus 70.
/// What a generator or load of the station contributes to an external fault lies 135 degrees or more from its center.
constexpr std::int64_t kMinSectorCosinePercent = 34;
constexpr std::int64_t kMinPolarizingVoltage = 70;
/// One blown fuse leaves two thirds of the positive sequence, at its true angle.
constexpr std::int64_t kMinAligningVoltage = 30;
/// The magnitude of a phasor that only rotates.
constexpr std::int64_t kUnitMagnitude = std::int64_t{1} << 24;
/// Within kMinDeadStationEvidenceAge of a fault's end, its phasor has lost 15% or more.
constexpr std::int64_t kMinRemainingPercent = 90;
/// One step of a current takes this long to pass through the phasor filter.
constexpr Duration kStepRiseTime = 24ms;
constexpr std::uint8_t kMaxSampleExponent = kCurrentBits - 7;

IntegerPhasor decode_sequence(const DeadStationSample& sample, std::size_t core, bool is_negative) {
  const std::int64_t scale = std::int64_t{1} << std::min(sample.exponent, kMaxSampleExponent);
  const std::size_t offset = 4 * core + (is_negative ? 2 : 0);
  return {sample.mantissas[offset] * scale, sample.mantissas[offset + 1] * scale};
}

IntegerPhasor decode_voltage(const DeadStationSample& sample) { return {sample.voltage[0], sample.voltage[1]}; }

/// Returns `left` times the conjugate of `right`, whose angle is that from `right` to `left`.
IntegerPhasor multiply_by_conjugate(IntegerPhasor left, IntegerPhasor right) {
  return {compute_dot_product(left, right), compute_dot_product(left, get_quadrature(right))};
}

/// Returns `phasor` retarded by the angle of `rotation`, whose magnitude is kUnitMagnitude.
IntegerPhasor remove_rotation(IntegerPhasor phasor, IntegerPhasor rotation) {
  return scale_phasor(multiply_by_conjugate(phasor, rotation), 1, kUnitMagnitude);
}

bool is_in_sector(IntegerPhasor current, IntegerPhasor voltage) {
  const IntegerPhasor center = voltage - get_quadrature(voltage);
  return 100 * compute_dot_product(current, center) >
         kMinSectorCosinePercent * compute_magnitude(current) * compute_magnitude(center);
}

/// A sample from before a disturbance, with which the other samples are compared.
struct ReferenceSample {
  std::size_t index = 0;
  /// For each sample, how far an off-nominal frequency has rotated the phasors since `index`.
  std::array<IntegerPhasor, kDeadStationSampleCount> slip_rotations{};

  /// Returns the positive sequence of the sample `sample_index` of `report`, without the slip.
  IntegerPhasor decode_current(const DeadStationReport& report, std::size_t sample_index, std::size_t core) const {
    return remove_rotation(decode_sequence(report.samples[sample_index], core, false), slip_rotations[sample_index]);
  }
  IntegerPhasor compute_change(const DeadStationReport& report, std::size_t sample_index, std::size_t core) const {
    return decode_current(report, sample_index, core) - decode_current(report, index, core);
  }
};

class DeadStationEvaluation {
 public:
  DeadStationEvaluation(const ZoneConfig& zone, const ZoneSettings& settings, Tick tick,
                        const DeadStationReports& reports)
      : zone_(zone), station_(*zone.dead_station), settings_(settings), tick_(tick) {
    std::ranges::copy_if(reports, std::back_inserter(reports_), [](const auto* report) { return report != nullptr; });
    is_complete_ = reports_.size() == reports.size();
  }

  RuleResult evaluate_stage() const {
    if (reports_.empty() || std::ranges::any_of(reports_, &DeadStationReport::is_station_heard)) {
      return {};
    }
    std::size_t first = kDeadStationSampleCount;
    while (is_complete_ && first > 0 && is_operating(first - 1)) {
      --first;
    }
    const std::optional<std::size_t> start = find_delay_start(first);
    if (start && is_due(*start, kMinDeadStationEvidenceAge) && is_sudden_fault(first) &&
        !lacks_polarity(first - kReferenceDistance)) {
      return {.is_trip = true, .window = make_window(*start)};
    }
    for (std::size_t index = 0; index < kDeadStationSampleCount; ++index) {
      if (is_due(index, 0ms) && may_be_inception(index) && !is_energization(index)) {
        // The refusal of a fault whose delay has restarted waits for that delay.
        const bool has_restarted = start > std::max(first, index) && first <= index + kReferenceDistance;
        return {.window = make_window(has_restarted ? *start : index), .reason = find_refusal_reason(index)};
      }
    }
    return {};
  }

 private:
  Window make_window(std::size_t index) const {
    const Tick sample_tick = tick_ - get_sample_interval(station_) * static_cast<int>(kNewestSample - index);
    return {zone_.id, kDeadStationStage, sample_tick + std::chrono::ceil<std::chrono::milliseconds>(station_.delay)};
  }

  /// Returns the sample from which the delay counts: `first`, or the last with a step that is not the onset's own. Such
  /// a step may end one fault while another continues. One that is over a delay after `first` ends the stage, because
  /// an earlier tick may have given a window.
  std::optional<std::size_t> find_delay_start(std::size_t first) const {
    if (first < 2 * kReferenceDistance || first > kNewestSample) {
      return std::nullopt;
    }
    const auto has_step = [this](std::size_t index) { return count_flags(index, DeadStationSample::kHasStepBit) > 0; };
    const auto get_duration = [this](std::size_t from, std::size_t until) {
      return get_sample_interval(station_) * static_cast<int>(until - from);
    };
    std::size_t onset = first;
    while (onset > first - kReferenceDistance && has_step(onset - 1)) {
      --onset;
    }
    std::size_t last_step = kNewestSample;
    while (last_step > first && !has_step(last_step)) {
      --last_step;
    }
    const Duration comparison_age = std::max<Duration>(kStepComparisonAge, get_sample_interval(station_));
    if (last_step == first || get_duration(onset, last_step) < kStepRiseTime + comparison_age) {
      return first;
    }
    return get_duration(first, last_step) <= station_.delay ? std::optional(last_step) : std::nullopt;
  }

  /// Returns whether the reports' tick can judge an onset at the sample `index`.
  bool is_due(std::size_t index, Duration min_age) const {
    if (index < 2 * kReferenceDistance || index + kSettlingDistance > kNewestSample) {
      return false;
    }
    const Duration age = tick_ - make_window(index).start;
    return min_age <= age && age <= kMaxDeadStationEvidenceAge;
  }

  std::size_t count_flags(std::size_t index, std::uint8_t bit) const {
    return std::ranges::count_if(reports_, [&](const auto* report) { return report->samples[index].has_flag(bit); });
  }

  bool is_usable(std::size_t index) const {
    return count_flags(index, DeadStationSample::kIsUsableBit) == reports_.size();
  }

  IntegerPhasor sum_sequence(std::size_t index, std::size_t core, bool is_negative = false) const {
    IntegerPhasor sum;
    for (const DeadStationReport* report : reports_) {
      sum += decode_sequence(report->samples[index], core, is_negative);
    }
    return sum;
  }

  /// Omits the zero sequence, for which the station's grounded transformers are a source.
  std::int64_t compute_differential(std::size_t index, std::size_t core) const {
    return compute_magnitude(sum_sequence(index, core)) + compute_magnitude(sum_sequence(index, core, true));
  }

  std::int64_t get_pickup() const {
    return std::max<std::int64_t>(settings_.pickup_milli_pu, station_.load_milli_pu * kLoadMarginPercent / 100) *
           kCurrentUnitsPerPu / 1000;
  }

  /// Depends on one sample only, so every tick of a fault finds the same first one.
  bool is_operating(std::size_t index) const {
    return is_usable(index) && count_flags(index, DeadStationSample::kHasUndervoltageBit) > 0 &&
           std::min(compute_differential(index, 0), compute_differential(index, 1)) > get_pickup();
  }

  /// Returns the voltages' mean rotation from one sample to the next, in the undisturbed samples up to `last`.
  IntegerPhasor measure_slip(std::size_t last) const {
    const auto is_undisturbed = [this](std::size_t index) {
      return is_usable(index) &&
             count_flags(index, DeadStationSample::kHasUndervoltageBit | DeadStationSample::kHasStepBit) == 0;
    };
    IntegerPhasor sum;
    std::size_t index = last;
    for (; index > 0 && is_undisturbed(index) && is_undisturbed(index - 1); --index) {
      for (const DeadStationReport* report : reports_) {
        sum +=
            multiply_by_conjugate(decode_voltage(report->samples[index]), decode_voltage(report->samples[index - 1]));
      }
    }
    // In fewer samples, the rounding of the voltages outweighs a usual slip.
    return last - index >= kReferenceDistance && sum.real > 0
               ? scale_phasor(sum, kUnitMagnitude, compute_magnitude(sum))
               : IntegerPhasor{kUnitMagnitude, 0};
  }

  ReferenceSample make_reference(std::size_t index) const {
    const IntegerPhasor slip = measure_slip(index);
    ReferenceSample reference{index};
    auto& rotations = reference.slip_rotations;
    rotations[index] = {kUnitMagnitude, 0};
    for (std::size_t later = index + 1; later < rotations.size(); ++later) {
      rotations[later] = remove_rotation(rotations[later - 1], {slip.real, -slip.imaginary});
    }
    for (std::size_t earlier = index; earlier-- > 0;) {
      rotations[earlier] = remove_rotation(rotations[earlier + 1], slip);
    }
    return reference;
  }

  IntegerPhasor sum_currents(std::size_t index, const ReferenceSample& reference, std::size_t core) const {
    return remove_rotation(sum_sequence(index, core), reference.slip_rotations[index]);
  }

  IntegerPhasor compute_change(std::size_t index, const ReferenceSample& reference, std::size_t core) const {
    return sum_currents(index, reference, core) - sum_sequence(reference.index, core);
  }

  /// Returns whether only one far end has a polarizing voltage at `index`, and its VT may be reversed.
  bool lacks_polarity(std::size_t index) const {
    const auto is_polarized = [index](const DeadStationReport* report) {
      return compute_magnitude(decode_voltage(report->samples[index])) >= kMinPolarizingVoltage;
    };
    return std::ranges::count_if(reports_, is_polarized) == 1 && (*std::ranges::find_if(reports_, is_polarized))
                                                                     ->samples[index]
                                                                     .has_flag(DeadStationSample::kMayBeReversedBit);
  }

  /// Returns how many far ends have a polarizing voltage at `index`, and how many of those see `current` in the sector.
  std::pair<int, int> count_inflows(IntegerPhasor current, std::size_t index) const {
    std::pair<int, int> counts;
    for (const DeadStationReport* report : reports_) {
      const IntegerPhasor voltage = decode_voltage(report->samples[index]);
      if (compute_magnitude(voltage) >= kMinPolarizingVoltage) {
        ++counts.first;
        // A fault behind a reversed VT must still be reported.
        const bool may_be_inflow = is_in_sector(current, voltage) ||
                                   (is_in_sector(current, IntegerPhasor{} - voltage) && lacks_polarity(index));
        counts.second += may_be_inflow ? 1 : 0;
      }
    }
    return counts;
  }

  /// Returns the change that the slope of the ends' changes since `reference` allows.
  std::int64_t compute_inflow_threshold(std::size_t index, const ReferenceSample& reference, std::size_t core) const {
    std::int64_t restraint = 0;
    for (const DeadStationReport* report : reports_) {
      restraint += compute_magnitude(reference.compute_change(*report, index, core));
    }
    return std::max(kMinInflow, restraint * settings_.slope1_percent / 100);
  }

  /// Returns whether the change since `reference` flows into the zone, and exceeds the slope of the ends' changes.
  bool has_inflow(std::size_t index, const ReferenceSample& reference, std::size_t core) const {
    const IntegerPhasor change = compute_change(index, reference, core);
    const auto [polarized_count, inflow_count] = count_inflows(change, reference.index);
    return compute_magnitude(change) > compute_inflow_threshold(index, reference, core) && polarized_count > 0 &&
           inflow_count == polarized_count;
  }

  /// Like has_inflow(), with each end's change taken against that end's own voltage. A clock error rotates both alike,
  /// so it cannot turn a through current into an inflow here, nor can the angle between the ends in has_inflow().
  bool has_aligned_inflow(std::size_t index, const ReferenceSample& reference, std::size_t core) const {
    IntegerPhasor sum;
    std::int64_t unaligned_magnitude = 0;
    for (const DeadStationReport* report : reports_) {
      const IntegerPhasor change = reference.compute_change(*report, index, core);
      const IntegerPhasor voltage = decode_voltage(report->samples[reference.index]);
      if (const std::int64_t magnitude = compute_magnitude(voltage); magnitude >= kMinAligningVoltage) {
        sum += scale_phasor(multiply_by_conjugate(change, voltage), 1, magnitude);
      } else {
        unaligned_magnitude += compute_magnitude(change);
      }
    }
    return compute_magnitude(sum) - unaligned_magnitude > compute_inflow_threshold(index, reference, core) &&
           is_in_sector(sum, {kMinPolarizingVoltage, 0});
  }

  /// Returns whether the differential cannot be what a station exchanges after its relays have cleared a fault. Beside
  /// an export, a fault may instead show as an import or as a negative sequence.
  bool exceeds_exchange(std::size_t index, const ReferenceSample& reference, std::size_t core) const {
    const auto is_import = [&](std::size_t sample) {
      return count_inflows(sum_currents(sample, reference, core), reference.index).second > 0;
    };
    return 100 * compute_differential(index, core) > kLoadMarginPercent * compute_differential(reference.index, core) ||
           (!is_import(reference.index) &&
            (is_import(index) || 2 * compute_magnitude(sum_sequence(index, core, true)) > get_pickup()));
  }

  /// Returns whether the newest change since `reference` is more than a fault in a far end's own bay can draw.
  bool exceeds_stub_currents(const ReferenceSample& reference, std::size_t core) const {
    std::int64_t stub_current = 0;
    for (const DeadStationReport* report : reports_) {
      stub_current += report->stub_current.get_value();
    }
    // Such a fault changes the station's load too.
    return compute_magnitude(compute_change(kNewestSample, reference, core)) >
           stub_current + std::min(stub_current, get_pickup());
  }

  bool operates_with_core(std::size_t first, std::size_t core) const {
    const ReferenceSample reference = make_reference(first - kReferenceDistance);
    const std::size_t settled = first + kSettlingDistance;
    const auto get_change = [&](std::size_t index) {
      return compute_magnitude(compute_change(index, reference, core));
    };
    // A swing changes the differential as much before the reference as after it.
    const bool is_sudden = 3 * get_change(reference.index - kReferenceDistance) < get_change(settled);
    const bool still_flows =
        100 * get_change(kNewestSample) >=
        kMinRemainingPercent * std::max(get_change(kNewestSample - 1), get_change(kNewestSample - 2));
    for (std::size_t index = settled; index <= kNewestSample; ++index) {
      if (!has_inflow(index, reference, core) || !has_aligned_inflow(index, reference, core) ||
          !exceeds_exchange(index, reference, core)) {
        return false;
      }
    }
    return is_sudden && still_flows && exceeds_stub_currents(reference, core);
  }

  /// `first` is the first of the samples that operate without interruption.
  bool is_sudden_fault(std::size_t first) const {
    const std::size_t reference = first - kReferenceDistance;
    for (std::size_t index = reference; index <= kNewestSample; ++index) {
      if (count_flags(index, DeadStationSample::kHasUnreliableOutflowBit) > 0) {
        return false;
      }
    }
    // A CT that saturates or fails in the middle of an external fault also makes a sudden differential.
    bool is_fault = is_usable(reference) && is_usable(reference - kReferenceDistance) &&
                    count_flags(reference, DeadStationSample::kHasUndervoltageBit) == 0;
    for (std::size_t core = 0; core < kCoreCount; ++core) {
      is_fault = is_fault && operates_with_core(first, core);
    }
    return is_fault;
  }

  /// Returns whether either core shows an inflow from `index` on that is more than the return of the station's load.
  bool may_be_inception(std::size_t index) const {
    const std::size_t before = index - 1;
    const std::size_t after = index + kSettlingDistance;
    const ReferenceSample reference = make_reference(before);
    const auto shows_fault = [&](std::size_t core) {
      const std::int64_t negative_sequence_rise =
          compute_magnitude(sum_sequence(after, core, true)) - compute_magnitude(sum_sequence(before, core, true));
      return has_inflow(after, reference, core) &&
             (negative_sequence_rise > kMinInflow / 2 ||
              (count_flags(before, DeadStationSample::kHasUndervoltageBit) == 0 && !has_voltage_risen(before, after) &&
               (compute_differential(after, core) > get_pickup() ||
                count_flags(after, DeadStationSample::kHasUndervoltageBit) > 0)));
    };
    return count_flags(before, DeadStationSample::kIsMeasuredBit) == reports_.size() &&
           (shows_fault(0) || shows_fault(1));
  }

  /// Returns whether a far end closed at `index`, and only a balanced current at a normal voltage has remained.
  bool is_energization(std::size_t index) const {
    const auto has_closed = [&](const DeadStationReport* report) {
      const DeadStationSample& before = report->samples[index - 1];
      return before.has_flag(DeadStationSample::kMayEnergizeBit) &&
             !report->samples[kNewestSample].has_flag(DeadStationSample::kMayEnergizeBit);
    };
    return std::ranges::any_of(reports_, has_closed) &&
           count_flags(kNewestSample, DeadStationSample::kHasUndervoltageBit) == 0 &&
           compute_magnitude(sum_sequence(kNewestSample, 0, true)) < kMinInflow;
  }

  bool has_voltage_risen(std::size_t before, std::size_t after) const {
    std::int64_t rise = 0;
    for (const DeadStationReport* report : reports_) {
      const auto get_norm = [&](std::size_t index) { return compute_norm(decode_voltage(report->samples[index])); };
      rise += get_norm(after) - get_norm(before);
    }
    return rise > 0;
  }

  /// An inflow that has ended leaves only the station's silence as the reason.
  RefusalReason find_refusal_reason(std::size_t onset) const {
    const ReferenceSample reference = make_reference(onset - 1);
    if (!is_complete_ || !(has_inflow(kNewestSample, reference, 0) || has_inflow(kNewestSample, reference, 1))) {
      return RefusalReason::missing_frames;
    }
    return is_usable(onset - 1) && is_usable(kNewestSample) ? RefusalReason::contradictory_evidence
                                                            : RefusalReason::bad_quality;
  }

  const ZoneConfig& zone_;
  const DeadStationConfig& station_;
  const ZoneSettings& settings_;
  Tick tick_;
  /// Without the missing ones.
  DeadStationReports reports_;
  bool is_complete_ = false;
};

}  // namespace

RuleResult evaluate_dead_station(const ZoneConfig& zone, const ZoneSettings& settings, Tick tick,
                                 const DeadStationReports& reports) {
  return DeadStationEvaluation(zone, settings, tick, reports).evaluate_stage();
}

}  // namespace wabp

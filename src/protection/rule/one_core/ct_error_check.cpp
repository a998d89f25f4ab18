#include "protection/rule/one_core/ct_error_check.hpp"

#include <bit>

#include "protection/rule/instant_currents.hpp"

namespace wabp {
namespace {

using IntegerPhases = std::array<IntegerPhasor, kPhaseCount>;

constexpr std::int64_t kPerMille = 1000;
/// Errors of the VTs, and of the impedance settings together with the CTs.
constexpr std::int64_t kVoltageErrorPerMille = 10;
constexpr std::int64_t kImpedanceErrorPerMille = 50;
/// That of a wrong setting or an untransposed line, for a reading that nothing but the voltages can verify.
constexpr std::int64_t kMaxImpedanceErrorPerMille = 150;
/// That of the CTs alone, for a reading that is wrong only if a bus fault cancels its ratio error exactly.
constexpr std::int64_t kCtErrorPerMille = 6;
/// The grid tables give only a tapped line's total impedance, and the planner divides it into equal arms.
constexpr std::int64_t kArmErrorPerMille = 300;
/// Beside an unmetered feeder no error bound applies if the impedance is wrong, so the voltages need a larger margin.
constexpr std::int64_t kUnmeteredMarginPerMille = 100;
/// Of a CT with a wrong tap.
constexpr std::int64_t kMaxCtGainPerMille = 2000;
/// A DC offset can take a fifth of a CT's current without the lead of a saturated one.
constexpr std::int64_t kMinInfeedRatioPerMille = 1250;
/// 60 minutes at each of two CTs of class 5P, in milliradians.
constexpr std::int64_t kCtAngleErrorPerMille = 35;
/// A clock error of 100 us is 38 milliradians at 60 Hz.
constexpr std::int64_t kMaxRotationPerMille = 45;
/// The same error as a share of a tick.
constexpr std::int64_t kClockErrorPerMille = 100;
/// Two equal currents whose CTs' ratios differ by 1.2% deviate from half their sum by this share of it.
constexpr std::int64_t kRatioErrorPerMille = 3;
/// A phasor's ripple, and that of the voltage across an inductance, is at most this multiple of its largest step.
constexpr std::int64_t kRippleStepMultiple = 4;
/// A current that leaves the phasor filter ripples by this share.
constexpr std::int64_t kRipplePerMille = 200;
constexpr std::int64_t kMaxUnexplainedPerMille = 600;
constexpr std::int64_t kCurrentNoise = kCurrentUnitsPerPu / 50;
/// The charging bound is at least a tenth of the compensated charging current, and about all of it in an undervoltage.
constexpr std::int64_t kChargingBoundMultiple = 10;
constexpr std::int64_t kMinOperatingCurrent = kCurrentUnitsPerPu * 15 / 100;
constexpr std::int64_t kSignatureTolerancePerMille = 15;
/// The phasor filter's ramp changes a current by more than this share of its present value in each tick.
constexpr std::int64_t kSettledStepPerMille = 40;
/// The same if half of the differential current is an earlier error.
constexpr std::int64_t kDistortedStepPerMille = kSettledStepPerMille / 2;
/// The share of two open poles' residuals that couples into the third phase if Z0 is 5 Z1.
constexpr std::int64_t kMaxCouplingPerMille = 572;
/// What a CT loses, as a share of its reading, if a second one saturates alike and hides it from the bus sum.
constexpr std::int64_t kHiddenLossPerMille = 750;
/// The ends pick up within this time of the start of a ramp.
constexpr int kInceptionDurationMs = 3;
/// The load that leaves the phasor filter makes the ends' steps differ by this share of their sum.
constexpr std::int64_t kEqualStepPerMille = 100;

template <class Function>
IntegerPhases make_phases(Function compute_phase) {
  return {compute_phase(0), compute_phase(1), compute_phase(2)};
}

template <class Block>
IntegerPhases decode_phases(const Block& block) {
  return make_phases([&](std::size_t phase) { return decode_phase(block, phase); });
}

IntegerPhases subtract_phases(const IntegerPhases& minuend, const IntegerPhases& subtrahend) {
  return make_phases([&](std::size_t phase) { return minuend[phase] - subtrahend[phase]; });
}

std::size_t find_largest_phase(const IntegerPhases& phasors) {
  return std::ranges::max_element(phasors, {}, compute_norm) - phasors.begin();
}

std::int64_t compute_max_magnitude(const IntegerPhases& phasors) {
  return compute_magnitude(std::ranges::max(phasors, {}, compute_norm));
}

/// Returns `phasors` minus the multiple of `direction`, within the limits, that is closest to them.
IntegerPhases remove_component(const IntegerPhases& phasors, const IntegerPhases& direction, std::int64_t min_per_mille,
                               std::int64_t max_per_mille) {
  std::int64_t product = 0;
  std::int64_t norm = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    product += compute_dot_product(phasors[phase], direction[phase]);
    norm += compute_norm(direction[phase]);
  }
  const std::int64_t factor = std::clamp(product / (norm / kPerMille + 1), min_per_mille, max_per_mille);
  return make_phases(
      [&](std::size_t phase) { return phasors[phase] - scale_phasor(direction[phase], factor, kPerMille); });
}

/// Returns the voltage of the branch's junction over its impedance, if the end's current reads `error` too high.
IntegerPhases compute_junction_voltage(const TerminalRecord& end, const IntegerPhases& error) {
  return make_phases([&](std::size_t phase) {
    return decode_phase(end.voltages, phase) - scale_phasor(decode_phase(end.currents, phase) - error[phase],
                                                            end.voltages.impedance_share, kImpedanceShareUnits);
  });
}

/// Returns `voltage_difference` minus the part that a clock error's rotation of an end's `voltages` can explain.
IntegerPhases remove_clock_rotation(const IntegerPhases& voltages, const IntegerPhases& voltage_difference) {
  return remove_component(voltage_difference,
                          make_phases([&](std::size_t phase) { return get_quadrature(voltages[phase]); }),
                          -kMaxRotationPerMille, kMaxRotationPerMille);
}

IntegerPhases select_phases(const IntegerPhases& phasors, unsigned phases) {
  return make_phases([&](std::size_t phase) { return (phases >> phase & 1U) != 0 ? phasors[phase] : IntegerPhasor{}; });
}

/// Returns `phases` of `phasors` minus their mean, which is the zero sequence if they are all three.
IntegerPhases remove_common_mode(const IntegerPhases& phasors, unsigned phases) {
  const auto [a, b, c] = select_phases(phasors, phases);
  const IntegerPhasor mean = scale_phasor(a + b + c, 1, std::max(std::popcount(phases), 1));
  return select_phases(subtract_phases(phasors, {mean, mean, mean}), phases);
}

/// Bounds the compensation of the charging current, which a failed CT does not affect.
std::int64_t get_max_charging(const TerminalRecord& end) {
  return (end.has_flag(TerminalFlag::undervoltage) ? 1 : kChargingBoundMultiple) *
         std::abs(end.currents.charging_bound * get_scale(end.currents));
}

/// Returns whether `current` minus `reading` lags `reading` by over 27 degrees, apart from a clock error, as the
/// current that a saturated CT loses does.
bool has_lagging_loss(IntegerPhasor reading, IntegerPhasor current) {
  const std::int64_t rotation_error =
      compute_magnitude(current) * (kCurrentNoise + compute_magnitude(reading) * kMaxRotationPerMille / kPerMille);
  return compute_dot_product(reading, get_quadrature(current)) + rotation_error >
         compute_dot_product(current - reading, reading) / 2;
}

/// Returns a bound on the change of the end's currents in the last tick.
std::int64_t get_current_step(const TerminalRecord& end) {
  if (end.direction == Direction::open && !end.cores && !end.is_ct_unverified()) {
    return 0;
  }
  const int omitted_step = end.cores ? end.currents.error_bound : 0;
  return std::abs(end.has_voltages() ? end.voltages.current_step : omitted_step) * get_scale(end.currents);
}

/// Returns how far a transient may have taken the end's currents from a straight ramp.
std::int64_t get_ripple_bound(const TerminalRecord& end) {
  return end.voltages.current_step < 0 ? kRippleStepMultiple * get_current_step(end) : 0;
}

bool are_voltages_comparable(const TerminalRecord& end, const TerminalRecord& other) {
  return &other != &end && end.voltages.impedance_share != 0 && other.voltages.impedance_share != 0;
}

class BranchCheck {
 public:
  /// Only `operating_phases` count as faulted, because a CT's error can operate one while saturation restrains a
  /// larger.
  BranchCheck(ZoneRecords records, unsigned operating_phases) : records_(records), operating_phases_(operating_phases) {
    for (const TerminalRecord* end : records) {
      differential_ =
          make_phases([&](std::size_t phase) { return differential_[phase] + decode_phase(end->currents, phase); });
      current_step_ += get_current_step(*end);
      ripple_ += get_ripple_bound(*end);
      has_failed_vt_ |= end->has_flag(TerminalFlag::instrument_failed) && end->has_flag(TerminalFlag::breaker_closed) &&
                        !end->is_ct_unverified();
    }
    operating_ = select_phases(differential_, operating_phases);
  }

  /// Returns whether an error of the end's CT can explain the differential current.
  bool may_have_failed(const TerminalRecord& end) const {
    if (end.cores) {
      return false;
    }
    if (end.direction == Direction::open && !end.is_ct_unverified()) {
      return !has_failed_vt_ && may_conduct_unmeasured(end);
    }
    if (end.lacks_bus_sum() && has_interrupted_phase(end)) {
      return true;
    }
    if (!is_suspect(end)) {
      return end.lacks_bus_sum() && may_be_spurious(end);
    }
    return !is_cleared_by_voltages(end, get_impedance_error(end),
                                   end.lacks_bus_sum() ? bound_opening_residual(end, get_fault_phase()) : 0) ||
           (end.lacks_bus_sum() && may_have_open_pole(end) && may_be_spurious(end));
  }

  /// Returns whether the currents alone leave doubt about the end's CT.
  bool is_suspect(const TerminalRecord& end) const {
    if (end.is_ct_unverified() && (!end.has_ct_evidence(kCtSteadyBit) || end.direction == Direction::open)) {
      return true;
    }
    if (end.lacks_bus_sum() && exceeds_max_ct_gain(end)) {
      return false;
    }
    if (end.is_ct_unverified()) {
      const std::int64_t tolerance = get_max_charging(end) + ripple_;
      return !has_settled(kDistortedStepPerMille) || may_be_reversed(end) ||
             (end.lacks_bus_sum() && (resembles_scaled_ct(end, 0, kMaxCtGainPerMille, tolerance) ||
                                      resembles_scaled_ct(end, -kPerMille, -kPerMille, tolerance) ||
                                      resembles_gain_error_with_saturation(end)));
    }
    if (has_failed_vt_) {
      return false;
    }
    // A zero bus sum is no proof, because a bus fault can cancel the error of a CT that fails at its inception. The
    // currents therefore clear a CT only if no gain turns the other ends' current into its reading.
    const bool is_external = may_have_external_fault(end);
    if (resembles_open_ct(end, is_external ? get_max_charging(end) : 0) || equals_reversed_ct(end) ||
        has_reversed_ramp(end) || may_hide_saturation(end)) {
      return true;
    }
    if (is_external && !(has_settled() && end.has_ct_evidence(kCtSteadyBit)) &&
        ((!has_settled(kDistortedStepPerMille) && !reads_most(end)) || may_be_reversed(end))) {
      return true;
    }
    return resembles_scaled_ct(end, 0, kMaxCtGainPerMille, 0) &&
           !(has_settled() && is_cleared_by_voltages(end, kCtErrorPerMille));
  }

  /// Returns whether the voltages show that no error of the end's CT explains the differential current.
  bool is_cleared_by_voltages(const TerminalRecord& end, std::int64_t impedance_error_per_mille,
                              std::int64_t margin = 0) const {
    return std::ranges::any_of(records_, [&](const TerminalRecord* other) {
      return are_voltages_comparable(end, *other) &&
             compute_fault_residual(end, *other) > compute_tolerance(end, *other, impedance_error_per_mille) + margin;
    });
  }

  /// Without a bus sum, any reading may be a spurious current, unless the voltages are not those of a healthy branch.
  /// The residual's direction is not tested: only a second failure, that of a VT, could falsify it too.
  bool may_be_spurious(const TerminalRecord& end) const {
    return std::ranges::none_of(records_, [&](const TerminalRecord* other) {
      const IntegerPhases residual = compute_conducting_residual(end, compute_voltage_difference(end, *other));
      const std::size_t phase = find_largest_phase(residual);
      const bool may_other_saturate =
          end.direction == Direction::reverse && other->has_ct_evidence(kExternalFaultBit) &&
          (other->currents.overcurrent_phases >> phase & 1U) != 0 && compute_fault_residual(end, *other) == 0;
      return are_voltages_comparable(end, *other) &&
             compute_magnitude(residual[phase]) >
                 compute_tolerance(end, *other, may_other_saturate ? kHiddenLossPerMille : kImpedanceErrorPerMille) +
                     bound_opening_residual(end, phase);
    });
  }

  /// A position that reads open may be late or wrong, and the CT may have opened unnoticed while it carried no current.
  /// The end's bus then has the voltage that the other ends give for a healthy branch.
  bool may_conduct_unmeasured(const TerminalRecord& end) const {
    TerminalRecord closed_end = end;
    closed_end.voltages.impedance_share = estimate_open_share();
    return !end.has_voltages() || std::ranges::none_of(records_, [&](const TerminalRecord* other) {
      const IntegerPhases residual = compute_conducting_residual(end, compute_voltage_difference(closed_end, *other));
      const std::size_t phase = find_largest_phase(residual);
      // The voltage across a pole that has just interrupted opposes the current, which is still in the phasor filter.
      const bool may_be_interruption =
          -compute_dot_product(residual[phase], differential_[phase]) >
          std::abs(compute_dot_product(residual[phase], get_quadrature(differential_[phase])));
      const std::int64_t voltage_ripple =
          kRippleStepMultiple * std::abs(end.voltages.current_step) * get_scale(end.currents);
      return other->voltages.impedance_share != 0 && !may_be_interruption &&
             compute_magnitude(residual[phase]) >
                 compute_tolerance(end, *other, kMaxImpedanceErrorPerMille) + voltage_ripple;
    });
  }

  /// A bus fault cancels the error of a reversed CT that feeds half of it, so that no error bound applies.
  std::int64_t get_impedance_error(const TerminalRecord& end) const {
    return end.is_ct_unverified() && resembles_reversed_ct(end, 0) ? kMaxImpedanceErrorPerMille
                                                                   : kImpedanceErrorPerMille;
  }

  /// Returns whether saturation of the end's CT can explain the differential current of get_fault_phase().
  bool may_be_saturated(const TerminalRecord& end) const {
    if (end.cores) {
      return end.get_nonlinear_phases() != 0;
    }
    return end.has_flag(TerminalFlag::bus_unbalanced) || end.is_ct_unverified() ||
           !((has_settled() && reads_most(end)) || excludes_saturation_by_angle(end) ||
             has_ramp_evidence(end, kSaturationVisibleBit) || is_cleared_by_voltages(end, kImpedanceErrorPerMille));
  }

  std::size_t get_fault_phase() const { return find_largest_phase(operating_); }

 private:
  bool has_settled(std::int64_t max_step_per_mille = kSettledStepPerMille) const {
    return current_step_ < max_step_per_mille * compute_max_magnitude(operating_) / kPerMille;
  }

  /// An open end omits its BranchVoltages::impedance_share, but the shares of all ends add up to 1.
  std::uint8_t estimate_open_share() const {
    std::int64_t remainder = kImpedanceShareUnits;
    std::int64_t omitted_count = 0;
    for (const TerminalRecord* end : records_) {
      remainder -= end->voltages.impedance_share;
      omitted_count += end->voltages.impedance_share == 0 ? 1 : 0;
    }
    return std::clamp<std::int64_t>(remainder / std::max<std::int64_t>(omitted_count, 1), 0, kImpedanceShareUnits - 1);
  }

  /// Returns the current that leaves a healthy branch at `end`, according to the other ends.
  IntegerPhases compute_through_current(const TerminalRecord& end) const {
    return subtract_phases(differential_, decode_phases(end.currents));
  }

  /// The same at the checkpoints of `index`.
  IntegerPhases compute_earlier_through_current(const TerminalRecord& end, std::size_t index) const {
    return make_phases([&](std::size_t phase) {
      IntegerPhasor sum;
      for (const TerminalRecord* other : records_) {
        const bool has_checkpoint = other != &end && index < other->checkpoints.size();
        sum += has_checkpoint ? decode_phase(other->checkpoints[index].currents, phase) : IntegerPhasor{};
      }
      return sum;
    });
  }

  /// Bounds compute_through_current() at an open pole.
  std::int64_t bound_open_pole_current() const {
    // In an undervoltage, get_max_charging() may cover only half of an unfaulted phase's charging current.
    const auto bound_charging = [](const TerminalRecord* end) {
      return (end->has_flag(TerminalFlag::undervoltage) ? 2 : 1) * get_max_charging(*end);
    };
    return kCurrentNoise + bound_charging(std::ranges::min(records_, {}, bound_charging));
  }

  /// A pole that has just opened changes the voltage by at most the share by which it changes the current. A larger
  /// share than that of a settled current is left to may_have_open_pole().
  std::int64_t bound_opening_residual(const TerminalRecord& end, std::size_t phase) const {
    const std::int64_t share_per_mille = (current_step_ - get_current_step(end)) * kPerMille /
                                         (compute_magnitude(compute_through_current(end)[phase]) + 1);
    return compute_magnitude(decode_phase(end.voltages, phase)) * std::min(share_per_mille, kSettledStepPerMille) /
           kPerMille;
  }

  /// Returns whether the one other end carried a current at its oldest and its newest checkpoint, and its samples show
  /// that it still does. The phasor of a heavy fault may never settle, and may cancel the load at another checkpoint.
  bool has_uninterrupted_current(const TerminalRecord& end, std::size_t phase) const {
    const TerminalRecord& other = *(records_.front() == &end ? records_.back() : records_.front());
    const auto has_current = [phase](const Checkpoint& checkpoint) {
      const std::int64_t charging = std::abs(checkpoint.currents.charging_bound * get_scale(checkpoint.currents));
      return checkpoint.is_usable() && compute_magnitude(decode_phase(checkpoint.currents, phase)) >
                                           kCurrentNoise + kChargingBoundMultiple * charging;
    };
    const auto get_sample = [&](Instant instant) { return InstantCurrents::get_sample(other, instant, phase); };
    const auto [lowest, highest] = std::minmax({get_sample(0), get_sample(1), get_sample(2)});
    return records_.size() == 2 && !other.checkpoints.empty() && has_current(other.checkpoints.front()) &&
           has_current(other.checkpoints.back()) &&
           std::max(lowest, -highest) > get_reference_peak(other, phase) + bound_open_pole_current();
  }

  /// Returns the phases in which the end's poles must have conducted for a cycle if the branch is healthy.
  unsigned find_conducting_phases(const TerminalRecord& end) const {
    const unsigned faulted_phases = end.direction == Direction::open ? operating_phases_ : 0;
    const IntegerPhases currents = compute_through_current(end);
    const std::int64_t min_settled_current = (current_step_ - get_current_step(end)) * kPerMille / kSettledStepPerMille;
    unsigned phases = 0;
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      const std::int64_t charging = (faulted_phases >> phase & 1U) != 0 ? 0 : bound_open_pole_current();
      const bool is_settled = compute_magnitude(currents[phase]) > std::max(min_settled_current, charging);
      phases |= is_settled || has_uninterrupted_current(end, phase) ? 1U << phase : 0U;
    }
    return phases;
  }

  /// A pole of a healthy branch has either no current or no voltage across it. Returns the part of `voltage_difference`
  /// that contradicts this. Its common mode is left out: an open pole couples into it, as does a parallel circuit, and
  /// the zero-sequence impedance is often estimated.
  IntegerPhases compute_conducting_residual(const TerminalRecord& end, const IntegerPhases& voltage_difference) const {
    const unsigned phases = find_conducting_phases(end);
    const IntegerPhases voltages = decode_phases(end.voltages);
    const auto compute_differential_mode = [&](unsigned closed_poles) {
      return select_phases(remove_clock_rotation(remove_common_mode(voltages, closed_poles),
                                                 remove_common_mode(voltage_difference, closed_poles)),
                           phases & operating_phases_);
    };
    if (!std::has_single_bit(phases)) {
      return compute_differential_mode(phases);
    }
    const auto [a, b, c] = select_phases(voltage_difference, ~phases);
    const IntegerPhasor coupling = a + b + c;
    const IntegerPhases residual = remove_component(
        voltage_difference, select_phases({coupling, coupling, coupling}, phases), -kMaxCouplingPerMille, 0);
    // The other poles may also be closed without a load.
    const IntegerPhases closed_residual = compute_differential_mode(kAllPhases);
    const IntegerPhases open_residual =
        select_phases(remove_clock_rotation(select_phases(voltages, phases), residual), phases & operating_phases_);
    return compute_max_magnitude(closed_residual) < compute_max_magnitude(open_residual) ? closed_residual
                                                                                         : open_residual;
  }

  /// Returns whether the other ends' current in an operating phase may have ended, or begun, since a checkpoint.
  bool may_have_open_pole(const TerminalRecord& end) const {
    const IntegerPhases currents = compute_through_current(end);
    // The fit of a clock error moves an open pole's residual into the other phases.
    const bool is_residual_in_fault = std::ranges::all_of(records_, [&](const TerminalRecord* other) {
      return !are_voltages_comparable(end, *other) ||
             (operating_phases_ >> find_largest_phase(compute_voltage_difference(end, *other)) & 1U) != 0;
    });
    if (!is_residual_in_fault) {
      return true;
    }
    const unsigned phases = operating_phases_ & ~find_conducting_phases(end);
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      for (std::size_t index = 0; (phases >> phase & 1U) != 0 && index < end.checkpoints.size(); ++index) {
        const IntegerPhasor earlier = compute_earlier_through_current(end, index)[phase];
        const std::int64_t deviation =
            compute_max_magnitude(remove_component({currents[phase]}, {earlier}, 0, kPerMille)) -
            kRipplePerMille * compute_magnitude(earlier) / kPerMille;
        if (std::min(deviation, compute_magnitude(earlier)) < bound_open_pole_current()) {
          return true;
        }
      }
    }
    return false;
  }

  /// Returns whether a phase of a loaded branch has no current at the other ends, now or at a checkpoint. A pole is
  /// then open or has just closed, unless a bolted fault has taken the current of an end without a source.
  bool has_interrupted_phase(const TerminalRecord& end) const {
    std::int64_t least_current = compute_magnitude(std::ranges::min(compute_through_current(end), {}, compute_norm));
    std::int64_t load_current = 0;
    for (std::size_t index = 0; index < end.checkpoints.size(); ++index) {
      IntegerPhases currents = compute_earlier_through_current(end, index);
      std::ranges::sort(currents, {}, compute_norm);
      least_current = std::min(least_current, compute_magnitude(currents.front()));
      load_current = compute_magnitude(currents.back());
    }
    return least_current < std::min(bound_open_pole_current(), load_current / 2) && load_current > 2 * kCurrentNoise;
  }

  /// For evidence that the substation derives from a straight ramp.
  bool has_ramp_evidence(const TerminalRecord& end, unsigned bits) const {
    return end.has_ct_evidence(bits) && (ripple_ == 0 || has_settled());
  }

  /// No failed or saturated CT reads more than the other ends' current.
  bool reads_most(const TerminalRecord& end) const {
    const IntegerPhasor reading = decode_phase(end.currents, get_fault_phase());
    return compute_magnitude(reading) >
           compute_magnitude(differential_[get_fault_phase()] - reading) + (ripple_ > 0 ? current_step_ / 2 : 0);
  }

  /// A closure at the end's bus points to a fault behind it only if the branch was already energized.
  bool may_have_external_fault(const TerminalRecord& end) const {
    return end.has_ct_evidence(kExternalFaultBit) && std::ranges::none_of(records_, [&](const TerminalRecord* other) {
             return other != &end && other->has_recently_closed();
           });
  }

  /// Returns whether the end reads the other ends' current like a saturated CT whose loss cancels in its bus sum. The
  /// DC offset of a closure can cause that without any fault.
  bool may_hide_saturation(const TerminalRecord& end) const {
    const IntegerPhasor reading = decode_phase(end.currents, get_fault_phase());
    const IntegerPhasor through_current = reading - differential_[get_fault_phase()];
    return end.has_ct_evidence(kExternalFaultBit) && !end.has_ct_evidence(kSaturationVisibleBit) &&
           std::ranges::any_of(records_, &TerminalRecord::has_recently_closed) &&
           compute_dot_product(reading, through_current) > 0 && has_lagging_loss(reading, through_current);
  }

  /// On a healthy branch, the other ends' measurements give the voltage at `end` without the use of its CT.
  IntegerPhases compute_voltage_difference(const TerminalRecord& end, const TerminalRecord& other) const {
    return subtract_phases(compute_junction_voltage(end, differential_), compute_junction_voltage(other, {}));
  }

  /// A fault adds a residual to compute_voltage_difference(): its current times its relative distance from `end`.
  /// Returns 0 for a residual in another direction, such as that of a failing VT.
  std::int64_t compute_fault_residual(const TerminalRecord& end, const TerminalRecord& other) const {
    const IntegerPhases difference = compute_voltage_difference(end, other);
    const IntegerPhases residual = remove_clock_rotation(decode_phases(end.voltages), difference);
    const std::int64_t magnitude = compute_max_magnitude(residual);
    IntegerPhases unexplained = remove_component(residual, differential_, 0, kPerMille);
    // The rotation moves a third of a resistive ground fault's residual into the unfaulted phases. Without a bus sum
    // only the voltages can prove that fault, so the direction test fits the rotation again without the fault's share.
    if (end.lacks_bus_sum()) {
      unexplained = remove_clock_rotation(decode_phases(end.voltages),
                                          subtract_phases(difference, subtract_phases(residual, unexplained)));
    }
    return compute_max_magnitude(unexplained) < magnitude * kMaxUnexplainedPerMille / kPerMille ? magnitude : 0;
  }

  std::int64_t compute_tolerance(const TerminalRecord& end, const TerminalRecord& other,
                                 std::int64_t impedance_error_per_mille) const {
    const IntegerPhases through_current = compute_through_current(end);
    const std::int64_t largest_current =
        std::max(compute_max_magnitude(through_current), compute_max_magnitude(decode_phases(other.currents)));
    const bool may_other_be_wrong = other.has_flag(TerminalFlag::bus_unbalanced) ||
                                    (other.is_ct_unverified() && !other.has_ct_evidence(kCtSteadyBit));
    // The residual does not depend on the end's current, but a doubtful end's bound covers its voltage too.
    const std::int64_t ripple = ripple_ - (end.is_ct_unreliable() ? 0 : get_ripple_bound(end));
    return kCurrentNoise + ripple +
           (may_other_be_wrong ? std::abs(other.currents.error_bound * get_scale(other.currents)) : 0) +
           (kVoltageErrorPerMille * compute_max_magnitude(decode_phases(end.voltages)) +
            (impedance_error_per_mille + (end.lacks_bus_sum() ? kUnmeteredMarginPerMille : 0) +
             (records_.size() > 2 ? kArmErrorPerMille : 0)) *
                largest_current) /
               kPerMille;
  }

  bool resembles_open_ct(const TerminalRecord& end, std::int64_t tolerance) const {
    const std::size_t phase = get_fault_phase();
    // One failure opens one phase or all three.
    const bool is_multiphase = std::ranges::count_if(operating_, [&](IntegerPhasor current) {
                                 return 2 * compute_norm(current) > compute_norm(differential_[phase]);
                               }) > 1;
    return !has_ramp_evidence(end, is_multiphase ? kAllPhases : 1U << phase) &&
           is_filter_remainder(end, phase, decode_phase(end.currents, phase), kCurrentNoise + tolerance);
  }

  /// Returns whether the end reads the settled current that the other ends measure, with a gain within the limits.
  bool resembles_scaled_ct(const TerminalRecord& end, std::int64_t min_gain_per_mille, std::int64_t max_gain_per_mille,
                           std::int64_t tolerance) const {
    const std::size_t phase = get_fault_phase();
    const IntegerPhasor reading = decode_phase(end.currents, phase);
    const IntegerPhasor residual =
        remove_component({reading}, {reading - differential_[phase]}, min_gain_per_mille, max_gain_per_mille)[0];
    const std::int64_t rotation = (kMaxRotationPerMille + kCtAngleErrorPerMille) * compute_magnitude(reading);
    return is_filter_remainder(end, phase, residual, kCurrentNoise + tolerance + rotation / kPerMille);
  }

  /// Saturation of either end's CT rotates a gain error out of resembles_scaled_ct(). In an overcurrent, only unequal
  /// infeeds exclude that, if the smaller does not lead the larger as a saturated CT's reading does.
  bool resembles_gain_error_with_saturation(const TerminalRecord& end) const {
    const std::size_t phase = get_fault_phase();
    if (std::ranges::none_of(records_, [&](const TerminalRecord* record) {
          return (record->currents.overcurrent_phases >> phase & 1U) != 0;
        })) {
      return false;
    }
    const IntegerPhasor reading = decode_phase(end.currents, phase);
    const IntegerPhasor other_ends = differential_[phase] - reading;
    const auto [smaller, larger] = std::ranges::minmax(reading, other_ends, {}, compute_norm);
    return compute_dot_product(smaller, larger) < 0 ||
           compute_magnitude(larger) * kPerMille < kMinInfeedRatioPerMille * compute_magnitude(smaller) ||
           (compute_dot_product(smaller, get_quadrature(larger)) > 0 && has_lagging_loss(smaller, larger));
  }

  /// Returns whether the end's settled reading is too large for any gain error of the other ends' current. The gain
  /// also multiplies the charging current, of which a gain of 2 leaves one multiple uncompensated, and a reversal two.
  bool exceeds_max_ct_gain(const TerminalRecord& end) const {
    const IntegerPhasor reading = decode_phase(end.currents, get_fault_phase());
    const std::int64_t others = compute_magnitude(differential_[get_fault_phase()] - reading);
    const std::int64_t charging = get_max_charging(end);
    const std::int64_t max_reading =
        std::max({(kMaxCtGainPerMille + kRipplePerMille) * (others + kMinOperatingCurrent) / kPerMille,
                  kMaxCtGainPerMille * others / kPerMille + charging, others + 2 * charging});
    return has_settled() && compute_magnitude(reading) > max_reading;
  }

  bool may_be_reversed(const TerminalRecord& end) const {
    return resembles_reversed_ct(end, get_max_charging(end)) ||
           (!end.has_flag(TerminalFlag::bus_unbalanced) && resembles_saturated_reversed_ct(end));
  }

  /// A reversed CT reads half of the differential current, apart from the compensation of its charging current.
  bool resembles_reversed_ct(const TerminalRecord& end, std::int64_t tolerance) const {
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      const std::int64_t magnitude = compute_magnitude(differential_[phase]);
      // Saturation can restrain the largest phase while a reversed CT operates another.
      if ((phase == get_fault_phase() || (end.is_ct_unverified() && magnitude > kMinOperatingCurrent)) &&
          is_filter_remainder(end, phase, decode_phase(end.currents, phase) - scale_phasor(differential_[phase], 1, 2),
                              kSignatureTolerancePerMille * magnitude / kPerMille + kCurrentNoise + tolerance)) {
        return true;
      }
    }
    return false;
  }

  /// Like resembles_reversed_ct(), within the accuracy of the instruments. A clock error mostly rotates the ends'
  /// currents, so the tolerance is smaller in the direction of the differential current than across it.
  bool equals_reversed_ct(const TerminalRecord& end) const {
    const std::size_t phase = get_fault_phase();
    const IntegerPhasor differential = differential_[phase];
    const std::int64_t magnitude = compute_magnitude(differential) + 1;
    // The loose bound of the charging current must not cover a branch that one end feeds alone.
    const std::int64_t charging =
        has_settled() && !end.has_flag(TerminalFlag::undervoltage) ? std::min(get_max_charging(end), magnitude / 8) : 0;
    const std::int64_t ramp_shift = current_step_ * kClockErrorPerMille / 4;
    const std::int64_t margin = kCurrentNoise / 2 + charging;
    const std::int64_t along = margin + (kRatioErrorPerMille * magnitude + ramp_shift) / kPerMille;
    const std::int64_t across = std::max(along, margin + kSignatureTolerancePerMille * magnitude / kPerMille);
    const auto transform_phasor = [&](IntegerPhasor phasor) {
      return IntegerPhasor{compute_dot_product(phasor, differential) / magnitude,
                           compute_dot_product(phasor, get_quadrature(differential)) / magnitude * along / across};
    };
    return is_filter_remainder(end, phase, decode_phase(end.currents, phase) - scale_phasor(differential, 1, 2),
                               along * 4 / 3, transform_phasor);
  }

  /// If a disturbance preceded the ramp of the differential current, no checkpoint need hold the current that a
  /// reversal leaves in the phasor filter. The reversed CT's step still equals that of the other ends,
  /// unless it has reversed the waveform of a through fault.
  bool has_reversed_ramp(const TerminalRecord& end) const {
    const bool has_earlier_disturbance = std::ranges::any_of(records_, [&](const TerminalRecord* record) {
      return is_disturbed(record->direction) &&
             (record->since_age_ms - kInceptionDurationMs) * current_step_ > compute_max_magnitude(operating_);
    });
    const bool has_through_ripple =
        ripple_ > 0 && may_have_external_fault(end) && (end.get_reverse_fault_phases() >> get_fault_phase() & 1U) != 0;
    const bool has_equal_steps =
        std::abs(2 * get_current_step(end) - current_step_) < kEqualStepPerMille * current_step_ / kPerMille;
    return has_earlier_disturbance && !has_settled() && (has_equal_steps || has_through_ripple);
  }

  /// Saturation makes a reversed CT read less than the other ends' current, and lead it by under 45 degrees.
  bool resembles_saturated_reversed_ct(const TerminalRecord& end) const {
    const std::size_t phase = get_fault_phase();
    const IntegerPhasor reading = decode_phase(end.currents, phase);
    const IntegerPhasor others = differential_[phase] - reading;
    const std::int64_t leading = compute_dot_product(reading, get_quadrature(others));
    return (end.currents.overcurrent_phases >> phase & 1U) != 0 && compute_norm(reading) < compute_norm(others) &&
           leading > 0 && leading < compute_dot_product(reading, others) && has_lagging_loss(reading, others);
  }

  /// For a CT that has shown no distortion, and reads part of the other ends' current leaving the branch.
  bool excludes_saturation_by_angle(const TerminalRecord& end) const {
    const IntegerPhasor reading = decode_phase(end.currents, get_fault_phase());
    return end.has_ct_evidence(kCtSteadyBit) && has_settled(kDistortedStepPerMille) &&
           !has_lagging_loss(reading, reading - differential_[get_fault_phase()]);
  }

  /// Returns whether `current` may be the part of an earlier current that is still in the phasor filter.
  template <class Transform = std::identity>
  bool is_filter_remainder(const TerminalRecord& end, std::size_t phase, IntegerPhasor current, std::int64_t tolerance,
                           Transform transform_phasor = {}) const {
    return std::ranges::any_of(as_span(end.checkpoints), [&](const Checkpoint& checkpoint) {
      const IntegerPhasor earlier =
          has_settled() ? IntegerPhasor{} : transform_phasor(decode_phase(checkpoint.currents, phase));
      return compute_max_magnitude(remove_component({transform_phasor(current)}, {earlier}, 0, kPerMille)) <
             tolerance +
                 (ripple_ > 0 ? kRipplePerMille : kSignatureTolerancePerMille) * compute_magnitude(earlier) / kPerMille;
    });
  }

  ZoneRecords records_;
  unsigned operating_phases_;
  IntegerPhases differential_{};
  /// `differential_` in the operating phases, and 0 in the others.
  IntegerPhases operating_{};
  /// Bounds the change of `differential_` in the last tick.
  std::int64_t current_step_ = 0;
  /// The sum of the ends' get_ripple_bound().
  std::int64_t ripple_ = 0;
  bool has_failed_vt_ = false;
};

}  // namespace

bool may_be_ct_error(ZoneRecords records, unsigned operating_phases) {
  const BranchCheck check(records, operating_phases);
  return std::ranges::any_of(records, [&](const TerminalRecord* end) { return check.may_have_failed(*end); });
}

SaturationEvidence collect_saturation_evidence(ZoneRecords records) {
  SaturationEvidence evidence;
  for (const TerminalRecord* end : records) {
    const unsigned reverse_phases = end->get_reverse_fault_phases();
    // While an external fault's current replaces the load in the phasor filter, the through current lacks its angle.
    const bool has_external_fault = end->direction == Direction::reverse && reverse_phases != 0;
    evidence.lead_margin =
        std::max(evidence.lead_margin,
                 has_external_fault ? kRippleStepMultiple * get_current_step(*end) : get_ripple_bound(*end));
    evidence.saturated_phases |= end->has_flag(TerminalFlag::bus_unbalanced) ? reverse_phases : 0;
    // Behind a failed VT, neither the direction nor the voltages show saturation that cancels in the bus sum.
    if (!end->cores && end->direction == Direction::unpolarized && !end->has_ct_evidence(kSaturationVisibleBit)) {
      evidence.saturated_phases |= end->currents.overcurrent_phases & kAllPhases;
    }
  }
  const BranchCheck check(records, kAllPhases);
  if (std::ranges::none_of(records, [&](const TerminalRecord* end) { return check.may_be_saturated(*end); })) {
    evidence.unsaturated_phases = 1U << check.get_fault_phase();
  }
  return evidence;
}

}  // namespace wabp

#include "protection/rule/one_core/voltage_residuals.hpp"

#include "protection/rule/instant_currents.hpp"

namespace wabp {
namespace {

/// Errors of the VTs, and of the impedance settings together with the CTs.
constexpr std::int64_t kVoltageErrorPerMille = 10;
/// The grid tables give only a tapped line's total impedance, and the planner divides it into equal arms.
constexpr std::int64_t kArmErrorPerMille = 300;
/// Beside an unmetered feeder no error bound applies if the impedance is wrong, so the voltages need a larger margin.
constexpr std::int64_t kUnmeteredMarginPerMille = 100;
constexpr std::int64_t kMaxUnexplainedPerMille = 600;
/// The share of two open poles' residuals that couples into the third phase if Z0 is 5 Z1.
constexpr std::int64_t kMaxCouplingPerMille = 572;
/// What a CT loses, as a share of its reading, if a second one saturates alike and hides it from the bus sum.
constexpr std::int64_t kHiddenLossPerMille = 750;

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

bool are_voltages_comparable(const TerminalRecord& end, const TerminalRecord& other) {
  return &other != &end && end.voltages.impedance_share != 0 && other.voltages.impedance_share != 0;
}

/// An open end omits its BranchVoltages::impedance_share, but the shares of all ends add up to 1.
std::uint8_t estimate_open_share(const BranchSums& branch) {
  std::int64_t remainder = kImpedanceShareUnits;
  std::int64_t omitted_count = 0;
  for (const TerminalRecord* end : branch.records) {
    remainder -= end->voltages.impedance_share;
    omitted_count += end->voltages.impedance_share == 0 ? 1 : 0;
  }
  return std::clamp<std::int64_t>(remainder / std::max<std::int64_t>(omitted_count, 1), 0, kImpedanceShareUnits - 1);
}

/// Returns BranchSums::compute_through_current() at the checkpoints of `index`.
IntegerPhases compute_earlier_through_current(const BranchSums& branch, const TerminalRecord& end, std::size_t index) {
  return make_phases([&](std::size_t phase) {
    IntegerPhasor sum;
    for (const TerminalRecord* other : branch.records) {
      const bool has_checkpoint = other != &end && index < other->checkpoints.size();
      sum += has_checkpoint ? decode_phase(other->checkpoints[index].currents, phase) : IntegerPhasor{};
    }
    return sum;
  });
}

/// Bounds compute_through_current() at an open pole.
std::int64_t bound_open_pole_current(const BranchSums& branch) {
  // In an undervoltage, get_max_charging() may cover only half of an unfaulted phase's charging current.
  const auto bound_charging = [](const TerminalRecord* end) {
    return (end->has_flag(TerminalFlag::undervoltage) ? 2 : 1) * get_max_charging(*end);
  };
  return kCurrentNoise + bound_charging(std::ranges::min(branch.records, {}, bound_charging));
}

/// Returns whether the one other end carried a current at its oldest and its newest checkpoint, and its samples show
/// that it still does. The phasor of a heavy fault may never settle, and may cancel the load at another checkpoint.
bool has_uninterrupted_current(const BranchSums& branch, const TerminalRecord& end, std::size_t phase) {
  const TerminalRecord& other = *(branch.records.front() == &end ? branch.records.back() : branch.records.front());
  const auto has_current = [phase](const Checkpoint& checkpoint) {
    const std::int64_t charging = std::abs(checkpoint.currents.charging_bound * get_scale(checkpoint.currents));
    return checkpoint.is_usable() && compute_magnitude(decode_phase(checkpoint.currents, phase)) >
                                         kCurrentNoise + kChargingBoundMultiple * charging;
  };
  const auto get_sample = [&](Instant instant) { return InstantCurrents::get_sample(other, instant, phase); };
  const auto [lowest, highest] = std::minmax({get_sample(0), get_sample(1), get_sample(2)});
  return branch.records.size() == 2 && !other.checkpoints.empty() && has_current(other.checkpoints.front()) &&
         has_current(other.checkpoints.back()) &&
         std::max(lowest, -highest) > get_reference_peak(other, phase) + bound_open_pole_current(branch);
}

/// Returns the phases in which the end's poles must have conducted for a cycle if the branch is healthy.
unsigned find_conducting_phases(const BranchSums& branch, const TerminalRecord& end) {
  const unsigned faulted_phases = end.direction == Direction::open ? branch.operating_phases : 0;
  const IntegerPhases currents = branch.compute_through_current(end);
  const std::int64_t min_settled_current =
      (branch.current_step - get_current_step(end)) * kPerMille / kSettledStepPerMille;
  unsigned phases = 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const std::int64_t charging = (faulted_phases >> phase & 1U) != 0 ? 0 : bound_open_pole_current(branch);
    const bool is_settled = compute_magnitude(currents[phase]) > std::max(min_settled_current, charging);
    phases |= is_settled || has_uninterrupted_current(branch, end, phase) ? 1U << phase : 0U;
  }
  return phases;
}

/// A pole of a healthy branch has either no current or no voltage across it. Returns the part of `voltage_difference`
/// that contradicts this. Its common mode is left out: an open pole couples into it, as does a parallel circuit, and
/// the zero-sequence impedance is often estimated.
IntegerPhases compute_conducting_residual(const BranchSums& branch, const TerminalRecord& end,
                                          const IntegerPhases& voltage_difference) {
  const unsigned phases = find_conducting_phases(branch, end);
  const IntegerPhases voltages = decode_phases(end.voltages);
  const auto compute_differential_mode = [&](unsigned closed_poles) {
    return select_phases(remove_clock_rotation(remove_common_mode(voltages, closed_poles),
                                               remove_common_mode(voltage_difference, closed_poles)),
                         phases & branch.operating_phases);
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
      select_phases(remove_clock_rotation(select_phases(voltages, phases), residual), phases & branch.operating_phases);
  return compute_max_magnitude(closed_residual) < compute_max_magnitude(open_residual) ? closed_residual
                                                                                       : open_residual;
}

/// On a healthy branch, the other ends' measurements give the voltage at `end` without the use of its CT.
IntegerPhases compute_voltage_difference(const BranchSums& branch, const TerminalRecord& end,
                                         const TerminalRecord& other) {
  return subtract_phases(compute_junction_voltage(end, branch.differential), compute_junction_voltage(other, {}));
}

/// A fault adds a residual to compute_voltage_difference(): its current times its relative distance from `end`.
/// Returns 0 for a residual in another direction, such as that of a failing VT.
std::int64_t compute_fault_residual(const BranchSums& branch, const TerminalRecord& end, const TerminalRecord& other) {
  const IntegerPhases difference = compute_voltage_difference(branch, end, other);
  const IntegerPhases residual = remove_clock_rotation(decode_phases(end.voltages), difference);
  const std::int64_t magnitude = compute_max_magnitude(residual);
  IntegerPhases unexplained = remove_component(residual, branch.differential, 0, kPerMille);
  // The rotation moves a third of a resistive ground fault's residual into the unfaulted phases. Without a bus sum
  // only the voltages can prove that fault, so the direction test fits the rotation again without the fault's share.
  if (end.lacks_bus_sum()) {
    unexplained = remove_clock_rotation(decode_phases(end.voltages),
                                        subtract_phases(difference, subtract_phases(residual, unexplained)));
  }
  return compute_max_magnitude(unexplained) < magnitude * kMaxUnexplainedPerMille / kPerMille ? magnitude : 0;
}

std::int64_t compute_tolerance(const BranchSums& branch, const TerminalRecord& end, const TerminalRecord& other,
                               std::int64_t impedance_error_per_mille) {
  const IntegerPhases through_current = branch.compute_through_current(end);
  const std::int64_t largest_current =
      std::max(compute_max_magnitude(through_current), compute_max_magnitude(decode_phases(other.currents)));
  const bool may_other_be_wrong = other.has_flag(TerminalFlag::bus_unbalanced) ||
                                  (other.is_ct_unverified() && !other.has_ct_evidence(kCtSteadyBit));
  // The residual does not depend on the end's current, but an unreliable end's bound covers its voltage too.
  const std::int64_t ripple = branch.ripple - (end.is_ct_unreliable() ? 0 : get_ripple_bound(end));
  return kCurrentNoise + ripple +
         (may_other_be_wrong ? std::abs(other.currents.error_bound * get_scale(other.currents)) : 0) +
         (kVoltageErrorPerMille * compute_max_magnitude(decode_phases(end.voltages)) +
          (impedance_error_per_mille + (end.lacks_bus_sum() ? kUnmeteredMarginPerMille : 0) +
           (branch.records.size() > 2 ? kArmErrorPerMille : 0)) *
              largest_current) /
             kPerMille;
}

}  // namespace

bool is_cleared_by_voltages(const BranchSums& branch, const TerminalRecord& end, std::int64_t impedance_error_per_mille,
                            std::int64_t margin) {
  return std::ranges::any_of(branch.records, [&](const TerminalRecord* other) {
    return are_voltages_comparable(end, *other) &&
           compute_fault_residual(branch, end, *other) >
               compute_tolerance(branch, end, *other, impedance_error_per_mille) + margin;
  });
}

bool may_be_spurious(const BranchSums& branch, const TerminalRecord& end) {
  return std::ranges::none_of(branch.records, [&](const TerminalRecord* other) {
    const IntegerPhases residual =
        compute_conducting_residual(branch, end, compute_voltage_difference(branch, end, *other));
    const std::size_t phase = find_largest_phase(residual);
    const bool may_other_saturate = end.direction == Direction::reverse && other->has_ct_evidence(kExternalFaultBit) &&
                                    (other->currents.overcurrent_phases >> phase & 1U) != 0 &&
                                    compute_fault_residual(branch, end, *other) == 0;
    return are_voltages_comparable(end, *other) &&
           compute_magnitude(residual[phase]) >
               compute_tolerance(branch, end, *other,
                                 may_other_saturate ? kHiddenLossPerMille : kImpedanceErrorPerMille) +
                   bound_opening_residual(branch, end, phase);
  });
}

bool may_conduct_unmeasured(const BranchSums& branch, const TerminalRecord& end) {
  TerminalRecord closed_end = end;
  closed_end.voltages.impedance_share = estimate_open_share(branch);
  return !end.has_voltages() || std::ranges::none_of(branch.records, [&](const TerminalRecord* other) {
    const IntegerPhases residual =
        compute_conducting_residual(branch, end, compute_voltage_difference(branch, closed_end, *other));
    const std::size_t phase = find_largest_phase(residual);
    // The voltage across a pole that has just interrupted opposes the current, which is still in the phasor filter.
    const bool may_be_interruption =
        -compute_dot_product(residual[phase], branch.differential[phase]) >
        std::abs(compute_dot_product(residual[phase], get_quadrature(branch.differential[phase])));
    const std::int64_t voltage_ripple =
        kRippleStepMultiple * std::abs(end.voltages.current_step) * get_scale(end.currents);
    return other->voltages.impedance_share != 0 && !may_be_interruption &&
           compute_magnitude(residual[phase]) >
               compute_tolerance(branch, end, *other, kMaxImpedanceErrorPerMille) + voltage_ripple;
  });
}

std::int64_t bound_opening_residual(const BranchSums& branch, const TerminalRecord& end, std::size_t phase) {
  const std::int64_t share_per_mille = (branch.current_step - get_current_step(end)) * kPerMille /
                                       (compute_magnitude(branch.compute_through_current(end)[phase]) + 1);
  return compute_magnitude(decode_phase(end.voltages, phase)) * std::min(share_per_mille, kSettledStepPerMille) /
         kPerMille;
}

bool may_have_open_pole(const BranchSums& branch, const TerminalRecord& end) {
  const IntegerPhases currents = branch.compute_through_current(end);
  // The fit of a clock error moves an open pole's residual into the other phases.
  const bool is_residual_in_fault = std::ranges::all_of(branch.records, [&](const TerminalRecord* other) {
    return !are_voltages_comparable(end, *other) ||
           (branch.operating_phases >> find_largest_phase(compute_voltage_difference(branch, end, *other)) & 1U) != 0;
  });
  if (!is_residual_in_fault) {
    return true;
  }
  const unsigned phases = branch.operating_phases & ~find_conducting_phases(branch, end);
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    for (std::size_t index = 0; (phases >> phase & 1U) != 0 && index < end.checkpoints.size(); ++index) {
      const IntegerPhasor earlier = compute_earlier_through_current(branch, end, index)[phase];
      const std::int64_t deviation =
          compute_max_magnitude(remove_component({currents[phase]}, {earlier}, 0, kPerMille)) -
          kRipplePerMille * compute_magnitude(earlier) / kPerMille;
      if (std::min(deviation, compute_magnitude(earlier)) < bound_open_pole_current(branch)) {
        return true;
      }
    }
  }
  return false;
}

bool has_interrupted_phase(const BranchSums& branch, const TerminalRecord& end) {
  std::int64_t least_current =
      compute_magnitude(std::ranges::min(branch.compute_through_current(end), {}, compute_norm));
  std::int64_t load_current = 0;
  for (std::size_t index = 0; index < end.checkpoints.size(); ++index) {
    IntegerPhases currents = compute_earlier_through_current(branch, end, index);
    std::ranges::sort(currents, {}, compute_norm);
    least_current = std::min(least_current, compute_magnitude(currents.front()));
    load_current = compute_magnitude(currents.back());
  }
  return least_current < std::min(bound_open_pole_current(branch), load_current / 2) &&
         load_current > 2 * kCurrentNoise;
}

}  // namespace wabp

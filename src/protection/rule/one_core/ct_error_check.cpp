#include "protection/rule/one_core/ct_error_check.hpp"

#include "protection/rule/one_core/ct_error_signatures.hpp"
#include "protection/rule/one_core/voltage_residuals.hpp"

namespace wabp {
namespace {

/// That of the CTs alone, for a reading that is wrong only if a bus fault cancels its ratio error exactly.
constexpr std::int64_t kCtErrorPerMille = 6;

/// Returns whether the currents alone leave doubt about the end's CT.
bool is_suspect(const BranchSums& branch, const TerminalRecord& end) {
  if (end.is_ct_unverified() && (!end.has_ct_evidence(kCtSteadyBit) || end.direction == Direction::open)) {
    return true;
  }
  if (end.lacks_bus_sum() && exceeds_max_ct_gain(branch, end)) {
    return false;
  }
  if (end.is_ct_unverified()) {
    const std::int64_t tolerance = get_max_charging(end) + branch.ripple;
    return !branch.has_settled(kDistortedStepPerMille) || may_be_reversed(branch, end) ||
           (end.lacks_bus_sum() && (resembles_scaled_ct(branch, end, 0, kMaxCtGainPerMille, tolerance) ||
                                    resembles_scaled_ct(branch, end, -kPerMille, -kPerMille, tolerance) ||
                                    resembles_gain_error_with_saturation(branch, end)));
  }
  if (branch.has_failed_vt) {
    return false;
  }
  // A zero bus sum is no proof, because a bus fault can cancel the error of a CT that fails at its inception. The
  // currents therefore clear a CT only if no gain turns the other ends' current into its reading.
  const bool is_external = may_have_external_fault(branch, end);
  if (resembles_open_ct(branch, end, is_external ? get_max_charging(end) : 0) || equals_reversed_ct(branch, end) ||
      has_reversed_ramp(branch, end) || may_hide_saturation(branch, end)) {
    return true;
  }
  if (is_external && !(branch.has_settled() && end.has_ct_evidence(kCtSteadyBit)) &&
      ((!branch.has_settled(kDistortedStepPerMille) && !reads_most(branch, end)) || may_be_reversed(branch, end))) {
    return true;
  }
  return resembles_scaled_ct(branch, end, 0, kMaxCtGainPerMille, 0) &&
         !(branch.has_settled() && is_cleared_by_voltages(branch, end, kCtErrorPerMille));
}

/// A bus fault cancels the error of a reversed CT that feeds half of it, so that no error bound applies.
std::int64_t get_impedance_error(const BranchSums& branch, const TerminalRecord& end) {
  return end.is_ct_unverified() && resembles_reversed_ct(branch, end, 0) ? kMaxImpedanceErrorPerMille
                                                                         : kImpedanceErrorPerMille;
}

/// Returns whether an error of the end's CT can explain the differential current.
bool may_have_failed(const BranchSums& branch, const TerminalRecord& end) {
  if (end.cores) {
    return false;
  }
  if (end.direction == Direction::open && !end.is_ct_unverified()) {
    return !branch.has_failed_vt && may_conduct_unmeasured(branch, end);
  }
  if (end.lacks_bus_sum() && has_interrupted_phase(branch, end)) {
    return true;
  }
  if (!is_suspect(branch, end)) {
    return end.lacks_bus_sum() && may_be_spurious(branch, end);
  }
  return !is_cleared_by_voltages(
             branch, end, get_impedance_error(branch, end),
             end.lacks_bus_sum() ? bound_opening_residual(branch, end, branch.get_fault_phase()) : 0) ||
         (end.lacks_bus_sum() && may_have_open_pole(branch, end) && may_be_spurious(branch, end));
}

/// Returns whether saturation of the end's CT can explain the differential current of the fault phase.
bool may_be_saturated(const BranchSums& branch, const TerminalRecord& end) {
  if (end.cores) {
    return end.get_nonlinear_phases() != 0;
  }
  return end.has_flag(TerminalFlag::bus_unbalanced) || end.is_ct_unverified() ||
         !((branch.has_settled() && reads_most(branch, end)) || excludes_saturation_by_angle(branch, end) ||
           has_ramp_evidence(branch, end, kSaturationVisibleBit) ||
           is_cleared_by_voltages(branch, end, kImpedanceErrorPerMille));
}

}  // namespace

bool may_be_ct_error(ZoneRecords records, unsigned operating_phases) {
  const BranchSums branch(records, operating_phases);
  return std::ranges::any_of(records, [&](const TerminalRecord* end) { return may_have_failed(branch, *end); });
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
  const BranchSums branch(records, kAllPhases);
  if (std::ranges::none_of(records, [&](const TerminalRecord* end) { return may_be_saturated(branch, *end); })) {
    evidence.unsaturated_phases = 1U << branch.get_fault_phase();
  }
  return evidence;
}

}  // namespace wabp

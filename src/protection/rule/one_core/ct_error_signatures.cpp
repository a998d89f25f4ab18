#include "protection/rule/one_core/ct_error_signatures.hpp"

namespace wabp {
namespace {

/// A DC offset can take a fifth of a CT's current without the lead of a saturated one.
constexpr std::int64_t kMinInfeedRatioPerMille = 1250;
/// 60 minutes at each of two CTs of class 5P, in milliradians.
constexpr std::int64_t kCtAngleErrorPerMille = 35;
/// A clock error of 100 us, as a share of a tick.
constexpr std::int64_t kClockErrorPerMille = 100;
/// Two equal currents whose CTs' ratios differ by 1.2% deviate from half their sum by this share of it.
constexpr std::int64_t kRatioErrorPerMille = 3;
constexpr std::int64_t kMinOperatingCurrent = kCurrentUnitsPerPu * 15 / 100;
constexpr std::int64_t kSignatureTolerancePerMille = 15;
/// The ends pick up within this time of the start of a ramp.
constexpr int kInceptionDurationMs = 3;
/// The load that leaves the phasor filter makes the ends' steps differ by this share of their sum.
constexpr std::int64_t kEqualStepPerMille = 100;

/// Returns whether `current` minus `reading` lags `reading` by over 27 degrees, apart from a clock error, as the
/// current that a saturated CT loses does.
bool has_lagging_loss(IntegerPhasor reading, IntegerPhasor current) {
  const std::int64_t rotation_error =
      compute_magnitude(current) * (kCurrentNoise + compute_magnitude(reading) * kMaxRotationPerMille / kPerMille);
  return compute_dot_product(reading, get_quadrature(current)) + rotation_error >
         compute_dot_product(current - reading, reading) / 2;
}

/// Saturation makes a reversed CT read less than the other ends' current, and lead it by under 45 degrees.
bool resembles_saturated_reversed_ct(const BranchSums& branch, const TerminalRecord& end) {
  const std::size_t phase = branch.get_fault_phase();
  const IntegerPhasor reading = decode_phase(end.currents, phase);
  const IntegerPhasor others = branch.differential[phase] - reading;
  const std::int64_t leading = compute_dot_product(reading, get_quadrature(others));
  return (end.currents.overcurrent_phases >> phase & 1U) != 0 && compute_norm(reading) < compute_norm(others) &&
         leading > 0 && leading < compute_dot_product(reading, others) && has_lagging_loss(reading, others);
}

/// Returns whether `current` may be the part of an earlier current that is still in the phasor filter.
template <class Transform = std::identity>
bool is_filter_remainder(const BranchSums& branch, const TerminalRecord& end, std::size_t phase, IntegerPhasor current,
                         std::int64_t tolerance, Transform transform_phasor = {}) {
  return std::ranges::any_of(as_span(end.checkpoints), [&](const Checkpoint& checkpoint) {
    const IntegerPhasor earlier =
        branch.has_settled() ? IntegerPhasor{} : transform_phasor(decode_phase(checkpoint.currents, phase));
    return compute_max_magnitude(remove_component({transform_phasor(current)}, {earlier}, 0, kPerMille)) <
           tolerance + (branch.ripple > 0 ? kRipplePerMille : kSignatureTolerancePerMille) *
                           compute_magnitude(earlier) / kPerMille;
  });
}

}  // namespace

bool has_ramp_evidence(const BranchSums& branch, const TerminalRecord& end, unsigned bits) {
  return end.has_ct_evidence(bits) && (branch.ripple == 0 || branch.has_settled());
}

bool reads_most(const BranchSums& branch, const TerminalRecord& end) {
  const IntegerPhasor reading = decode_phase(end.currents, branch.get_fault_phase());
  return compute_magnitude(reading) > compute_magnitude(branch.differential[branch.get_fault_phase()] - reading) +
                                          (branch.ripple > 0 ? branch.current_step / 2 : 0);
}

bool may_have_external_fault(const BranchSums& branch, const TerminalRecord& end) {
  return end.has_ct_evidence(kExternalFaultBit) &&
         std::ranges::none_of(branch.records, [&](const TerminalRecord* other) {
           return other != &end && other->has_recently_closed();
         });
}

bool may_hide_saturation(const BranchSums& branch, const TerminalRecord& end) {
  const IntegerPhasor reading = decode_phase(end.currents, branch.get_fault_phase());
  const IntegerPhasor through_current = reading - branch.differential[branch.get_fault_phase()];
  return end.has_ct_evidence(kExternalFaultBit) && !end.has_ct_evidence(kSaturationVisibleBit) &&
         std::ranges::any_of(branch.records, &TerminalRecord::has_recently_closed) &&
         compute_dot_product(reading, through_current) > 0 && has_lagging_loss(reading, through_current);
}

bool resembles_open_ct(const BranchSums& branch, const TerminalRecord& end, std::int64_t tolerance) {
  const std::size_t phase = branch.get_fault_phase();
  // One failure opens one phase or all three.
  const bool is_multiphase = std::ranges::count_if(branch.operating, [&](IntegerPhasor current) {
                               return 2 * compute_norm(current) > compute_norm(branch.differential[phase]);
                             }) > 1;
  return !has_ramp_evidence(branch, end, is_multiphase ? kAllPhases : 1U << phase) &&
         is_filter_remainder(branch, end, phase, decode_phase(end.currents, phase), kCurrentNoise + tolerance);
}

bool resembles_scaled_ct(const BranchSums& branch, const TerminalRecord& end, std::int64_t min_gain_per_mille,
                         std::int64_t max_gain_per_mille, std::int64_t tolerance) {
  const std::size_t phase = branch.get_fault_phase();
  const IntegerPhasor reading = decode_phase(end.currents, phase);
  const IntegerPhasor residual =
      remove_component({reading}, {reading - branch.differential[phase]}, min_gain_per_mille, max_gain_per_mille)[0];
  const std::int64_t rotation = (kMaxRotationPerMille + kCtAngleErrorPerMille) * compute_magnitude(reading);
  return is_filter_remainder(branch, end, phase, residual, kCurrentNoise + tolerance + rotation / kPerMille);
}

bool resembles_gain_error_with_saturation(const BranchSums& branch, const TerminalRecord& end) {
  const std::size_t phase = branch.get_fault_phase();
  if (std::ranges::none_of(branch.records, [&](const TerminalRecord* record) {
        return (record->currents.overcurrent_phases >> phase & 1U) != 0;
      })) {
    return false;
  }
  const IntegerPhasor reading = decode_phase(end.currents, phase);
  const IntegerPhasor other_ends = branch.differential[phase] - reading;
  const auto [smaller, larger] = std::ranges::minmax(reading, other_ends, {}, compute_norm);
  return compute_dot_product(smaller, larger) < 0 ||
         compute_magnitude(larger) * kPerMille < kMinInfeedRatioPerMille * compute_magnitude(smaller) ||
         (compute_dot_product(smaller, get_quadrature(larger)) > 0 && has_lagging_loss(smaller, larger));
}

bool exceeds_max_ct_gain(const BranchSums& branch, const TerminalRecord& end) {
  const IntegerPhasor reading = decode_phase(end.currents, branch.get_fault_phase());
  const std::int64_t others = compute_magnitude(branch.differential[branch.get_fault_phase()] - reading);
  const std::int64_t charging = get_max_charging(end);
  const std::int64_t max_reading =
      std::max({(kMaxCtGainPerMille + kRipplePerMille) * (others + kMinOperatingCurrent) / kPerMille,
                kMaxCtGainPerMille * others / kPerMille + charging, others + 2 * charging});
  return branch.has_settled() && compute_magnitude(reading) > max_reading;
}

bool may_be_reversed(const BranchSums& branch, const TerminalRecord& end) {
  return resembles_reversed_ct(branch, end, get_max_charging(end)) ||
         (!end.has_flag(TerminalFlag::bus_unbalanced) && resembles_saturated_reversed_ct(branch, end));
}

bool resembles_reversed_ct(const BranchSums& branch, const TerminalRecord& end, std::int64_t tolerance) {
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const std::int64_t magnitude = compute_magnitude(branch.differential[phase]);
    // Saturation can restrain the largest phase while a reversed CT operates another.
    if ((phase == branch.get_fault_phase() || (end.is_ct_unverified() && magnitude > kMinOperatingCurrent)) &&
        is_filter_remainder(branch, end, phase,
                            decode_phase(end.currents, phase) - scale_phasor(branch.differential[phase], 1, 2),
                            kSignatureTolerancePerMille * magnitude / kPerMille + kCurrentNoise + tolerance)) {
      return true;
    }
  }
  return false;
}

bool equals_reversed_ct(const BranchSums& branch, const TerminalRecord& end) {
  const std::size_t phase = branch.get_fault_phase();
  const IntegerPhasor differential = branch.differential[phase];
  const std::int64_t magnitude = compute_magnitude(differential) + 1;
  // The loose bound of the charging current must not cover a branch that one end feeds alone.
  const std::int64_t charging = branch.has_settled() && !end.has_flag(TerminalFlag::undervoltage)
                                    ? std::min(get_max_charging(end), magnitude / 8)
                                    : 0;
  const std::int64_t ramp_shift = branch.current_step * kClockErrorPerMille / 4;
  const std::int64_t margin = kCurrentNoise / 2 + charging;
  const std::int64_t along = margin + (kRatioErrorPerMille * magnitude + ramp_shift) / kPerMille;
  const std::int64_t across = std::max(along, margin + kSignatureTolerancePerMille * magnitude / kPerMille);
  const auto transform_phasor = [&](IntegerPhasor phasor) {
    return IntegerPhasor{compute_dot_product(phasor, differential) / magnitude,
                         compute_dot_product(phasor, get_quadrature(differential)) / magnitude * along / across};
  };
  return is_filter_remainder(branch, end, phase, decode_phase(end.currents, phase) - scale_phasor(differential, 1, 2),
                             along * 4 / 3, transform_phasor);
}

bool has_reversed_ramp(const BranchSums& branch, const TerminalRecord& end) {
  const bool has_earlier_disturbance = std::ranges::any_of(branch.records, [&](const TerminalRecord* record) {
    return is_disturbed(record->direction) && (record->since_age_ms - kInceptionDurationMs) * branch.current_step >
                                                  compute_max_magnitude(branch.operating);
  });
  const bool has_through_ripple = branch.ripple > 0 && may_have_external_fault(branch, end) &&
                                  (end.get_reverse_fault_phases() >> branch.get_fault_phase() & 1U) != 0;
  const bool has_equal_steps =
      std::abs(2 * get_current_step(end) - branch.current_step) < kEqualStepPerMille * branch.current_step / kPerMille;
  return has_earlier_disturbance && !branch.has_settled() && (has_equal_steps || has_through_ripple);
}

bool excludes_saturation_by_angle(const BranchSums& branch, const TerminalRecord& end) {
  const IntegerPhasor reading = decode_phase(end.currents, branch.get_fault_phase());
  return end.has_ct_evidence(kCtSteadyBit) && branch.has_settled(kDistortedStepPerMille) &&
         !has_lagging_loss(reading, reading - branch.differential[branch.get_fault_phase()]);
}

}  // namespace wabp

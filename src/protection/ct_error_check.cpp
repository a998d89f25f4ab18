#include "protection/ct_error_check.hpp"

namespace wabp {
namespace {

using IntegerPhases = std::array<IntegerPhasor, kPhaseCount>;

constexpr std::int64_t kPerMille = 1000;
/// Errors of the VTs, and of the impedance settings together with the CTs.
constexpr std::int64_t kVoltageErrorPerMille = 10;
constexpr std::int64_t kImpedanceErrorPerMille = 50;
/// A clock error of 100 us is 38 milliradians at 60 Hz.
constexpr std::int64_t kMaxRotationPerMille = 45;
constexpr std::int64_t kCurrentNoise = kCurrentUnitsPerPu / 50;
constexpr std::int64_t kSignatureTolerancePerMille = 15;
/// The phasor filter's ramp changes a current by more than this share of its present value in each tick.
constexpr std::int64_t kSettledStepPerMille = 40;

template <class Function>
IntegerPhases make_phases(Function compute_phase) {
  return {compute_phase(0), compute_phase(1), compute_phase(2)};
}

template <class Block>
IntegerPhases decode_phases(const Block& block) {
  return make_phases([&](std::size_t phase) { return decode_phase(block, phase); });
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

/// On a healthy branch, the other ends' measurements give the voltage at `suspect` without the use of its CT.
bool contradicts_voltages(const TerminalRecord& suspect, const TerminalRecord& other,
                          const IntegerPhases& differential) {
  if (&suspect == &other || !suspect.has_voltages() || !other.has_voltages()) {
    return false;
  }
  const IntegerPhases voltage = decode_phases(suspect.voltages);
  const IntegerPhases expected = compute_junction_voltage(suspect, differential);
  const IntegerPhases actual = compute_junction_voltage(other, {});
  const IntegerPhases residual =
      remove_component(make_phases([&](std::size_t phase) { return expected[phase] - actual[phase]; }),
                       make_phases([&](std::size_t phase) { return get_quadrature(voltage[phase]); }),
                       -kMaxRotationPerMille, kMaxRotationPerMille);
  const IntegerPhases through_current =
      make_phases([&](std::size_t phase) { return differential[phase] - decode_phase(suspect.currents, phase); });
  const std::int64_t largest_current =
      std::max(compute_max_magnitude(through_current), compute_max_magnitude(decode_phases(other.currents)));
  const std::int64_t other_error =
      other.is_ct_unverified() ? std::abs(other.currents.error_bound * get_scale(other.currents)) : 0;
  return compute_max_magnitude(residual) >
         kCurrentNoise + other_error +
             (kVoltageErrorPerMille * compute_max_magnitude(voltage) + kImpedanceErrorPerMille * largest_current) /
                 kPerMille;
}

/// An open CT reads none of the differential current and a reversed one half of it, plus the part of its earlier
/// current that is still in the phasor filter.
bool resembles_failed_ct(const TerminalRecord& end, const IntegerPhases& differential) {
  const std::size_t phase = find_largest_phase(differential);
  const auto matches_share = [&](const Checkpoint& checkpoint, std::int64_t half_count) {
    const IntegerPhasor remainder =
        decode_phase(end.currents, phase) - scale_phasor(differential[phase], half_count, 2);
    const IntegerPhasor earlier = decode_phase(checkpoint.currents, phase);
    const std::int64_t reference = compute_magnitude(earlier) + half_count * compute_magnitude(differential[phase]);
    return compute_max_magnitude(remove_component({remainder}, {earlier}, 0, kPerMille)) <
           kCurrentNoise + kSignatureTolerancePerMille * reference / kPerMille;
  };
  return std::ranges::any_of(as_span(end.checkpoints), [&](const Checkpoint& checkpoint) {
    return ((end.voltages.conducting_phases >> phase & 1U) == 0 && matches_share(checkpoint, 0)) ||
           matches_share(checkpoint, 1);
  });
}

bool has_settled(ZoneRecords records, const IntegerPhases& differential) {
  std::int64_t step = 0;
  for (const TerminalRecord* record : records) {
    step += record->has_voltages() ? std::abs(record->voltages.current_step * get_scale(record->currents)) : 0;
  }
  return step < kSettledStepPerMille * compute_max_magnitude(differential) / kPerMille;
}

}  // namespace

bool may_be_ct_error(ZoneRecords records) {
  IntegerPhases differential{};
  for (const TerminalRecord* record : records) {
    differential =
        make_phases([&](std::size_t phase) { return differential[phase] + decode_phase(record->currents, phase); });
  }
  const bool has_failed_vt = std::ranges::any_of(records, [](const TerminalRecord* end) {
    return end->has_flag(TerminalFlag::instrument_failed) && end->has_flag(TerminalFlag::breaker_closed) &&
           !end->is_ct_unverified();
  });
  return std::ranges::any_of(records, [&](const TerminalRecord* end) {
    // The bus sum can take a whole cycle to reveal a CT that failed as a bus fault began.
    const bool is_suspect = end->is_ct_unverified() ||
                            (!has_failed_vt && end->direction != Direction::open &&
                             (end->has_flag(TerminalFlag::bus_unbalanced) || !has_settled(records, differential)) &&
                             resembles_failed_ct(*end, differential));
    return is_suspect && std::ranges::none_of(records, [&](const TerminalRecord* other) {
             return contradicts_voltages(*end, *other, differential);
           });
  });
}

}  // namespace wabp

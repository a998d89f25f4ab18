#include "protection/rule/two_core_check.hpp"

#include "protection/rule/alignment.hpp"
#include "protection/rule/instant_currents.hpp"

namespace wabp {
namespace {

/// Above any sum of one zone's currents.
constexpr std::int64_t kBlockingBound = std::int64_t{1} << 30;

/// In a transient, the phasor of the lost current can exceed that of the whole.
constexpr std::int64_t kMaxLossPercent = 150;

/// The peak of a fully offset current over its phasor, which holds half of it after half a cycle.
constexpr std::int64_t kMaxPeakToPhasorRatio = 6;
/// The most that a DC offset takes, as shares of the through current and of the saturated core's reading.
struct OffsetLossLimits {
  std::int64_t largest_current_percent = 0;
  std::int64_t other_currents_percent = 0;
};
/// A core loses 2.5 times its reading at an offset of a sixth of its knee current. A larger one is a fault's, and
/// distorts or blocks the core.
constexpr OffsetLossLimits kSteadyLossLimits{100, 250};
constexpr OffsetLossLimits kClosingLossLimits{kMaxLossPercent, 500};

bool may_be_external(const TerminalRecord* end) {
  if (end->cores) {
    return end->has_flag(CoreFlag::external);
  }
  return end->direction == Direction::reverse || end->direction == Direction::unpolarized ||
         end->has_ct_evidence(kExternalFaultBit) || end->get_reverse_fault_phases() != 0;
}

/// A VT that has always been reversed takes every event behind its terminal for one in front.
bool are_directions_reliable(ZoneRecords records) {
  return are_polarities_verified(records) &&
         std::ranges::none_of(records, [](const TerminalRecord* end) { return end->has_flag(CoreFlag::unpolarized); });
}

bool has_phase(unsigned bits, std::size_t phase) { return (bits >> phase & 1U) != 0; }

/// Saturation makes a false differential current only out of a current that passes through the branch.
std::int64_t bound_saturation_error(ZoneRecords records, std::size_t phase, bool has_directions) {
  std::int64_t through_bound = has_directions ? 0 : kBlockingBound;
  std::int64_t load_current = 0;
  std::size_t unreliable_count = 0;
  bool is_nonlinear = false;
  bool is_distorted = false;
  for (const TerminalRecord* end : records) {
    const CoreEvidence cores = end->cores.value_or(CoreEvidence{});
    is_nonlinear |= has_phase(cores.bits, phase);
    through_bound = std::max(through_bound, sum_over_end(records, end, [phase](const TerminalRecord& terminal) {
                               return terminal.cores ? terminal.cores->through_bounds[phase].get_value() : 0;
                             }));
    is_distorted |= has_phase(cores.distorted_phases, phase);
    const bool has_changed = is_disturbed(end->direction) && end->direction != Direction::weak_infeed;
    if (has_phase(
            cores.bits | cores.distorted_phases | end->currents.overcurrent_phases | end->get_reverse_fault_phases(),
            phase) ||
        cores.through_bounds[phase].code != 0 || has_changed || !end->cores || cores.other_currents) {
      ++unreliable_count;
    } else {
      load_current += compute_magnitude(decode_phase(end->currents, phase));
    }
  }
  // A new fault distorts the waveforms as saturation does, but only it can exceed the through current.
  const std::int64_t bound = is_nonlinear ? kBlockingBound : (is_distorted ? through_bound : 0);
  // If only one end has measured a change, no more than the load passes through the branch.
  return unreliable_count == 1 ? std::min(bound, load_current * kMaxLossPercent / 100) : bound;
}

/// A bay can pass a current through the zone of a faulted line. If every CT that may carry such an outflow is linear
/// or within its rating, the saturated ones have lost no more than that outflow.
std::int64_t bound_loss_by_outflow(ZoneRecords records, std::size_t phase) {
  const auto count_nonlinear = [phase](const TerminalRecord& terminal) {
    return terminal.cores->other_currents || has_phase(terminal.cores->bits | terminal.cores->distorted_phases, phase)
               ? 1
               : 0;
  };
  const auto get_current = [phase](const TerminalRecord& terminal) { return decode_phase(terminal.currents, phase); };
  std::int64_t outflow = 0;
  for (const TerminalRecord* end : records) {
    if (end->direction == Direction::forward && !may_be_external(end)) {
      continue;
    }
    if (count_nonlinear(*end) > 0 && (end->cores->distorted_phases & kWithinRatingBit) == 0) {
      return kBlockingBound;
    }
    std::int64_t bound = std::max(compute_magnitude(get_current(*end)) * kMaxLossPercent / 100,
                                  end->cores->through_bounds[phase].get_value());
    // What enters and leaves through linear CTs of one end passes no other.
    if (sum_over_end(records, end, count_nonlinear) == 0) {
      bound = std::min(bound, kMaxPeakToPhasorRatio * compute_magnitude(sum_over_end(records, end, get_current)));
    }
    outflow += bound;
  }
  return outflow;
}

/// A DC offset can take most of a through current from CTs that show every sign of linearity. It takes no more than
/// that current, which the end with the largest reading measures.
std::int64_t bound_offset_loss(ZoneRecords records, std::size_t phase) {
  const auto has_offset = [phase](const TerminalRecord* end) { return has_phase(end->get_offset_phases(), phase); };
  // An offset that passes through shows at two ends, because it must raise a core's flux to saturate it.
  const auto may_have_dc = [](const TerminalRecord* end) {
    return !end->cores || (end->cores->distorted_phases & kRecentDcBit) != 0;
  };
  if (std::ranges::none_of(records, has_offset) || std::ranges::count_if(records, may_have_dc) < 2) {
    return 0;
  }
  std::int64_t largest_current = 0;
  std::int64_t current_sum = 0;
  bool is_closing = false;
  for (const TerminalRecord* end : records) {
    const std::int64_t current = compute_magnitude(decode_phase(end->currents, phase));
    const IntegerPhasor end_current = sum_over_end(
        records, end, [phase](const TerminalRecord& terminal) { return decode_phase(terminal.currents, phase); });
    largest_current = std::max({largest_current, current, compute_magnitude(end_current)});
    current_sum += current;
    is_closing |= end->has_flag(CoreFlag::pole_closing);
  }
  const OffsetLossLimits limits = is_closing ? kClosingLossLimits : kSteadyLossLimits;
  return std::min(largest_current * limits.largest_current_percent,
                  std::max<std::int64_t>(current_sum - largest_current, 0) * limits.other_currents_percent) /
         100;
}

/// The time-domain differential; see journal/time-domain-differential.md. Returns whether every terminal has begun to
/// feed the branch within the last 7 ticks, which no saturation by a through current imitates.
bool has_new_infeed_at_every_end(ZoneRecords records, std::size_t phase) {
  const std::int64_t current = InstantCurrents(records, 0, phase).get_differential();
  const auto is_infeed = [&](Instant instant) {
    const InstantCurrents currents(records, instant, phase);
    return currents.is_fed_by_all() && (currents.get_differential() > 0) == (current > 0);
  };
  const auto is_reliable = [&](const TerminalRecord* end) {
    return has_linear_cores(*end, phase) &&
           std::abs(InstantCurrents::get_sample(*end, 0, phase)) > get_reference_peak(*end, phase);
  };
  return 2 * InstantCurrents(records, kEarlierInstant, phase).get_largest() < std::abs(current) &&
         std::ranges::all_of(std::array<Instant, kLatestTickCount>{0, 1, 2}, is_infeed) &&
         std::ranges::all_of(records, is_reliable) && bound_unit_skew(records) <= kMaxMisalignment;
}

CoreRestraint find_external_restraint(ZoneRecords records) {
  const bool has_directions = are_directions_reliable(records);
  // A direction is the sign of a product of increments, which need the same clock.
  const bool has_aligned_directions = has_directions && bound_unit_skew(records) <= kMaxMisalignment;
  if (has_aligned_directions && std::ranges::none_of(records, may_be_external)) {
    return {};
  }
  // The change of voltage by an external event can drive a transformer into saturation.
  if (std::ranges::any_of(records, [](const TerminalRecord* end) { return end->has_flag(CoreFlag::omits_inrush); }) &&
      std::ranges::any_of(records, [has_directions](const TerminalRecord* end) {
        return !has_directions || !end->cores || end->cores->through_bounds != CoreEvidence{}.through_bounds;
      })) {
    return {true, {kBlockingBound, kBlockingBound, kBlockingBound}};
  }
  CoreRestraint restraint{.is_external = true};
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    restraint.bounds[phase] =
        has_new_infeed_at_every_end(records, phase) ? 0 : bound_saturation_error(records, phase, has_directions);
    if (has_aligned_directions && records.front()->end.number != 0 && count_two_core_ends(records) == records.size()) {
      restraint.bounds[phase] = std::min(restraint.bounds[phase], bound_loss_by_outflow(records, phase));
    }
  }
  return restraint;
}

/// Returns whether some choice of cores gives the differential the result `is_operating`.
bool has_core_choice(const ZoneSettings& settings, ZoneRecords records, bool is_operating) {
  const CoreRestraint restraint = find_core_restraint(records);
  return any_core_choice(records, [&](const auto& choice) {
    Differential differential(settings);
    differential.set_restraint(restraint);
    for (std::size_t index = 0; index < choice.size(); ++index) {
      differential.add_terminal(*choice[index], records[index]->end.number);
    }
    return differential.exceeds_threshold(100) == is_operating;
  });
}

}  // namespace

std::size_t count_two_core_ends(ZoneRecords records) {
  return std::ranges::count_if(records, [](const TerminalRecord* end) { return end->cores.has_value(); });
}

CoreRestraint find_core_restraint(ZoneRecords records) {
  CoreRestraint restraint = find_external_restraint(records);
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if (const std::int64_t loss = bound_offset_loss(records, phase);
        loss > restraint.bounds[phase] && !has_new_infeed_at_every_end(records, phase)) {
      restraint.bounds[phase] = loss;
    }
  }
  return restraint;
}

bool operates_with_every_core(const ZoneSettings& settings, ZoneRecords records) {
  return !has_core_choice(settings, records, false);
}

bool operates_with_disagreeing_core(const ZoneSettings& settings, ZoneRecords records) {
  return std::ranges::any_of(records,
                             [](const TerminalRecord* end) { return end->cores && end->cores->other_currents; }) &&
         has_core_choice(settings, records, true);
}

}  // namespace wabp

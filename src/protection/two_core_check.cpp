#include "protection/two_core_check.hpp"

#include "core/decision.hpp"

namespace wabp {
namespace {

/// Above any sum of one zone's currents.
constexpr std::int64_t kBlockingBound = std::int64_t{1} << 30;

bool may_be_external(const TerminalRecord* end) {
  if (end->cores) {
    return end->has_flag(CoreFlag::external);
  }
  return end->direction == Direction::reverse || end->direction == Direction::unpolarized ||
         end->has_ct_evidence(kExternalFaultBit) || end->get_reverse_fault_phases() != 0;
}

}  // namespace

std::size_t count_two_core_ends(ZoneRecords records) {
  return std::ranges::count_if(records, [](const TerminalRecord* end) { return end->cores.has_value(); });
}

CoreRestraint find_core_restraint(ZoneRecords records) {
  if (std::ranges::none_of(records, may_be_external)) {
    return {};
  }
  if (std::ranges::any_of(records, [](const TerminalRecord* end) { return end->has_flag(CoreFlag::omits_inrush); })) {
    return {true, {kBlockingBound, kBlockingBound, kBlockingBound}};
  }
  // Saturation makes a false differential current only out of a current that passes through the branch.
  if (std::ranges::count(records, Direction::open, &TerminalRecord::direction) + 1 >= std::ssize(records)) {
    return {};
  }
  CoreRestraint restraint{.is_external = true};
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    bool is_nonlinear = false;
    bool is_distorted = false;
    std::int64_t through_bound = 0;
    for (const TerminalRecord* end : records) {
      if (const std::optional<CoreEvidence>& cores = end->cores) {
        is_nonlinear |= (cores->bits >> phase & 1U) != 0;
        is_distorted |= (cores->phases >> phase & 1U) != 0;
        through_bound += (cores->phases >> (kPhaseCount + phase) & 1U) != 0 ? cores->through_bound.get_value() : 0;
      }
    }
    // A new fault distorts the waveforms as saturation does, but only it can exceed the through current.
    restraint.bounds[phase] = is_nonlinear ? kBlockingBound : (is_distorted ? through_bound : 0);
  }
  return restraint;
}

bool operates_with_every_core(const ZoneSettings& settings, ZoneRecords records) {
  const CoreRestraint restraint = find_core_restraint(records);
  // A branch has at most four ends, so the limit only bounds the work for an invalid configuration.
  const std::size_t end_count = std::min(records.size(), kMaxZoneSubstations);
  for (unsigned other_cores = 0; other_cores < 1U << end_count; ++other_cores) {
    Differential differential(settings);
    differential.set_restraint(restraint);
    bool is_distinct = true;
    for (std::size_t index = 0; index < records.size(); ++index) {
      const TerminalRecord& end = *records[index];
      const bool uses_other_core = index < end_count && (other_cores >> index & 1U) != 0;
      const bool has_other_core = end.cores && end.cores->other_currents;
      is_distinct &= has_other_core || !uses_other_core;
      differential.add_terminal(uses_other_core && has_other_core ? *end.cores->other_currents : end.currents);
    }
    if (is_distinct && !differential.exceeds_threshold(100)) {
      return false;
    }
  }
  return true;
}

}  // namespace wabp

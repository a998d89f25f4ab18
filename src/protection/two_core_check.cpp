#include "protection/two_core_check.hpp"

#include "core/decision.hpp"

namespace wabp {
namespace {

bool has_two_cores(const TerminalRecord* end) { return end->cores.has_value(); }

bool may_be_external(const TerminalRecord& end, bool uses_other_core) {
  if (has_two_cores(&end)) {
    return end.has_flag(uses_other_core ? CoreFlag::other_core_external : CoreFlag::external);
  }
  return end.direction == Direction::reverse || end.direction == Direction::unpolarized ||
         end.has_ct_evidence(kExternalFaultBit) || end.get_reverse_fault_phases() != 0;
}

}  // namespace

std::size_t count_two_core_ends(ZoneRecords records) { return std::ranges::count_if(records, has_two_cores); }

CoreRestraint find_core_restraint(ZoneRecords records, unsigned other_cores) {
  bool is_external = false;
  bool omits_inrush = false;
  unsigned nonlinear_phases = 0;
  std::size_t conducting_count = 0;
  for (const TerminalRecord* end : records) {
    is_external |= may_be_external(*end, (other_cores & 1U) != 0);
    omits_inrush |= end->has_flag(CoreFlag::omits_inrush);
    nonlinear_phases |= end->get_nonlinear_phases();
    conducting_count += end->direction == Direction::open ? 0 : 1;
    other_cores >>= 1U;
  }
  if (is_external && omits_inrush) {
    return {true, kAllPhases};
  }
  // Saturation makes a false differential current only out of a current that passes through the branch.
  return is_external && conducting_count > 1 ? CoreRestraint{true, nonlinear_phases} : CoreRestraint{};
}

bool operates_with_every_core(const ZoneSettings& settings, ZoneRecords records) {
  // A branch has at most four ends, so the limit only bounds the work for an invalid configuration.
  const unsigned selection_count = 1U << std::min(records.size(), kMaxZoneSubstations);
  for (unsigned selection = 0; selection < selection_count; ++selection) {
    Differential differential(settings);
    unsigned other_cores = 0;
    for (std::size_t index = 0; index < records.size(); ++index) {
      const std::optional<PhaseCurrents> other_core = records[index]->cores.value_or(CoreEvidence{}).other_currents;
      const bool uses_other_core = (std::uint64_t{selection} >> index & 1U) != 0 && other_core.has_value();
      differential.add_terminal(uses_other_core ? *other_core : records[index]->currents);
      other_cores |= uses_other_core ? 1U << index : 0;
    }
    differential.set_restraint(find_core_restraint(records, other_cores));
    if (other_cores == selection && !differential.exceeds_threshold(100)) {
      return false;
    }
  }
  return true;
}

}  // namespace wabp

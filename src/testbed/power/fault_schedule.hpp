#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "testbed/power/planned_fault.hpp"

namespace wabp {

/// A scenario's faults and the choice of their elements. Faults that other events refer to are placed in advance, and
/// their elements and supply paths are reserved so that no other fault de-energizes them first.
class FaultSchedule {
 public:
  /// `elements` and `random` must outlive the schedule.
  FaultSchedule(const std::vector<GridEvent>& events, ElementIndex& elements, Random& random);

  const std::vector<PlannedFault>& get_faults() const { return faults_; }

  /// See GridSimulator::find_fault_terminal.
  std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at) const;

  /// Draws an unreserved element for `fault` whose terminals, and a path to a source, satisfy `is_usable`.
  std::optional<FaultPlacement> draw_placement(const PlannedFault& fault, const TerminalPredicate& is_usable);

 private:
  using Reservations = std::set<std::pair<ZoneId, Duration>>;

  const PlannedFault* find_base_fault(const PlannedFault& fault) const;
  std::vector<FaultPlacement> list_placements(const PlannedFault& fault);
  /// Places `fault` at the best of `candidates`, and then the faults that are relative to it.
  void place_in_advance(PlannedFault& fault, std::vector<FaultPlacement> candidates);
  /// Returns 0 for an ideal placement, more for a worse one, and nothing for an impossible one.
  std::optional<int> compute_penalty(const PlannedFault& fault, const FaultPlacement& placement) const;
  static bool collides_with_other_fault(const PlannedFault& fault, ZoneId zone, const Reservations& faulted_elements);
  /// `tentative` holds the elements that the related faults would take, and on success gains those of the dependents.
  bool can_place_dependents(const PlannedFault& fault, const FaultPlacement& placement, Reservations& tentative) const;
  std::optional<std::vector<ZoneId>> find_reservable_supply(const PlannedFault& fault,
                                                            const FaultPlacement& placement) const;
  TerminalId draw_breaker(VertexIndex element, const TerminalPredicate& is_usable);

  ElementIndex& elements_;
  Random& random_;
  std::vector<PlannedFault> faults_;
  std::map<std::string, std::vector<const PlannedFault*>, std::less<>> occurrences_;
  std::multimap<const PlannedFault*, PlannedFault*> dependents_;
  /// The names of the faults whose terminal an `open_end` event opens.
  std::set<std::string> opened_names_;
  Reservations faulted_elements_;
  Reservations supply_elements_;
};

}  // namespace wabp

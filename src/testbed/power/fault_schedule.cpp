#include "testbed/power/fault_schedule.hpp"

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>

namespace wabp {
namespace {

/// From inception until an element has settled again, if local relays clear the fault and if wabp does.
constexpr Duration kLongestOutage = 1s;
constexpr Duration kShortestOutage = 400ms;
/// How long after its inception `terminal:NAME` still denotes an occurrence of a repeated fault.
constexpr Duration kOccurrenceLength = 50ms;

bool has_reservation(const std::set<std::pair<ZoneId, Duration>>& reservations, ZoneId zone, Duration from,
                     Duration until) {
  const auto next = reservations.lower_bound({zone, from});
  return next != reservations.end() && *next < std::pair(zone, until);
}

bool accept_any_terminal(TerminalId /*terminal*/) { return true; }

}  // namespace

FaultSchedule::FaultSchedule(const std::vector<GridEvent>& events, ElementIndex& elements, Random& random)
    : elements_(elements), random_(random), faults_(make_planned_faults(events, random)) {
  for (const GridEvent& event : events) {
    const auto* open_end = std::get_if<OpenEndAction>(&event.action);
    if (open_end != nullptr && open_end->target.starts_with(kFaultTerminalPrefix)) {
      opened_names_.insert(open_end->target.substr(kFaultTerminalPrefix.size()));
    }
  }
  for (const PlannedFault& fault : faults_) {
    if (!fault.action.name.empty()) {
      occurrences_[fault.action.name].push_back(&fault);
    }
  }
  for (PlannedFault& fault : faults_) {
    if (const PlannedFault* base = find_base_fault(fault)) {
      dependents_.emplace(base, &fault);
    }
  }
  for (PlannedFault& fault : faults_) {
    if (fault.is_placed_in_advance() && fault.action.relative_to.empty()) {
      place_in_advance(fault, list_placements(fault));
    }
  }
}

const PlannedFault* FaultSchedule::find_base_fault(const PlannedFault& fault) const {
  const auto entry = occurrences_.find(fault.action.relative_to);
  if (entry == occurrences_.end()) {
    return nullptr;
  }
  return *std::ranges::min_element(entry->second, {},
                                   [&](const PlannedFault* base) { return std::chrono::abs(base->at - fault.at); });
}

std::optional<TerminalId> FaultSchedule::find_fault_terminal(std::string_view fault_name, Duration at) const {
  const auto entry = occurrences_.find(fault_name);
  if (entry == occurrences_.end()) {
    return std::nullopt;
  }
  const auto next = std::ranges::upper_bound(entry->second, at - kOccurrenceLength, {}, &PlannedFault::at);
  const PlannedFault& fault = next != entry->second.end() ? **next : *entry->second.back();
  return fault.placement ? std::optional(fault.placement->terminal) : std::nullopt;
}

std::vector<FaultPlacement> FaultSchedule::list_placements(const PlannedFault& fault) {
  if (fault.action.has_named_plant()) {
    return elements_.find_named_placements(fault.action);
  }
  std::vector<FaultPlacement> placements;
  for (const VertexIndex element : elements_.get_elements(fault.area, fault.action.element)) {
    for (const TerminalId breaker : elements_.find_breakers(element)) {
      placements.push_back(elements_.make_placement(element, breaker));
    }
  }
  return placements;
}

void FaultSchedule::place_in_advance(PlannedFault& fault, std::vector<FaultPlacement> candidates) {
  if (fault.action.element_name.empty()) {
    std::shuffle(candidates.begin(), candidates.end(), random_.get_engine());
  }
  int best_penalty = std::numeric_limits<int>::max();
  for (auto candidate = candidates.begin(); candidate != candidates.end() && best_penalty > 0; ++candidate) {
    const int penalty = compute_penalty(fault, *candidate).value_or(best_penalty);
    if (penalty < best_penalty) {
      best_penalty = penalty;
      fault.placement = *candidate;
    }
  }
  if (!fault.placement) {
    return;
  }
  for (const ZoneId zone : find_reservable_supply(fault, *fault.placement).value_or(std::vector<ZoneId>{})) {
    supply_elements_.emplace(zone, fault.at);
  }
  faulted_elements_.emplace(fault.placement->zone, fault.at);
  for (const auto& [base, dependent] : boost::make_iterator_range(dependents_.equal_range(&fault))) {
    place_in_advance(*dependent, elements_.find_related_placements(*fault.placement, dependent->action));
  }
}

bool FaultSchedule::collides_with_other_fault(const PlannedFault& fault, ZoneId zone,
                                              const Reservations& faulted_elements) {
  return !fault.repeats_element() &&
         has_reservation(faulted_elements, zone, fault.at - kShortestOutage + 1ms, fault.at + kShortestOutage);
}

std::optional<int> FaultSchedule::compute_penalty(const PlannedFault& fault, const FaultPlacement& placement) const {
  const auto is_reserved = [&](const Reservations& reservations) {
    return has_reservation(reservations, placement.zone, fault.at - kLongestOutage + 1ms, fault.at + kLongestOutage);
  };
  if (collides_with_other_fault(fault, placement.zone, faulted_elements_)) {
    return std::nullopt;
  }
  Reservations tentative{{placement.zone, fault.at}};
  // In descending order of severity.
  const std::array has_defect{!can_place_dependents(fault, placement, tentative),
                              !find_reservable_supply(fault, placement), is_reserved(faulted_elements_),
                              is_reserved(supply_elements_),
                              !elements_.has_network_infeed(placement, accept_any_terminal)};
  int penalty = 0;
  for (const bool is_present : has_defect) {
    penalty = 2 * penalty + static_cast<int>(is_present);
  }
  return penalty;
}

bool FaultSchedule::can_place_dependents(const PlannedFault& fault, const FaultPlacement& placement,
                                         Reservations& tentative) const {
  const auto [first, last] = dependents_.equal_range(&fault);
  return std::all_of(first, last, [&](const auto& entry) {
    const PlannedFault& dependent = *entry.second;
    const auto is_supplied_without = [&](const FaultPlacement& supplied, ZoneId excluded) {
      return supplied.zone == excluded || elements_.find_supply_path(supplied.element, [&](TerminalId breaker) {
        return !elements_.has_breaker(excluded, breaker);
      });
    };
    return std::ranges::any_of(
        elements_.find_related_placements(placement, dependent.action), [&](const FaultPlacement& related) {
          Reservations extended = tentative;
          extended.emplace(related.zone, dependent.at);
          const bool is_placed = !collides_with_other_fault(dependent, related.zone, faulted_elements_) &&
                                 !collides_with_other_fault(dependent, related.zone, tentative) &&
                                 is_supplied_without(related, placement.zone) &&
                                 (dependent.at >= fault.at || is_supplied_without(placement, related.zone)) &&
                                 can_place_dependents(dependent, related, extended);
          if (is_placed) {
            tentative = std::move(extended);
          }
          return is_placed;
        });
  });
}

std::optional<std::vector<ZoneId>> FaultSchedule::find_reservable_supply(const PlannedFault& fault,
                                                                         const FaultPlacement& placement) const {
  const bool is_terminal_opened = opened_names_.contains(fault.action.name);
  return elements_.find_supply_path(placement.element, [&](TerminalId terminal) {
    const auto is_faulted = [&](ZoneId zone) {
      return zone != placement.zone && has_reservation(faulted_elements_, zone, fault.at - kLongestOutage, fault.at);
    };
    return !(is_terminal_opened && terminal == placement.terminal) &&
           std::ranges::none_of(elements_.get_breaker_zones(terminal), is_faulted);
  });
}

std::optional<FaultPlacement> FaultSchedule::draw_placement(const PlannedFault& fault,
                                                            const TerminalPredicate& is_usable) {
  // Sorting by these keys samples without replacement in proportion to rank^-zipf_exponent (the Gumbel-max method).
  std::vector<std::pair<double, VertexIndex>> candidates;
  for (const VertexIndex element : elements_.get_elements(fault.area, fault.action.element)) {
    const auto rank = static_cast<double>(candidates.size() + 1);
    const double gumbel = std::extreme_value_distribution<double>()(random_.get_engine());
    candidates.emplace_back(fault.zipf_exponent * std::log(rank) - gumbel, element);
  }
  std::ranges::sort(candidates);
  for (const auto& [key, element] : candidates) {
    const ZoneId zone = elements_.get_element_zone(element);
    if (std::ranges::all_of(elements_.find_breakers(element), is_usable) &&
        !has_reservation(faulted_elements_, zone, fault.at, fault.at + kLongestOutage) &&
        !has_reservation(supply_elements_, zone, fault.at, fault.at + kLongestOutage) &&
        elements_.find_supply_path(element, is_usable)) {
      return elements_.make_placement(element, draw_breaker(element, is_usable));
    }
  }
  return std::nullopt;
}

TerminalId FaultSchedule::draw_breaker(VertexIndex element, const TerminalPredicate& is_usable) {
  std::vector<TerminalId> breakers = elements_.find_breakers(element);
  std::shuffle(breakers.begin(), breakers.end(), random_.get_engine());
  const auto feeding = std::ranges::find_if(breakers, [&](TerminalId breaker) {
    return elements_.has_network_infeed(elements_.make_placement(element, breaker), is_usable);
  });
  return feeding != breakers.end() ? *feeding : breakers.front();
}

}  // namespace wabp

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/random.hpp"
#include "planner/plan.hpp"
#include "testbed/power/grid_events.hpp"

namespace wabp {

using TerminalPredicate = std::function<bool(TerminalId)>;

/// A faulted element, and the terminal of it that `terminal:NAME` denotes.
struct FaultPlacement {
  ZoneId zone{};
  TerminalId terminal{};
};

std::optional<TerminalId> find_breaker(const Plan& plan, std::string_view name);

/// Returns the zones of the lines, transformers and buses that have `name`.
std::vector<ZoneId> find_named_elements(const Plan& plan, std::string_view name);

/// Answers the topological queries of fault placement. An element is identified by its zone.
class ElementIndex {
 public:
  /// `plan` must outlive the index.
  ElementIndex(const Plan& plan, std::uint64_t seed);

  const ZoneConfig& get_zone(ZoneId zone) const { return plan_.zones[to_underlying(zone)]; }
  /// Returns the terminal's bus section and, unless it is a feeder, its branch.
  StaticVector<ZoneId, 2> get_terminal_zones(TerminalId terminal) const;
  bool has_terminal(ZoneId zone, TerminalId terminal) const;

  /// Returns the elements of a kind that `area` owns or, if it owns none, that end in it. Their order is random but
  /// fixed, and is the rank of a storm's Zipf distribution.
  const std::vector<ZoneId>& get_elements(AreaId area, FaultElement kind);
  /// Returns the placements on the element that `action` names or, without one, at its stuck breaker.
  std::vector<FaultPlacement> find_named_placements(const FaultAction& action) const;
  /// Returns the placements that have the element kind and the relation of `action` to `base`.
  std::vector<FaultPlacement> find_related_placements(const FaultPlacement& base, const FaultAction& action) const;

  /// Returns whether a source feeds the placement's element through its terminal, and that is not a feeder.
  bool has_network_infeed(const FaultPlacement& placement, const TerminalPredicate& is_usable) const;
  /// Returns the other elements on a path from `zone` to a source whose terminals all satisfy `is_usable`.
  std::optional<std::vector<ZoneId>> find_supply_path(ZoneId zone, const TerminalPredicate& is_usable) const;

 private:
  /// Returns the elements between a source and the placement's terminal, outside its element, on the shortest path
  /// whose other terminals all satisfy `is_usable`.
  std::optional<std::vector<ZoneId>> find_infeed_path(const FaultPlacement& placement,
                                                      const TerminalPredicate& is_usable) const;
  bool is_of_kind(const ZoneConfig& zone, FaultElement kind) const;
  /// Returns the zone on the other side of the placement's terminal; a feeder has none.
  std::optional<ZoneId> find_opposite_zone(const FaultPlacement& placement) const;

  const Plan& plan_;
  std::uint64_t seed_;
  std::vector<bool> has_source_;
  std::map<std::pair<AreaId, FaultElement>, std::vector<ZoneId>> elements_;
};

}  // namespace wabp

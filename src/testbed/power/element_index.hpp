#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/core/random.hpp"
#include "testbed/power/circuit.hpp"
#include "testbed/power/grid_events.hpp"

namespace wabp {

using TerminalPredicate = std::function<bool(TerminalId)>;

/// A faulted line, transformer or node, the zone that covers it, and the breaker that `terminal:NAME` denotes.
struct FaultPlacement {
  VertexIndex element = 0;
  ZoneId zone{};
  TerminalId terminal{};
};

/// Returns the lines, transformers and buses that have `name`.
std::vector<VertexIndex> find_named_elements(const GridModel& grid, std::string_view name);

/// Answers the topological queries of fault placement, for the present positions of the disconnectors.
class ElementIndex {
 public:
  /// `plan` and `circuit` must outlive the index.
  ElementIndex(const Plan& plan, const Circuit& circuit, std::uint64_t seed);

  const ZoneConfig& get_zone(ZoneId zone) const { return plan_.zones[to_underlying(zone)]; }
  FaultPlacement make_placement(VertexIndex element, TerminalId breaker) const {
    return {element, vertex_zones_[element], breaker};
  }
  ZoneId get_element_zone(VertexIndex element) const { return vertex_zones_[element]; }
  /// Returns the breakers around `element` that are not open on purpose.
  std::vector<TerminalId> find_breakers(VertexIndex element) const;
  /// Returns the zones on the two sides of `breaker`, or the one of a feeder's.
  StaticVector<ZoneId, 2> get_breaker_zones(TerminalId breaker) const;
  bool has_breaker(ZoneId zone, TerminalId breaker) const;

  /// Returns the elements of a kind that `area` owns or, if it owns none, that end in it. Their order is random but
  /// fixed, and is the rank of a storm's Zipf distribution.
  const std::vector<VertexIndex>& get_elements(AreaId area, FaultElement kind);
  /// Returns the placements on the element that `action` names or, without one, at its stuck breaker.
  std::vector<FaultPlacement> find_named_placements(const FaultAction& action) const;
  /// Returns the placements that have the element kind and the relation of `action` to `base`.
  std::vector<FaultPlacement> find_related_placements(const FaultPlacement& base, const FaultAction& action) const;

  /// Returns whether a source feeds the placement's element through its breaker, and that is not a feeder's.
  bool has_network_infeed(const FaultPlacement& placement, const TerminalPredicate& is_usable) const;
  /// Returns the zones on a path from `element` to a source whose breakers all satisfy `is_usable`.
  std::optional<std::vector<ZoneId>> find_supply_path(VertexIndex element, const TerminalPredicate& is_usable) const;

 private:
  /// Returns the zones between a source and `breaker`, outside `region`, on the shortest path whose other breakers all
  /// satisfy `is_usable`.
  std::optional<std::vector<ZoneId>> find_infeed_path(const Region& region, TerminalId breaker,
                                                      const TerminalPredicate& is_usable) const;
  bool is_of_kind(VertexIndex element, FaultElement kind) const;
  /// Returns the line, transformer or busbar that `zone` is named after.
  VertexIndex get_zone_element(ZoneId zone) const;
  /// Returns the breakers of `substation` in ascending order.
  std::vector<TerminalId> list_breakers(NodeId substation) const;
  std::vector<FaultPlacement> find_adjacent_buses(const FaultPlacement& base) const;

  const Plan& plan_;
  const Circuit& circuit_;
  std::uint64_t seed_;
  /// For each bus and branch. The further vertices are feeders.
  std::vector<ZoneId> vertex_zones_;
  std::vector<bool> has_source_;
  std::map<std::pair<AreaId, FaultElement>, std::vector<VertexIndex>> elements_;
};

}  // namespace wabp

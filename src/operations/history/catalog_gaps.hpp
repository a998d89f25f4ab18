#pragma once

#include "operations/history/area_coverage.hpp"
#include "operations/history/catalog_history.hpp"
#include "operations/history/zone_ownership_history.hpp"

namespace wabp {

/// A running master has logged its coverage of any earlier time.
inline constexpr auto kMaxCoverageDelay = 3s;

struct AreaGap {
  /// Has the area and its node names, but may lack the zones.
  const AreaCatalog* catalog = nullptr;
  CoverageGap gap;
};

using ZonePredicate = std::function<bool(const ZoneConfig&)>;

/// Returns the substations whose coverage the selected ones of `zones` need.
std::set<NodeId> list_zone_substations(const std::vector<const ZoneConfig*>& zones, const ZonePredicate& is_selected);

/// Finds the gaps that follow from changes of the catalogs of the queried areas.
class CatalogGapFinder {
 public:
  /// See MergedHistory::require_zone_records(). Unless `finds_moved_zones`, only ZoneConfig::former_areas reveals a
  /// move.
  CatalogGapFinder(std::map<AreaId, const CatalogHistory*> catalogs, ZonePredicate is_selected,
                   bool requires_zone_records, bool finds_moved_zones)
      : catalogs_(std::move(catalogs)),
        is_selected_(std::move(is_selected)),
        requires_zone_records_(requires_zone_records),
        finds_moved_zones_(finds_moved_zones && catalogs_.size() > 1) {}

  /// A catalog may have come into use at any time since the last one of which a master's log has survived. Returns the
  /// gaps of the substations that it adds.
  std::vector<AreaGap> find_gaps_before_changes(AreaId area, const AreaCoverage& coverage, TickInterval range) const;
  /// Returns the times in which no source had a zone that another area may have owned.
  std::vector<AreaGap> find_unrecorded_zones(AreaId area, TickInterval range);
  /// Returns the times in which no source had one of `zones`, or a successor, after `area` had released it.
  std::vector<AreaGap> find_departed_zones(AreaId area, TickInterval range, const std::set<ZoneId>& zones,
                                           const ZoneOwnershipHistory& ownership) const;

 private:
  /// A time in which no area changed its catalog.
  struct CommonPeriod {
    TickInterval ticks;
    std::vector<const CatalogOutline*> outlines;

    bool has_zone(ZoneId zone) const;
    bool has_successor(ZoneId zone) const;
  };

  std::vector<CommonPeriod> list_common_periods(TickInterval range) const;
  /// Returns whether several areas have or had `zone`, and a master first ran with it no later than `tick`.
  bool has_moved(ZoneId zone, Tick tick);
  /// Returns whether an area that is no source has owned `zone` or one of its predecessors.
  bool has_unread_former_area(const ZoneConfig& zone) const;

  std::map<AreaId, const CatalogHistory*> catalogs_;
  ZonePredicate is_selected_;
  bool requires_zone_records_;
  bool finds_moved_zones_;
  /// Each zone that several areas have or had, with the time from which a master first ran with it. Set on first use.
  std::optional<std::map<ZoneId, Tick>> moved_zones_;
};

}  // namespace wabp

#include "operations/history/catalog_gaps.hpp"

#include <unordered_map>

namespace wabp {
namespace {

std::map<ZoneId, Tick> find_moved_zones(const std::map<AreaId, const CatalogHistory*>& catalogs) {
  std::map<ZoneId, Tick> moved_zones;
  std::unordered_map<ZoneId, std::pair<AreaId, Tick>> first_records;
  for (const auto& [id, history] : catalogs) {
    std::vector<CatalogPeriod> periods = history->list_periods({PageQuery{}.first, PageQuery{}.last});
    periods.push_back({{Tick::max(), Tick::max()}, &history->get_configured()});
    for (const auto& [ticks, outline] : periods) {
      for (const ZoneConfig* zone : outline->get_zones()) {
        auto& [first_area, first_tick] = first_records.try_emplace(zone->id, id, ticks.from).first->second;
        first_tick = std::min(first_tick, ticks.from);
        if (first_area != id) {
          moved_zones[zone->id] = first_tick;
        }
      }
    }
  }
  return moved_zones;
}

}  // namespace

std::set<NodeId> list_zone_substations(const std::vector<const ZoneConfig*>& zones, const ZonePredicate& is_selected) {
  std::set<NodeId> substations;
  for (const ZoneConfig* zone : zones) {
    if (is_selected(*zone)) {
      std::ranges::transform(zone->terminals, std::inserter(substations, substations.end()), &ZoneTerminal::substation);
      if (zone->dead_station) {
        std::ranges::transform(zone->breakers, std::inserter(substations, substations.end()),
                               &ZoneTerminal::substation);
      }
    }
  }
  return substations;
}

std::vector<AreaGap> CatalogGapFinder::find_gaps_before_changes(AreaId area, const AreaCoverage& coverage,
                                                                TickInterval range) const {
  const CatalogHistory& history = *catalogs_.at(area);
  std::vector<AreaGap> gaps;
  for (const auto& [ticks, outline] : history.list_periods(range)) {
    const std::optional<Tick> change =
        ticks.until < range.until ? ticks.until : history.find_next_change(range.until - 1ms);
    const std::vector<CoverageGap> outages = coverage.find_master_outages({ticks.from, change.value_or(ticks.from)});
    // A master logs its catalog's use a moment after its service begins.
    if (!change || outages.empty() || outages.front().ticks.until + kMaxCoverageDelay < *change ||
        outages.front().ticks.from >= range.until) {
      continue;
    }
    const CatalogOutline& next_outline = history.find_used_catalog(*change + 1ms - 1ns);
    std::set<NodeId> added_substations = list_zone_substations(next_outline.get_zones(), is_selected_);
    for (const NodeId substation : list_zone_substations(outline->get_zones(), is_selected_)) {
      added_substations.erase(substation);
    }
    for (CoverageGap& gap : coverage.find_gaps(added_substations, {outages.front().ticks.from, ticks.until})) {
      gaps.push_back({&next_outline.get_header(), std::move(gap)});
    }
  }
  return gaps;
}

bool CatalogGapFinder::has_moved(ZoneId zone, Tick tick) {
  if (!moved_zones_) {
    moved_zones_ = finds_moved_zones_ ? find_moved_zones(catalogs_) : std::map<ZoneId, Tick>{};
  }
  const auto moved = moved_zones_->find(zone);
  return moved != moved_zones_->end() && moved->second <= tick;
}

bool CatalogGapFinder::has_unread_former_area(const ZoneConfig& zone) const {
  const auto is_read = [this](const FormerArea& former) { return catalogs_.contains(former.area); };
  // A zone that got a new id with its move names only its own area.
  const auto is_cataloged = [this](const ZonePredecessor& predecessor) {
    return std::ranges::any_of(catalogs_, [&](const auto& area) {
      return std::ranges::any_of(area.second->list_catalogs(), [&](const CatalogOutline* outline) {
        return outline->find_zone(predecessor.zone) != nullptr;
      });
    });
  };
  return zone.former_areas && !(std::ranges::all_of(*zone.former_areas, is_read) &&
                                std::ranges::all_of(zone.get_predecessors(), is_cataloged));
}

bool CatalogGapFinder::CommonPeriod::has_zone(ZoneId zone) const {
  return std::ranges::any_of(outlines,
                             [&](const CatalogOutline* outline) { return outline->find_zone(zone) != nullptr; });
}

bool CatalogGapFinder::CommonPeriod::has_successor(ZoneId zone) const {
  return std::ranges::any_of(outlines, [&](const CatalogOutline* outline) {
    return std::ranges::any_of(outline->get_zones(), [&](const ZoneConfig* other) {
      return std::ranges::count(other->get_predecessors(), zone, &ZonePredecessor::zone) > 0;
    });
  });
}

std::vector<CatalogGapFinder::CommonPeriod> CatalogGapFinder::list_common_periods(TickInterval range) const {
  std::set<Tick> ends;
  for (const auto& [id, history] : catalogs_) {
    for (const CatalogPeriod& period : history->list_periods(range)) {
      ends.insert(period.ticks.until);
    }
  }
  ends.erase(range.from);
  std::vector<CommonPeriod> periods;
  for (const Tick end : ends) {
    CommonPeriod period{{periods.empty() ? range.from : periods.back().ticks.until, end}};
    for (const auto& [id, history] : catalogs_) {
      period.outlines.push_back(history->list_periods(period.ticks).back().outline);
    }
    periods.push_back(std::move(period));
  }
  return periods;
}

std::vector<AreaGap> CatalogGapFinder::find_unrecorded_zones(AreaId area, TickInterval range) {
  const CatalogHistory& history = *catalogs_.at(area);
  std::vector<AreaGap> gaps;
  for (const CommonPeriod& period : list_common_periods(range)) {
    std::set<ZoneId> listed_zones;
    const auto add_gap = [&](const CatalogOutline& outline, bool is_configured) {
      const auto is_unrecorded = [&](const ZoneConfig& zone) {
        return is_selected_(zone) && !period.has_zone(zone.id) &&
               ((is_configured && (requires_zone_records_ || has_moved(zone.id, period.ticks.from))) ||
                has_unread_former_area(zone)) &&
               listed_zones.insert(zone.id).second;
      };
      std::set<NodeId> substations =
          list_zone_substations(is_configured ? outline.get_zones() : outline.get_moved_zones(), is_unrecorded);
      if (!substations.empty()) {
        gaps.push_back({&outline.get_header(), {period.ticks, std::move(substations)}});
      }
    };
    add_gap(history.get_configured(), true);
    // The zones of later catalogs may have been removed since.
    for (const CatalogPeriod& later : history.list_periods({period.ticks.until, PageQuery{}.last})) {
      add_gap(*later.outline, false);
    }
  }
  return gaps;
}

std::vector<AreaGap> CatalogGapFinder::find_departed_zones(AreaId area, TickInterval range,
                                                           const std::set<ZoneId>& zones,
                                                           const ZoneOwnershipHistory& ownership) const {
  const auto area_index = std::distance(catalogs_.begin(), catalogs_.find(area));
  const std::vector<CommonPeriod> periods = list_common_periods({Tick{}, range.until});
  std::vector<AreaGap> gaps;
  for (const ZoneId id : zones) {
    // Set while `area` is the last that had the zone.
    const CatalogOutline* last_outline = nullptr;
    for (const CommonPeriod& period : periods) {
      const TickInterval ticks{std::max(period.ticks.from, range.from), period.ticks.until};
      if (period.has_zone(id)) {
        last_outline = period.outlines[area_index]->find_zone(id) != nullptr ? period.outlines[area_index] : nullptr;
      } else if (last_outline != nullptr && period.has_successor(id)) {
        last_outline = nullptr;
      } else if (last_outline != nullptr && !ticks.is_empty() &&
                 !ownership.is_owned(*last_outline->find_zone(id), ticks)) {
        gaps.push_back(
            {&last_outline->get_header(), {ticks, list_zone_substations({last_outline->find_zone(id)}, is_selected_)}});
      }
    }
  }
  return gaps;
}

}  // namespace wabp

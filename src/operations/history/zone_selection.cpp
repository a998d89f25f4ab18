#include "operations/history/zone_selection.hpp"

#include <algorithm>
#include <unordered_set>

#include "operations/history/name_or_id.hpp"

namespace wabp {
namespace {

/// Adds to `zones` those that they have replaced. A zone lists the predecessors of its predecessors too.
void add_replaced_zones(const std::vector<const CatalogOutline*>& outlines, std::set<ZoneId>& zones) {
  for (const ZoneId id : std::set(zones)) {
    for (const CatalogOutline* outline : outlines) {
      const ZoneConfig* zone = outline->find_zone(id);
      for (const ZonePredecessor& predecessor :
           zone != nullptr ? zone->get_predecessors() : std::span<const ZonePredecessor>()) {
        // A predecessor that remains beside its successor has other plant from then on.
        if (outline->find_zone(predecessor.zone) == nullptr) {
          zones.insert(predecessor.zone);
        }
      }
    }
  }
}

}  // namespace

std::set<ZoneId> select_zone_sources(const std::string& text, std::vector<HistorySource>& sources) {
  std::map<AreaId, std::unordered_set<const ZoneConfig*>> area_zones;
  std::vector<const ZoneConfig*> all_zones;
  std::deque<CatalogHistory> histories;
  std::vector<const CatalogOutline*> all_outlines;
  // If an area is selected, MergedHistory reports that its log is unreadable.
  const auto ignored_errors = std::make_shared<std::vector<std::string>>();
  for (const HistorySource& source : sources) {
    CatalogHistory& history = histories.emplace_back(*source.catalog);
    std::vector<const CatalogOutline*> outlines{&history.get_configured()};
    try {
      history.read_catalogs(std::make_shared<LogReader>(source, ignored_errors));
      outlines = history.list_catalogs();
    } catch (const std::runtime_error& error) {
      ignored_errors->emplace_back(error.what());
    }
    all_outlines.insert(all_outlines.end(), outlines.begin(), outlines.end());
    auto& known_zones = area_zones[source.catalog->get_area().id];
    for (const CatalogOutline* outline : outlines) {
      std::ranges::copy_if(outline->get_zones(), std::back_inserter(all_zones),
                           [&](const ZoneConfig* zone) { return known_zones.insert(zone).second; });
    }
  }
  std::set<ZoneId> zones = match_zones(text, all_zones);
  add_replaced_zones(all_outlines, zones);
  std::erase_if(sources, [&](const HistorySource& source) {
    return std::ranges::none_of(area_zones[source.catalog->get_area().id],
                                [&](const ZoneConfig* zone) { return zones.contains(zone->id); });
  });
  return zones;
}

}  // namespace wabp

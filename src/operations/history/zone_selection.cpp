#include "operations/history/zone_selection.hpp"

#include <algorithm>

#include "operations/history/name_or_id.hpp"

namespace wabp {

std::set<ZoneId> select_zone_sources(const std::string& text, std::vector<HistorySource>& sources) {
  std::map<AreaId, std::set<const AreaCatalog*>> area_catalogs;
  for (const HistorySource& source : sources) {
    CatalogHistory history(*source.catalog);
    std::set<const AreaCatalog*>& catalogs = area_catalogs[source.catalog->get_area().id];
    catalogs.insert(source.catalog);
    try {
      history.read_catalogs(source.read_page);
      catalogs.merge(history.list_catalogs());
    } catch (const std::runtime_error&) {
      continue;  // If the area is selected, MergedHistory reports that the log is unreadable.
    }
  }
  std::set<const AreaCatalog*> all_catalogs;
  for (const auto& [area, catalogs] : area_catalogs) {
    all_catalogs.insert(catalogs.begin(), catalogs.end());
  }
  std::set<ZoneId> zones = match_zones(text, all_catalogs);
  std::erase_if(sources, [&](const HistorySource& source) {
    return std::ranges::none_of(area_catalogs[source.catalog->get_area().id], [&](const AreaCatalog* catalog) {
      return std::ranges::any_of(zones, [&](ZoneId zone) { return catalog->find_zone(zone) != nullptr; });
    });
  });
  return zones;
}

}  // namespace wabp

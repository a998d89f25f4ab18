#pragma once

#include "operations/history/merged_history.hpp"

namespace wabp {

/// Returns the result of match_zones() for the present and all logged catalogs, with the zones that those have
/// replaced. Removes from `sources` those of the areas that never owned one of these zones.
std::set<ZoneId> select_zone_sources(const std::string& text, std::vector<HistorySource>& sources);

}  // namespace wabp

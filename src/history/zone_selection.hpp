#pragma once

#include "history/merged_history.hpp"

namespace wabp {

/// Returns the zones whose id is `text`, or whose name is or ever was. Removes from `sources` those of the areas that
/// never owned one of them.
std::set<ZoneId> select_zone_sources(const std::string& text, std::vector<HistorySource>& sources);

}  // namespace wabp

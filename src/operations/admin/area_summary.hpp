#pragma once

#include "operations/history/decision_record.hpp"

namespace wabp {

inline constexpr const char* kAreasPath = "/api/v1/areas";

/// Combines the answers of one or both masters of an area. Each is the result of make_status_json(), or has only the
/// keys `name` and `error`.
OrderedJson summarize_area(const AreaCatalog& catalog, const std::vector<OrderedJson>& masters);

/// Returns whether a master's answer is in `summary`. Its state can still be `unknown`.
inline bool has_master_answer(const OrderedJson& summary) { return !summary.at("epoch").is_null(); }

/// Returns the document of kAreasPath and of `wabp status --json`.
OrderedJson make_areas_json(const std::vector<OrderedJson>& area_summaries);

}  // namespace wabp

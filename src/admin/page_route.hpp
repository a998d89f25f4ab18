#pragma once

#include "admin/http_message.hpp"

namespace wabp {

/// Returns the route of the live page. `grid_map` may be null.
HttpRoute make_page_route(const nlohmann::ordered_json& grid_map);

}  // namespace wabp

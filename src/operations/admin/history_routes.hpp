#pragma once

#include "operations/admin/http_message.hpp"
#include "operations/history/merged_history.hpp"

namespace wabp {

inline constexpr const char* kLogPath = "/api/v1/log";

/// Returns the routes that list and explain the merged decisions.
HttpRoutes make_history_routes(const HistorySourceProvider& get_sources);

/// Returns the route for kLogPath, which serves encoded pages of one log.
HttpRoute make_log_route(const HistorySource& source);

/// Returns the request target for the page that `query` selects.
std::string make_log_target(const PageQuery& query);

}  // namespace wabp

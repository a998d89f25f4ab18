#pragma once

#include "admin/http_message.hpp"
#include "admin/status_json.hpp"

// Metrics in the Prometheus text format; docs/monitoring.md lists them.

namespace wabp {

inline constexpr const char* kMetricsPath = "/metrics";

HttpResponse make_metrics_response(const AreaCatalog& catalog, const MasterStatus& status);
HttpResponse make_metrics_response(const SubstationConfig& config, const SubstationStatus& status);

}  // namespace wabp

#pragma once

#include "operations/admin/http_message.hpp"
#include "operations/admin/status_json.hpp"

// Metrics in the Prometheus text format; docs/monitoring.md lists them.

namespace wabp {

inline constexpr const char* kMetricsPath = "/metrics";

HttpResponse make_metrics_response(const AreaCatalog& catalog, const MasterStatus& status);
HttpResponse make_metrics_response(const SubstationConfig& config, const SubstationStatus& status);

}  // namespace wabp

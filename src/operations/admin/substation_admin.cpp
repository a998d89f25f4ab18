#include "operations/admin/admin_service.hpp"
#include "operations/admin/metrics.hpp"
#include "operations/admin/node_admin.hpp"
#include "operations/admin/status_json.hpp"

namespace wabp {

std::shared_ptr<Pollable> start_admin_service(const SubstationDaemonConfig& config,
                                              std::function<void(SubstationStatus&)> fill_status,
                                              bool waits_for_address) {
  const auto make_routes = [&config](StatusSampler<SubstationStatus>& sampler) {
    HttpRoutes routes;
    routes[kStatusPath] = {[&](const HttpRequest&) {
      return make_json_response(make_status_json(config.substation, sampler.get_current_status()));
    }};
    routes[kMetricsPath] = {
        [&](const HttpRequest&) { return make_metrics_response(config.substation, sampler.get_current_status()); }};
    return routes;
  };
  return std::make_shared<NodeAdmin<SubstationStatus>>(
      config.admin.value(), config.runtime.data_directory, std::move(fill_status), make_routes,
      [](const SubstationStatus&) {}, waits_for_address);
}

}  // namespace wabp

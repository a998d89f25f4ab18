#include "operations/admin/admin_service.hpp"
#include "operations/admin/area_summary.hpp"
#include "operations/admin/event_publisher.hpp"
#include "operations/admin/history_routes.hpp"
#include "operations/admin/metrics.hpp"
#include "operations/admin/node_admin.hpp"
#include "operations/admin/page_route.hpp"
#include "operations/admin/status_json.hpp"
#include "platform/catalog/catalog.hpp"

namespace wabp {
namespace {

/// A MasterProgress that the decision thread writes without a lock.
struct SharedProgress {
  std::atomic<bool> is_log_complete = false;
  std::atomic<Tick> time;
  std::atomic<Tick> covered_until;
  /// Written before `covered_until` and read after it, so that no entry is extended past its successor.
  std::atomic<Tick> extended_entry_end;
  std::atomic<bool> has_released_zone = false;
};

}  // namespace

std::vector<std::shared_ptr<Pollable>> start_admin_service(const MasterDaemonConfig& config, LogService& log_service,
                                                           std::function<void(MasterStatus&)> fill_status,
                                                           OrderGateway::SubmitFunction submit_order,
                                                           RejectionLimiter::CopyFunction copy_rejection,
                                                           EventFeed* event_feed) {
  const auto catalog = std::make_shared<const AreaCatalog>(config);
  // The history routes run on the thread that may block, which is not the sampler's reader.
  const auto progress = std::make_shared<SharedProgress>();
  const auto read_page = [data_directory = config.runtime.data_directory, progress](const PageQuery& query) {
    return read_log_page_at(data_directory, query, progress->time.load());
  };
  const HistorySource log{catalog.get(), read_page, [progress] {
                            return MasterProgress{progress->is_log_complete, progress->time, progress->covered_until,
                                                  progress->extended_entry_end, progress->has_released_zone};
                          }};
  const auto publisher = event_feed != nullptr
                             ? std::make_shared<EventPublisher>(config, log, *event_feed, read_monotonic_time())
                             : nullptr;
  const auto sample_status = [progress, publisher, fill_status = std::move(fill_status)](MasterStatus& status) {
    fill_status(status);
    status.refusal_count += publisher ? publisher->get_substation_refusal_count() : 0;
    progress->is_log_complete = is_stored_history_complete(status.log);
    progress->time = to_tick(status.time - status.clock_error);
    progress->extended_entry_end = status.extended_entry_end;
    progress->covered_until = status.covered_until;
    progress->has_released_zone = status.has_ownership_order();
  };
  const auto gateway =
      std::make_shared<OrderGateway>(config.master, log_service, std::move(submit_order), std::move(copy_rejection));
  const auto make_routes = [&](StatusSampler<MasterStatus>& sampler) {
    const auto get_status = [catalog, &sampler] { return make_status_json(*catalog, sampler.get_current_status()); };
    HttpRoutes routes = make_history_routes([log](std::optional<ZoneId>) { return std::vector{log}; });
    routes["/"] = make_page_route();
    routes[kLogPath] = make_log_route(log);
    routes[kStatusPath] = {[get_status](const HttpRequest&) { return make_json_response(get_status()); }};
    routes[kCatalogPath] = {[&config, bytes = ByteVector()](const HttpRequest&) mutable {
      if (bytes.empty()) {
        bytes = encode_catalog(make_catalog(config));
      }
      return HttpResponse{HttpStatus::ok, "application/octet-stream", {bytes.begin(), bytes.end()}};
    }};
    routes[kOrderStatePath] = {[&sampler](const HttpRequest&) {
      ByteVector bytes;
      append_encoded(bytes, make_order_state(sampler.get_current_status()));
      return HttpResponse{HttpStatus::ok, "application/octet-stream", {bytes.begin(), bytes.end()}};
    }};
    routes[kAreasPath] = {[catalog, get_status](const HttpRequest&) {
      return make_json_response(make_areas_json({summarize_area(*catalog, std::vector(1, get_status()))}));
    }};
    routes[kMetricsPath] = {[catalog, &sampler](const HttpRequest&) {
      return make_metrics_response(*catalog, sampler.get_current_status());
    }};
    routes[kOrdersPath] = {.handle_request = std::bind_front(&OrderGateway::handle_request, gateway),
                           .may_block = true,
                           .method = "POST",
                           .has_own_thread = true};
    return routes;
  };
  const auto on_sample = [publisher](const MasterStatus& status) {
    if (publisher) {
      publisher->publish_events(status, read_monotonic_time());
    }
  };
  return {gateway, std::make_shared<NodeAdmin<MasterStatus>>(config.admin, config.runtime.data_directory, sample_status,
                                                             make_routes, on_sample)};
}

}  // namespace wabp

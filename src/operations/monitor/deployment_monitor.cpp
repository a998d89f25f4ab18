#include "operations/monitor/deployment_monitor.hpp"

#include "operations/admin/area_summary.hpp"
#include "operations/admin/history_routes.hpp"
#include "operations/admin/page_route.hpp"
#include "operations/monitor/area_poller.hpp"
#include "operations/monitor/grid_map_json.hpp"
#include "operations/monitor/master_discovery.hpp"
#include "planning/planner/plan_file.hpp"

namespace wabp {

struct DeploymentMonitor::Deployment {
  Deployment(const std::filesystem::path& path, std::size_t file_hash) : masters(find_masters(path)) {
    OrderedJson map;
    if (std::filesystem::exists(path / "plan.json")) {
      map = make_grid_map_json(read_plan_file(path / "plan.json"));
      map["id"] = map_id = std::to_string(file_hash);
    }
    map_response = make_json_response(map);
    std::map<AreaId, std::vector<const MasterClient*>> area_masters;
    for (const MasterClient& master : masters) {
      area_masters[master.get_catalog().get_area().id].push_back(&master);
    }
    for (auto& [area, clients] : area_masters) {
      pollers.emplace_back(std::move(clients));
    }
    std::ranges::for_each(pollers, &AreaPoller::wait_for_first_poll);
  }

  MasterClients masters;
  /// Null without a plan.
  OrderedJson map_id;
  HttpResponse map_response;
  std::list<AreaPoller> pollers;
};

DeploymentMonitor::DeploymentMonitor(std::filesystem::path path)
    : path_(std::move(path)),
      file_hash_(hash_deployment_files(path_)),
      deployment_(std::make_shared<Deployment>(path_, file_hash_)) {}

HttpRoutes DeploymentMonitor::make_routes() const {
  HttpRoutes routes = make_history_routes(std::bind_front(&DeploymentMonitor::make_history_sources, this));
  routes["/"] = make_page_route();
  routes[kAreasPath] = {[this](const HttpRequest&) { return list_areas(); }};
  routes["/api/v1/map"] = {[this](const HttpRequest&) { return get_deployment()->map_response; }};
  return routes;
}

void DeploymentMonitor::reload_if_changed() {
  std::erase_if(retired_deployments_, [](const auto& deployment) { return deployment.use_count() == 1; });
  try {
    if (const std::size_t hash = hash_deployment_files(path_); std::exchange(file_hash_, hash) != hash) {
      auto deployment = std::make_shared<const Deployment>(path_, hash);
      const std::scoped_lock lock(mutex_);
      retired_deployments_.push_back(std::exchange(deployment_, std::move(deployment)));
      reload_error_.reset();
    }
  } catch (const std::exception& error) {
    const std::scoped_lock lock(mutex_);
    reload_error_ = error.what();
  }
}

std::shared_ptr<const DeploymentMonitor::Deployment> DeploymentMonitor::get_deployment() const {
  const std::scoped_lock lock(mutex_);
  return deployment_;
}

HttpResponse DeploymentMonitor::list_areas() const {
  const auto deployment = get_deployment();
  std::vector<OrderedJson> summaries;
  std::ranges::transform(deployment->pollers, std::back_inserter(summaries), &AreaPoller::get_summary);
  OrderedJson document = make_areas_json(summaries);
  document["map_id"] = deployment->map_id;
  {
    const std::scoped_lock lock(mutex_);
    document["reload_error"] = reload_error_ ? OrderedJson(*reload_error_) : OrderedJson();
  }
  return make_json_response(document);
}

std::vector<HistorySource> DeploymentMonitor::make_history_sources(std::optional<ZoneId> zone) const {
  const auto deployment = get_deployment();
  std::vector<HistorySource> sources;
  for (const AreaPoller& poller : deployment->pollers) {
    for (HistorySource& source : poller.make_history_sources()) {
      // The copy of `deployment` keeps the source's catalog and client alive through a reload.
      source.read_page = [deployment, read_page = std::move(source.read_page)](const PageQuery& query) {
        return read_page(query);
      };
      sources.push_back(std::move(source));
    }
  }
  return select_zone_sources(std::move(sources), zone);
}

}  // namespace wabp

#include <csignal>

#include "admin/area_summary.hpp"
#include "admin/history_routes.hpp"
#include "admin/http_server.hpp"
#include "admin/page_route.hpp"
#include "apps/cli/monitoring/common_options.hpp"
#include "monitor/grid_map_json.hpp"
#include "planner/plan_file.hpp"

namespace wabp {
namespace {

struct MonitorOptions {
  std::string path;
  AdminConfig server;
};

ExitStatus serve_page(const MonitorOptions& options) {
  const MasterClients masters = find_masters(options.path);
  const auto plan_file = std::filesystem::path(options.path) / "plan.json";
  HttpRoutes routes = make_history_routes(get_history_sources(masters));
  routes["/"] = make_page_route(std::filesystem::exists(plan_file) ? make_grid_map_json(read_plan_file(plan_file))
                                                                   : OrderedJson());
  routes[kAreasPath] = {[&](const HttpRequest&) { return make_json_response(fetch_areas(masters)); },
                        /*may_block=*/true};

  sigset_t stop_signals;
  ::sigemptyset(&stop_signals);
  ::sigaddset(&stop_signals, SIGINT);
  ::sigaddset(&stop_signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  const HttpServer server(options.server, std::move(routes));
  fmt::print("Serving http://{}/ until Ctrl-C\n", to_string(server.get_local_address()));
  std::fflush(stdout);
  int signal_number = 0;
  ::sigwait(&stop_signals, &signal_number);
  return ExitStatus::success;
}

CommandHandler configure_monitor(CLI::App& parser) {
  const auto options = std::make_shared<MonitorOptions>();
  add_deployment_option(parser, options->path);
  parser.add_option("--listen", options->server.listen_address, "HOST:PORT; port 0 selects a free port")
      ->capture_default_str();
  parser.add_option("--token-file", options->server.token_file,
                    "Access token; required unless HOST is a loopback address");
  return [options] { return serve_page(*options); };
}

const CommandRegistration kMonitorCommand("monitor", "Serve a live, read-only web page of all areas",
                                          configure_monitor);

}  // namespace
}  // namespace wabp

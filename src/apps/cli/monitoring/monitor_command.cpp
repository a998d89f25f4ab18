#include <csignal>

#include "apps/cli/monitoring/common_options.hpp"
#include "operations/admin/http_server.hpp"
#include "operations/monitor/deployment_monitor.hpp"

namespace wabp {
namespace {

constexpr timespec kReloadInterval{.tv_sec = 1};

struct MonitorOptions {
  std::string path;
  AdminConfig server;
};

ExitStatus serve_page(const MonitorOptions& options) {
  sigset_t stop_signals;
  ::sigemptyset(&stop_signals);
  ::sigaddset(&stop_signals, SIGINT);
  ::sigaddset(&stop_signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  DeploymentMonitor monitor(options.path);
  const HttpServer server(options.server, monitor.make_routes());
  fmt::print("Serving http://{}/ until Ctrl-C\n", to_string(server.get_local_address()));
  std::fflush(stdout);
  while (::sigtimedwait(&stop_signals, nullptr, &kReloadInterval) < 0) {
    monitor.reload_if_changed();
  }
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

#include "platform/runtime/daemon.hpp"

#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>
#include <csignal>

#include "common/core/errors.hpp"
#include "common/core/invariant.hpp"
#include "platform/runtime/background_sink.hpp"
#include "platform/runtime/detached_process.hpp"
#include "platform/runtime/event_loop.hpp"
#include "platform/runtime/scheduling.hpp"

namespace wabp {
namespace {

constexpr int kBadInputStatus = 2;
constexpr int kMinBusyPollingCores = 4;
/// How long the exit waits for the text log.
constexpr Duration kTextLogTimeout = 1s;

std::atomic<bool> has_received_stop_signal{false};

void install_signal_handlers() {
  for (const int signal_number : {SIGTERM, SIGINT}) {
    std::signal(signal_number, [](int) { has_received_stop_signal = true; });
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

void configure_decision_thread(const RuntimeConfig& config) {
  minimize_timer_slack();
  if (config.cpu_index && !pin_to_core(*config.cpu_index)) {
    spdlog::warn("cannot apply cpu_index = {}: {}", *config.cpu_index, std::strerror(errno));
  }
  if (config.realtime_priority > 0 && !set_realtime_priority(config.realtime_priority)) {
    spdlog::warn("cannot apply realtime_priority = {}: {}", config.realtime_priority, std::strerror(errno));
  }
}

int parse_and_serve(const DaemonProgram& program, int argc, char** argv, std::shared_ptr<BackgroundSink>& text_log) {
  CLI::App parser(program.description, program.name);
  parser.set_version_flag("--version", program.version);
  DaemonOptions options{.command_line = {argv, static_cast<std::size_t>(argc)}};
  parser.add_option("config,--config", options.config_file, "Configuration file")->required();
  if (program.supports_replacement) {
    parser.add_flag("--replace", options.is_replacement,
                    "Take over from this node's running process without a pause in protection");
    parser.add_flag("--detach", options.is_detached,
                    "Return once the new process runs, and leave it in the background");
  }
  try {
    parser.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? EXIT_SUCCESS : kBadInputStatus;
  }
  if (options.is_detached) {
    detach_process();
  }
  install_signal_handlers();
  text_log = BackgroundSink::start_sink(STDERR_FILENO);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(program.name, text_log));
  // An exit would end protection, and the other nodes verify what this one sends.
  continue_after_invariant_violations([](const std::string& message) { spdlog::error("{}", message); });
  if (!lock_memory()) {
    spdlog::warn("cannot lock the memory: that needs an unlimited RLIMIT_MEMLOCK or CAP_IPC_LOCK");
  }
  program.serve_node(options);
  return EXIT_SUCCESS;
}

}  // namespace

int run_daemon(const DaemonProgram& program, int argc, char** argv) noexcept {
  std::shared_ptr<BackgroundSink> text_log;
  int status = EXIT_FAILURE;
  try {
    status = parse_and_serve(program, argc, argv, text_log);
  } catch (const std::exception& error) {
    if (text_log) {
      text_log->queue_text(std::string(program.name) + ": " + error.what() + "\n");
    } else {
      std::fprintf(stderr, "%s: %s\n", program.name, error.what());
    }
    if (dynamic_cast<const InputError*>(&error) != nullptr &&
        dynamic_cast<const UnavailableResourceError*>(&error) == nullptr) {
      status = kBadInputStatus;
    }
  }
  if (text_log) {
    text_log->wait_until_written(kTextLogTimeout);
  }
  return status;
}

bool is_stop_requested() { return has_received_stop_signal.load(std::memory_order_relaxed); }

void run_node(Node& node, UdpTransport& transport, std::vector<std::shared_ptr<Pollable>> pollables,
              const RuntimeConfig& config, bool prefers_busy_polling, const NodeCallbacks& callbacks) {
  // By default the kernel stops a real-time thread that never sleeps for 50 ms of every second.
  const bool can_busy_poll = config.realtime_priority == 0 && count_available_cores() >= kMinBusyPollingCores;
  const bool is_busy_polling = config.polling == PollingMode::automatic ? prefers_busy_polling && can_busy_poll
                                                                        : config.polling == PollingMode::busy;
  // An aliasing pointer, which does not own `transport`.
  pollables.emplace_back(std::shared_ptr<void>(), &transport);
  if (config.receive_ring.value_or(false)) {
    spdlog::warn("runtime.receive_ring has no effect any more; remove it");
  }
  std::vector<DatagramReceiver*> receivers;
  for (UdpSocket& socket : transport.get_sockets()) {
    receivers.push_back(&socket);
    spdlog::info("listening on {}, polling = {}", to_string(socket.get_local_address()),
                 get_name(is_busy_polling ? PollingMode::busy : PollingMode::sleep));
  }
  EventLoop loop(node, receivers, std::move(pollables), is_busy_polling);
  configure_decision_thread(config);
  callbacks.on_start();
  release_parent();
  while (!is_stop_requested() && !callbacks.is_finished()) {
    loop.run_iteration();
    callbacks.on_iteration();
  }
}

}  // namespace wabp

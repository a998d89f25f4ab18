#pragma once

#include <functional>
#include <memory>
#include <span>

#include "platform/config/daemon_config.hpp"
#include "platform/runtime/pollable.hpp"
#include "platform/runtime/udp_transport.hpp"

namespace wabp {

struct DaemonOptions {
  std::string config_file;
  bool is_replacement = false;
  bool is_detached = false;
  /// The arguments of main().
  std::span<char*> command_line;
};

struct DaemonProgram {
  const char* name;
  const char* description;
  const char* version;
  /// Reads the configuration file, builds the node and calls run_node().
  std::function<void(const DaemonOptions& options)> serve_node;
  bool supports_replacement = false;
};

/// The main function of a daemon. Returns 0 after SIGTERM or SIGINT, 2 for bad input and 1 for any other failure.
int run_daemon(const DaemonProgram& program, int argc, char** argv) noexcept;

/// Returns whether SIGTERM or SIGINT has arrived.
bool is_stop_requested();

struct NodeCallbacks {
  /// Called after the last step of the start that can fail.
  std::function<void()> on_start = [] {};
  /// Both are called between two iterations of the event loop.
  std::function<void()> on_iteration = [] {};
  std::function<bool()> is_finished = [] { return false; };
};

/// Makes the calling thread the decision thread of `node` until SIGTERM or SIGINT, or until `is_finished` returns true.
void run_node(Node& node, UdpTransport& transport, std::vector<std::shared_ptr<Pollable>> pollables,
              const RuntimeConfig& config, bool prefers_busy_polling, const NodeCallbacks& callbacks = {});

}  // namespace wabp

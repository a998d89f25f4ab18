#pragma once

#include <memory>

#include "admin/http_message.hpp"
#include "config/daemon_config.hpp"
#include "runtime/socket_address.hpp"

namespace wabp {

/// Serves requests on threads of its own. It uses Boost.Beast because cpp-httplib loads OpenSSL, which would take
/// half of a substation's memory budget.
class HttpServer {
 public:
  /// Throws InputError if it cannot listen, or if the address is not a loopback address and there is no token.
  HttpServer(const AdminConfig& config, HttpRoutes routes);
  ~HttpServer();

  SocketAddress get_local_address() const;

  /// Calls `task` every `interval` on the thread of the routes that do not block.
  void schedule_periodic_task(Duration interval, std::function<void()> task);
  /// Calls `task` on the thread of the routes that may block, every `interval` until it returns true.
  void retry_blocking_task(Duration interval, std::function<bool()> task);

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace wabp

#pragma once

#include <memory>

#include "admin/http_message.hpp"
#include "config/daemon_config.hpp"
#include "runtime/socket_address.hpp"

namespace wabp {

/// Throws InputError if the address or the token file is invalid, or if the address is not a loopback address and there
/// is no token.
void validate_admin_config(const AdminConfig& config);

/// Serves requests on threads of its own. It uses Boost.Beast because cpp-httplib loads OpenSSL, which would take
/// half of a substation's memory budget.
class HttpServer {
 public:
  /// Throws InputError if `config` is invalid or it cannot listen. With `waits_for_address`, it instead retries in the
  /// background until another process has released the port.
  HttpServer(const AdminConfig& config, HttpRoutes routes, bool waits_for_address = false);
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

#pragma once

#include <memory>

#include "operations/admin/http_message.hpp"
#include "platform/config/daemon_config.hpp"
#include "platform/runtime/socket_address.hpp"

namespace wabp {

/// Throws InputError if the address or the token file is invalid, or if the address is not a loopback address and there
/// is no token.
void validate_admin_config(const AdminConfig& config);

/// The failures to listen after which a server retries in the background.
enum class ListenRetry : std::uint8_t {
  never,
  /// The host name does not resolve, or no interface has the address yet.
  unassigned_address,
  /// Also until another process has released the port.
  any_error,
};

/// Serves requests on threads of its own. It uses Boost.Beast because cpp-httplib loads OpenSSL, which would take
/// half of a substation's memory budget.
class HttpServer {
 public:
  /// Throws InputError if `config` is invalid, and UnavailableResourceError if it cannot listen and does not retry.
  HttpServer(const AdminConfig& config, HttpRoutes routes, ListenRetry retry = ListenRetry::never);
  ~HttpServer();

  /// The port is 0 while the address is unknown.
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

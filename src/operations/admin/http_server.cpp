#include "operations/admin/http_server.hpp"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <thread>

#include "common/core/errors.hpp"
#include "operations/admin/access_control.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/peer_resolver.hpp"

namespace wabp {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr Duration kTransferTimeout = 5s;
constexpr Duration kAcceptRetryInterval = 100ms;
/// Half of the usual limit of file descriptors.
constexpr std::size_t kMaxConnectionCount = 512;
/// Requests that wait for the blocking thread cannot be evicted, so they may use only a part of the connections.
constexpr std::ptrdiff_t kMaxQueuedRequestCount = kMaxConnectionCount / 2;
constexpr std::size_t kMaxRequestSize = 8192;

class Connection;

/// Shared by the listener and each open connection.
struct Site {
  HttpRoutes routes;
  std::string token;
  /// Oldest first. Only the listener's thread uses it.
  std::vector<std::weak_ptr<Connection>> connections;
  std::mutex queue_mutex;
  /// The connections whose blocking request has not started, by request target and body.
  std::map<std::pair<std::string, std::string>, std::vector<std::shared_ptr<Connection>>> queued_requests;
  asio::thread_pool blocking_pool{1};
  /// For each route with HttpRoute::has_own_thread that has been requested.
  std::map<const HttpRoute*, asio::thread_pool> route_pools;

  asio::thread_pool& get_pool(const HttpRoute& route) {
    return route.has_own_thread ? route_pools.try_emplace(&route, 1).first->second : blocking_pool;
  }
};

HttpResponse call_route(const HttpRoute& route, const HttpRequest& request) {
  try {
    return route.handle_request(request);
  } catch (const InputError& error) {
    return make_error_response(HttpStatus::bad_request, error.what());
  } catch (const std::exception& error) {
    return make_error_response(HttpStatus::service_unavailable, error.what());
  }
}

/// Answers one request.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, Site& site) : stream_(std::move(socket)), site_(site) {}

  /// Returns whether `connection` is open and waits for a blocking thread.
  static bool is_queued(const std::weak_ptr<Connection>& connection) {
    const auto self = connection.lock();
    return self && self->awaited_pool_ != nullptr;
  }

  void close() { stream_.close(); }

  void read_request() {
    stream_.expires_after(kTransferTimeout);
    parser_.body_limit(kMaxRequestSize);
    http::async_read(stream_, buffer_, parser_, [self = shared_from_this()](ErrorCode error, std::size_t) {
      if (!error) {
        self->dispatch_request();
      }
    });
  }

 private:
  void dispatch_request() {
    const auto& message = parser_.get();
    HttpRequest request = parse_request_target(message.target());
    request.body = message.body();
    ErrorCode ignored;
    request.client_host = stream_.socket().remote_endpoint(ignored).address().to_v4().to_uint();
    const auto route = site_.routes.find(request.path);
    if (auto rejection = check_access(site_.token, message[http::field::authorization], message[http::field::host])) {
      write_response(std::move(*rejection));
    } else if (route == site_.routes.end()) {
      write_response(make_error_response(HttpStatus::not_found, "unknown path " + request.path));
    } else if (message.method_string() != route->second.method) {
      response_.set(http::field::allow, route->second.method);
      write_response(make_error_response(HttpStatus::method_not_allowed, fmt::format("use {}", route->second.method)));
    } else if (!route->second.may_block) {
      write_response(call_route(route->second, request));
    } else if (count_queued_requests(site_.get_pool(route->second)) >= kMaxQueuedRequestCount) {
      write_response(make_error_response(HttpStatus::service_unavailable,
                                         fmt::format("{} requests are waiting already", kMaxQueuedRequestCount)));
    } else {
      queue_request(route->second, std::move(request));
    }
  }

  std::ptrdiff_t count_queued_requests(const asio::thread_pool& pool) const {
    return std::ranges::count_if(site_.connections, [&](const std::weak_ptr<Connection>& connection) {
      const auto other = connection.lock();
      return other && other->awaited_pool_ == &pool;
    });
  }

  /// Equal requests share one call of `route`, so its load does not grow with the number of clients. None joins a call
  /// that has started, whose answer could be older than the request.
  void queue_request(const HttpRoute& route, HttpRequest request) {
    awaited_pool_ = &site_.get_pool(route);
    const std::scoped_lock lock(site_.queue_mutex);
    const auto [entry, is_first] =
        site_.queued_requests.try_emplace({std::string(parser_.get().target()), request.body});
    entry->second.push_back(shared_from_this());
    if (!is_first) {
      return;
    }
    asio::post(*awaited_pool_, [&site = site_, &route, entry = entry, request = std::move(request)] {
      std::unique_lock queue_lock(site.queue_mutex);
      const auto node = site.queued_requests.extract(entry);
      queue_lock.unlock();
      const HttpResponse response = call_route(route, request);
      for (std::shared_ptr<Connection>& connection : node.mapped()) {
        const auto executor = connection->stream_.get_executor();
        asio::post(executor, std::bind_front(&Connection::write_response, std::move(connection), response));
      }
    });
  }

  void write_response(HttpResponse response) {
    if (response.delay > Duration{}) {
      const auto timer =
          std::make_shared<asio::steady_timer>(stream_.get_executor(), std::exchange(response.delay, {}));
      timer->async_wait([timer, self = shared_from_this(), response](ErrorCode) { self->write_response(response); });
      return;
    }
    awaited_pool_ = nullptr;
    response_.result(to_underlying(response.status));
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'unsafe-inline'; connect-src 'self'; img-src data:");
    response_.set("X-Content-Type-Options", "nosniff");
    if (response.status == HttpStatus::unauthorized) {
      response_.set(http::field::www_authenticate, "Basic realm=\"wabp\"");
    }
    response_.keep_alive(false);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    stream_.expires_after(kTransferTimeout);
    http::async_write(stream_, response_, [self = shared_from_this()](ErrorCode, std::size_t) {});
  }

  boost::beast::tcp_stream stream_;
  Site& site_;
  asio::thread_pool* awaited_pool_ = nullptr;
  boost::beast::flat_buffer buffer_{kMaxRequestSize};
  http::request_parser<http::string_body> parser_;
  http::response<http::string_body> response_;
};

void require_token_beyond_loopback(const AdminConfig& config, const SocketAddress& address) {
  if (!asio::ip::address_v4(address.host).is_loopback() && !config.token_file) {
    throw InputError(fmt::format("the HTTP address {} is not a loopback address, so a token file is required",
                                 config.listen_address));
  }
}

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const AdminConfig& config, HttpRoutes routes, ListenRetry retry)
      : config_(config),
        resolver_({{NodeId{}, "HTTP",
                    retry == ListenRetry::never ? to_string(resolve_address(config.listen_address))
                                                : config.listen_address}}),
        acceptor_(context_),
        site_{.routes = std::move(routes), .token = read_access_token(config)} {
    start_listening(retry);
    thread_ = std::thread([this] { context_.run(); });
  }

  ~Listener() {
    context_.stop();
    thread_.join();
  }

  SocketAddress get_local_address() const {
    const std::scoped_lock lock(address_mutex_);
    return local_address_;
  }

  void retry_blocking_task(Duration interval, std::function<bool()> task) {
    asio::post(site_.blocking_pool, [this, interval, task = std::move(task)] {
      if (!task()) {
        schedule_task(interval, [this, interval, task] { retry_blocking_task(interval, task); });
      }
    });
  }

  void schedule_periodic_task(Duration interval, std::function<void()> task) {
    schedule_task(interval, [this, interval, task = std::move(task)] {
      // A fault of the monitoring must not end the node's protection.
      try {
        task();
      } catch (const std::exception& error) {
        spdlog::error("a periodic task has failed: {}", error.what());
      }
      schedule_periodic_task(interval, task);
    });
  }

 private:
  void schedule_task(Duration delay, std::function<void()> task) {
    const auto timer = std::make_shared<asio::steady_timer>(context_, delay);
    timer->async_wait([timer, task = std::move(task)](ErrorCode) { task(); });
  }

  void set_local_address(const SocketAddress& address) {
    const std::scoped_lock lock(address_mutex_);
    local_address_ = address;
  }

  void start_listening(ListenRetry retry) {
    if (const std::optional<SocketAddress> address = resolver_.find_address(NodeId{})) {
      require_token_beyond_loopback(config_, *address);
      set_local_address(*address);
      open_acceptor(*address, retry);
      return;
    }
    schedule_task(kAcceptRetryInterval, [this] {
      try {
        start_listening(ListenRetry::any_error);
      } catch (const InputError& error) {
        spdlog::error("{}; HTTP is not served", error.what());
      }
    });
  }

  void open_acceptor(const SocketAddress& address, ListenRetry retry) {
    const tcp::endpoint endpoint(asio::ip::address_v4(address.host), address.port);
    try {
      acceptor_ = tcp::acceptor(context_, endpoint);
      set_local_address({address.host, acceptor_.local_endpoint().port()});
      if (retry != ListenRetry::never) {
        spdlog::info("HTTP on {}", to_string(get_local_address()));
      }
      accept_connection();
    } catch (const boost::system::system_error& error) {
      if (retry == ListenRetry::unassigned_address && error.code().value() == EADDRNOTAVAIL && address.port != 0) {
        spdlog::warn("HTTP waits until an interface has the address {}", endpoint.address().to_string());
      } else if (retry != ListenRetry::any_error) {
        throw;
      }
      schedule_task(kAcceptRetryInterval, [this, address] { open_acceptor(address, ListenRetry::any_error); });
    }
  }

  void accept_connection() {
    acceptor_.async_accept([this](ErrorCode error, tcp::socket socket) {
      std::erase_if(site_.connections, std::mem_fn(&std::weak_ptr<Connection>::expired));
      const bool lacks_descriptors = error == asio::error::no_descriptors;
      const bool has_evicted =
          (lacks_descriptors || site_.connections.size() >= kMaxConnectionCount) && evict_oldest_connection();
      if (!error) {
        const auto connection = std::make_shared<Connection>(std::move(socket), site_);
        site_.connections.push_back(connection);
        connection->read_request();
      }
      if (error && !has_evicted) {
        schedule_task(kAcceptRetryInterval, [this] { accept_connection(); });
      } else {
        accept_connection();
      }
    });
  }

  /// Closes the oldest connection that waits for its client. Returns false if there is none.
  bool evict_oldest_connection() {
    const auto oldest = std::ranges::find_if_not(site_.connections, Connection::is_queued);
    if (oldest == site_.connections.end()) {
      return false;
    }
    oldest->lock()->close();
    site_.connections.erase(oldest);
    return true;
  }

  AdminConfig config_;
  PeerResolver resolver_;
  asio::io_context context_;
  tcp::acceptor acceptor_;
  mutable std::mutex address_mutex_;
  SocketAddress local_address_;
  Site site_;
  std::thread thread_;
};

void validate_admin_config(const AdminConfig& config) {
  require_token_beyond_loopback(config, resolve_address(config.listen_address));
  read_access_token(config);
}

HttpServer::HttpServer(const AdminConfig& config, HttpRoutes routes, ListenRetry retry) {
  try {
    listener_ = std::make_unique<Listener>(config, std::move(routes), retry);
  } catch (const boost::system::system_error& error) {
    throw UnavailableResourceError(
        fmt::format("cannot listen for HTTP on {}: {}", config.listen_address, error.code().message()));
  }
}

HttpServer::~HttpServer() = default;

SocketAddress HttpServer::get_local_address() const { return listener_->get_local_address(); }

void HttpServer::schedule_periodic_task(Duration interval, std::function<void()> task) {
  listener_->schedule_periodic_task(interval, std::move(task));
}

void HttpServer::retry_blocking_task(Duration interval, std::function<bool()> task) {
  listener_->retry_blocking_task(interval, std::move(task));
}

}  // namespace wabp

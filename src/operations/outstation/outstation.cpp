#include "operations/outstation/outstation.hpp"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "platform/runtime/clock.hpp"
#include "platform/runtime/socket_option.hpp"

namespace wabp {
namespace {

/// Bounds the delay of an event and of a timeout.
constexpr Duration kMaxPollTime = 25ms;
constexpr Duration kListenRetryInterval = 1s;
/// A longer time between two rounds shows that the process was paused, and that the points are out of date.
constexpr Duration kMaxRoundSpacing = 150ms;
/// The clients then wait for the next update, for up to this time.
constexpr Duration kMaxUpdateWait = 500ms;
constexpr int kMaxAcceptsPerRound = 8;
constexpr std::size_t kMaxReadSize = 1024;
constexpr int kSocketBufferSize = 32 * 1024;
constexpr Duration kLogInterval = 60s;
constexpr int kMaxLinesPerInterval = 30;

/// Returns the bytes that a non-blocking transfer with `result` has moved.
std::size_t check_transfer(ssize_t result) {
  if (result < 0 && errno != EAGAIN && errno != EINTR) {
    throw SessionError(std::generic_category().message(errno));
  }
  return std::max<ssize_t>(result, 0);
}

}  // namespace

Outstation::Outstation(const OutstationConfig& config, std::uint16_t common_address,
                       const std::vector<PointDescription>& points)
    : address_(resolve_address(config.listen_address)), common_address_(common_address), points_(points) {
  for (const std::string& client : config.allowed_clients) {
    acknowledged_event_counts_[resolve_address(client + ":0").host] = 0;
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

void Outstation::apply_update(const PointUpdate& update) {
  const std::scoped_lock lock(mutex_);
  points_.apply_update(update);
  updated_at_ = read_monotonic_time();
}

std::optional<SocketAddress> Outstation::find_local_address() const {
  const std::scoped_lock lock(mutex_);
  return listener_.get() >= 0 ? std::optional(address_) : std::nullopt;
}

void Outstation::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "outstation");
  // Under SCHED_BATCH, a client's packet never makes this thread preempt another.
  const sched_param parameters{};
  ::pthread_setschedparam(::pthread_self(), SCHED_BATCH, &parameters);
  for (std::vector<pollfd> descriptors; !stop_token.stop_requested();) {
    wait_for_events({}, kRoundInterval);
    wait_for_events(descriptors, kMaxPollTime);
    const std::scoped_lock lock(mutex_);
    const Duration now = read_monotonic_time();
    if (listener_.get() < 0) {
      open_listener(now);
      continue;
    }
    if (awaits_update(now)) {
      descriptors.clear();
      continue;
    }
    accept_connections(now);
    descriptors = {{.fd = listener_.get(), .events = POLLIN}};
    connections_.remove_if([&](Connection& connection) {
      try {
        exchange_bytes(connection, now);
      } catch (const SessionError& error) {
        log_line(connection.client, fmt::format("is disconnected: {}", error.what()), now);
        return true;
      }
      descriptors.push_back(
          {.fd = connection.socket.get(), .events = static_cast<short>(connection.output.empty() ? POLLIN : POLLOUT)});
      return false;
    });
  }
}

bool Outstation::awaits_update(Duration now) {
  if (now - std::exchange(round_started_at_, now) > kMaxRoundSpacing) {
    resumed_at_ = now;
  }
  return updated_at_ < resumed_at_ - kMaxRoundSpacing && now < resumed_at_ + kMaxUpdateWait;
}

void Outstation::open_listener(Duration now) {
  if (!points_.has_state() || (listen_failed_at_ && now - *listen_failed_at_ < kListenRetryInterval)) {
    return;
  }
  try {
    FileDescriptor socket(
        check_system_call(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
    // Accepted sockets inherit these.
    set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kSocketBufferSize);
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kSocketBufferSize);
    set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    sockaddr_in native = to_native_address(address_);
    socklen_t size = sizeof native;
    check_system_call(::bind(socket.get(), reinterpret_cast<sockaddr*>(&native), size), "bind");
    check_system_call(::listen(socket.get(), SOMAXCONN), "listen");
    check_system_call(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&native), &size), "getsockname");
    address_ = from_native_address(native);
    listener_ = std::move(socket);
    spdlog::info("IEC 60870-5-104 on {}, common address {}", to_string(address_), common_address_);
  } catch (const std::system_error& error) {
    if (!std::exchange(listen_failed_at_, now)) {
      spdlog::error("IEC 60870-5-104 waits for the address {}: {}", to_string(address_), error.what());
    }
  }
}

bool Outstation::make_room(std::uint32_t client_host) {
  const auto is_own = [&](const Connection& connection) { return connection.client.host == client_host; };
  if (std::ranges::count_if(connections_, is_own) < static_cast<std::ptrdiff_t>(kMaxConnectionsPerClient)) {
    return true;
  }
  const auto idle = std::ranges::find_if(connections_, [&](const Connection& connection) {
    return is_own(connection) && !connection.session.is_started();
  });
  if (idle == connections_.end()) {
    return false;
  }
  connections_.erase(idle);
  return true;
}

void Outstation::accept_connections(Duration now) {
  for (int count = 0; count < kMaxAcceptsPerRound; ++count) {
    sockaddr_in native{};
    socklen_t size = sizeof native;
    FileDescriptor socket(
        ::accept4(listener_.get(), reinterpret_cast<sockaddr*>(&native), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get() < 0) {
      return;
    }
    const SocketAddress client = from_native_address(native);
    const auto position = acknowledged_event_counts_.find(client.host);
    if (position == acknowledged_event_counts_.end()) {
      log_line(client, "is refused: it is not in outstation.allowed_clients", now);
    } else if (!make_room(client.host)) {
      log_line(client, fmt::format("is refused: it has {} connections", kMaxConnectionsPerClient), now);
    } else {
      connections_.push_back({std::move(socket), client, {points_, common_address_, position->second, now}});
      log_line(client, "is connected", now);
    }
  }
}

void Outstation::exchange_bytes(Connection& connection, Duration now) {
  ByteVector& output = connection.output;
  // A client that does not read is not read either, which bounds `output`.
  if (output.empty()) {
    std::array<std::uint8_t, kMaxReadSize> buffer{};
    const ssize_t result = ::recv(connection.socket.get(), buffer.data(), buffer.size(), 0);
    if (result == 0) {
      throw SessionError("it closed the connection");
    }
    const bool has_rejection = connection.session.get_rejected_command_count() > 0;
    connection.session.on_bytes({buffer.data(), check_transfer(result)}, now, output);
    if (!has_rejection && connection.session.get_rejected_command_count() > 0) {
      log_line(connection.client, "sent a command, which was rejected", now);
    }
  }
  connection.session.on_timer(now, output);
  if (!output.empty()) {
    const std::size_t size =
        check_transfer(::send(connection.socket.get(), output.data(), output.size(), MSG_NOSIGNAL));
    output.erase(output.begin(), output.begin() + static_cast<std::ptrdiff_t>(size));
  }
}

void Outstation::log_line(const SocketAddress& client, std::string_view text, Duration now) {
  if (now >= log_interval_end_) {
    log_interval_end_ = now + kLogInterval;
    logged_line_count_ = 0;
  }
  if (++logged_line_count_ <= kMaxLinesPerInterval) {
    spdlog::info(
        "IEC 60870-5-104 client {} {}{}", to_string(client), text,
        logged_line_count_ == kMaxLinesPerInterval ? "; further such lines are omitted for up to a minute" : "");
  }
}

}  // namespace wabp

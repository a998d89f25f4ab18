#include "platform/replacement/replacement_channel.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <algorithm>
#include <csignal>
#include <utility>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr Duration kIdleInterval = 500us;
constexpr std::uint32_t kMaxSnapshotSize = 64U << 20U;
constexpr const char* kSocketPrefix = "@wabp/";
constexpr const char* kPreviewPrefix = "@wabp-preview/";
constexpr const char* kLockPrefix = "@wabp-replacement/";
/// While neither process protects, each waits this long for the other.
constexpr Duration kTransferTimeout = 1s;

FileDescriptor open_socket(int type) {
  return FileDescriptor(check_system_call(::socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "socket"));
}

/// `operation` is bind or connect. A leading "@" in `path` selects the abstract namespace.
bool apply_address(int (*operation)(int, const sockaddr*, socklen_t), const FileDescriptor& socket,
                   const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size = path.copy(address.sun_path, sizeof address.sun_path - 1);
  if (path.starts_with('@')) {
    address.sun_path[0] = 0;
  }
  return operation(socket.get(), reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + size) ==
         0;
}

/// Returns nothing unless the peer runs as the same user. The result is 0 for a peer in another PID namespace.
std::optional<pid_t> find_peer_process(const FileDescriptor& connection) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  const bool is_same_user = ::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
                            credentials.uid == ::geteuid();
  return is_same_user ? std::optional(credentials.pid) : std::nullopt;
}

/// Sends const bytes, or receives others. Returns false if the connection closes, or blocks past the monotonic
/// `deadline`.
template <class Byte>
bool transfer_bytes(const FileDescriptor& connection, std::span<Byte> bytes, Duration deadline) {
  while (!bytes.empty()) {
    ssize_t size = 0;
    if constexpr (std::is_const_v<Byte>) {
      size = ::send(connection.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    } else {
      size = ::recv(connection.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    }
    if (size > 0) {
      bytes = bytes.subspan(size);
    } else if (size < 0 && errno == EAGAIN && read_monotonic_time() < deadline) {
      pollfd entry{.fd = connection.get(), .events = std::is_const_v<Byte> ? POLLOUT : POLLIN};
      wait_for_events({&entry, 1}, deadline - read_monotonic_time());
    } else {
      return false;
    }
  }
  return true;
}

bool send_bytes(const FileDescriptor& connection, const void* data, std::size_t size, Duration deadline) {
  return transfer_bytes(connection, std::span(static_cast<const char*>(data), size), deadline);
}

bool receive_bytes(const FileDescriptor& connection, void* data, std::size_t size, Duration deadline) {
  return transfer_bytes(connection, std::span(static_cast<char*>(data), size), deadline);
}

/// A process that is ending releases its addresses one by one.
void retry_bind(Duration timeout, const std::function<void()>& bind_address) {
  for (const Duration deadline = read_monotonic_time() + timeout;; wait_for_events({}, kIdleInterval)) {
    const bool is_last_attempt = read_monotonic_time() >= deadline;
    try {
      bind_address();
      return;
    } catch (const std::system_error&) {
      if (is_last_attempt) {
        throw;
      }
    }
  }
}

/// Makes systemd supervise this process instead of the one that it replaces; see sd_notify(3).
void notify_service_manager() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) {
    return;
  }
  const std::string message = "MAINPID=" + std::to_string(::getpid());
  if (const FileDescriptor socket = open_socket(SOCK_DGRAM); apply_address(::connect, socket, path)) {
    ::send(socket.get(), message.data(), message.size(), 0);
  }
}

/// Returns no descriptor, after a warning, if `path` stays in use for `timeout`.
FileDescriptor open_listener(const std::string& path, Duration timeout) try {
  FileDescriptor listener = open_socket(SOCK_STREAM | SOCK_NONBLOCK);
  retry_bind(timeout, [&] { check_system_call(apply_address(::bind, listener, path) ? 0 : -1, "bind"); });
  check_system_call(::listen(listener.get(), 1), "listen");
  return listener;
} catch (const std::system_error& error) {
  spdlog::warn("--replace cannot reach this process: {}", error.what());
  return FileDescriptor();
}

/// Returns no descriptor unless a process of the same user listens at `path`.
FileDescriptor connect_to_daemon(const std::string& path) {
  FileDescriptor connection = open_socket(SOCK_STREAM | SOCK_NONBLOCK);
  return apply_address(::connect, connection, path) && find_peer_process(connection) ? std::move(connection)
                                                                                     : FileDescriptor();
}

/// After a failed or partial send, the replacement rejects the snapshot and starts without one.
void send_snapshot(const FileDescriptor& connection, ByteSpan snapshot, Duration deadline) {
  const auto size = static_cast<std::uint32_t>(snapshot.size());
  if (send_bytes(connection, &size, sizeof size, deadline)) {
    send_bytes(connection, snapshot.data(), size, deadline);
  }
  ::shutdown(connection.get(), SHUT_WR);
}

SnapshotBytes wait_for_snapshot(const FileDescriptor& connection, std::chrono::seconds timeout,
                                const std::function<void()>& on_idle) {
  if (connection.get() < 0) {
    return {};
  }
  const Duration started_at = read_monotonic_time();
  bool has_reported_wait = false;
  for (pollfd entry{.fd = connection.get(), .events = POLLIN}; entry.revents == 0;) {
    const Duration elapsed = read_monotonic_time() - started_at;
    if (elapsed > 1s && !std::exchange(has_reported_wait, true)) {
      spdlog::info("waiting until the running process has no pickup, recent trip or unwritten log entry");
    }
    if (elapsed > timeout) {
      throw std::runtime_error(
          fmt::format("the running process did not stop within {} s, and was not replaced: it has a lasting pickup or "
                      "unwritten log entries, or it is hung. Check `wabp status`, then try again or restart it",
                      timeout.count()));
    }
    on_idle();
    wait_for_events({&entry, 1}, kIdleInterval);
  }
  const Duration deadline = read_monotonic_time() + kTransferTimeout;
  SnapshotBytes snapshot;
  // Release 0.7.0 sends several parts, and waits until they are read.
  int part_count = 0;
  for (std::uint32_t size = 0; receive_bytes(connection, &size, sizeof size, deadline); ++part_count) {
    snapshot.resize(std::min(size, kMaxSnapshotSize));
    if (size > kMaxSnapshotSize || !receive_bytes(connection, snapshot.data(), size, deadline)) {
      return {};
    }
  }
  return part_count == 1 ? std::move(snapshot) : SnapshotBytes{};
}

}  // namespace

PreviewListener::PreviewListener(std::string listen_address, std::function<SnapshotBytes()> make_preview)
    : listen_address_(std::move(listen_address)), make_preview_(std::move(make_preview)) {
  start_listening(0s);
}

void PreviewListener::start_listening(Duration timeout) {
  listener_ = open_listener(kPreviewPrefix + listen_address_, timeout);
}

void PreviewListener::process_events(Timestamp /*now*/) {
  if (const FileDescriptor connection(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      find_peer_process(connection)) {
    send_snapshot(connection, make_preview_(), {});
  }
}

ReplacementListener::ReplacementListener(std::string listen_address) : listen_address_(std::move(listen_address)) {
  start_listening(0s);
}

void ReplacementListener::start_listening(Duration timeout) {
  listener_ = open_listener(kSocketPrefix + listen_address_, timeout);
}

void ReplacementListener::process_events(Timestamp /*now*/) {
  if (FileDescriptor connection(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      !poll_replacement() && find_peer_process(connection)) {
    connection_ = std::move(connection);
  }
}

bool ReplacementListener::poll_replacement() {
  if (char byte = 0; connection_.get() >= 0 && ::recv(connection_.get(), &byte, 1, MSG_DONTWAIT) == 0) {
    connection_ = FileDescriptor();
  }
  return connection_.get() >= 0;
}

bool ReplacementListener::transfer_node(ByteSpan snapshot, const std::function<void()>& rebind_address) {
  listener_ = FileDescriptor();
  const FileDescriptor connection = std::move(connection_);
  const Duration deadline = read_monotonic_time() + kTransferTimeout;
  send_snapshot(connection, snapshot, deadline);
  if (char confirmation = 0; receive_bytes(connection, &confirmation, 1, deadline)) {
    return true;
  }
  if (const pid_t process_id = find_peer_process(connection).value_or(0);
      process_id > 0 && read_monotonic_time() >= deadline) {
    ::kill(process_id, SIGKILL);
  }
  retry_bind(kTransferTimeout, rebind_address);
  start_listening(kTransferTimeout);
  spdlog::warn("the replacement did not take over, so this process continues");
  return false;
}

ReplacementClient::ReplacementClient(std::string listen_address)
    : listen_address_(std::move(listen_address)), lock_(open_socket(SOCK_STREAM)) {
  if (!apply_address(::bind, lock_, kLockPrefix + listen_address_)) {
    throw std::runtime_error(fmt::format("another --replace of the node at {} is in progress", listen_address_));
  }
}

SnapshotBytes ReplacementClient::receive_preview(std::chrono::seconds timeout,
                                                 const std::function<void()>& on_idle) const {
  return wait_for_snapshot(connect_to_daemon(kPreviewPrefix + listen_address_), timeout, on_idle);
}

SnapshotBytes ReplacementClient::receive_snapshot(std::chrono::seconds timeout, const std::function<void()>& on_idle) {
  connection_ = connect_to_daemon(kSocketPrefix + listen_address_);
  return wait_for_snapshot(connection_, timeout, on_idle);
}

void ReplacementClient::confirm_takeover() {
  if (connection_.get() >= 0) {
    // systemd would stop the service if the replaced process ended first.
    notify_service_manager();
    send_bytes(connection_, "", 1, {});
  }
  connection_ = FileDescriptor();
  lock_ = FileDescriptor();
}

}  // namespace wabp

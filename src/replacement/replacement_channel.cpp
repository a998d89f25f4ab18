#include "replacement/replacement_channel.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <utility>

#include "runtime/clock.hpp"

namespace wabp {
namespace {

constexpr Duration kIdleInterval = 500us;
constexpr std::uint32_t kMaxPartSize = 64U << 20U;
constexpr const char* kSocketPrefix = "@wabp/";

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

bool is_same_user(const FileDescriptor& connection) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  return ::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

bool send_bytes(const FileDescriptor& connection, const void* data, std::size_t size) {
  return std::cmp_equal(::send(connection.get(), data, size, MSG_NOSIGNAL), size);
}

bool receive_bytes(const FileDescriptor& connection, void* data, std::size_t size) {
  return size == 0 || std::cmp_equal(::recv(connection.get(), data, size, MSG_WAITALL), size);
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

}  // namespace

ReplacementListener::ReplacementListener(const std::string& listen_address)
    : listener_(open_socket(SOCK_STREAM | SOCK_NONBLOCK)) {
  if (!apply_address(::bind, listener_, kSocketPrefix + listen_address) || ::listen(listener_.get(), 1) != 0) {
    spdlog::warn("--replace cannot reach this process: {}", std::strerror(errno));
    listener_ = FileDescriptor();
  }
}

void ReplacementListener::process_events(Timestamp /*now*/) {
  if (FileDescriptor connection(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      !poll_replacement() && is_same_user(connection)) {
    connection_ = std::move(connection);
  }
}

bool ReplacementListener::poll_replacement() {
  if (char byte = 0; connection_.get() >= 0 && ::recv(connection_.get(), &byte, 1, MSG_DONTWAIT) == 0) {
    connection_ = FileDescriptor();
  }
  return connection_.get() >= 0;
}

void ReplacementListener::send_snapshot(const SnapshotParts& snapshot) {
  listener_ = FileDescriptor();
  // After a failed or partial send, the replacement rejects the snapshot and starts without one.
  for (const std::vector<std::uint8_t>& part : snapshot) {
    const auto size = static_cast<std::uint32_t>(part.size());
    if (!send_bytes(connection_, &size, sizeof size) || !send_bytes(connection_, part.data(), size)) {
      break;
    }
  }
  ::shutdown(connection_.get(), SHUT_WR);
  // systemd would stop the service if this process ended before the replacement has notified it.
  char byte = 0;
  ::recv(connection_.get(), &byte, 1, 0);
}

SnapshotParts receive_snapshot(const std::string& listen_address, const std::function<void()>& on_idle,
                               const std::function<void()>& on_stop) {
  SnapshotParts snapshot;
  const FileDescriptor connection = open_socket(SOCK_STREAM);
  if (!apply_address(::connect, connection, kSocketPrefix + listen_address) || !is_same_user(connection)) {
    return snapshot;
  }
  for (pollfd entry{.fd = connection.get(), .events = POLLIN}; entry.revents == 0;) {
    on_idle();
    wait_for_events({&entry, 1}, kIdleInterval);
  }
  on_stop();
  for (std::uint32_t size = 0; receive_bytes(connection, &size, sizeof size);) {
    if (snapshot.empty()) {
      notify_service_manager();
    }
    if (size > kMaxPartSize || !receive_bytes(connection, snapshot.emplace_back(size).data(), size)) {
      return {};
    }
  }
  return snapshot;
}

}  // namespace wabp

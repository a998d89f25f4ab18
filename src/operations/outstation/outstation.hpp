#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "operations/outstation/outstation_session.hpp"
#include "platform/runtime/file_descriptor.hpp"
#include "platform/runtime/socket_address.hpp"

namespace wabp {

/// A master's read-only IEC 60870-5-104 server. Its thread does a bounded amount of work in each kRoundInterval,
/// whatever its clients send.
class Outstation {
 public:
  static constexpr Duration kRoundInterval = 4ms;
  static constexpr std::size_t kMaxConnectionsPerClient = 8;

  /// `config` must be valid. Listens once it has a state to serve, and retries while the address is in use.
  Outstation(const OutstationConfig& config, std::uint16_t common_address, const std::vector<PointDescription>& points);

  /// Any thread.
  void apply_update(const PointUpdate& update);
  /// Returns nullopt until it listens.
  std::optional<SocketAddress> find_local_address() const;

 private:
  struct Connection {
    FileDescriptor socket;
    SocketAddress client;
    OutstationSession session;
    ByteVector output;
  };

  void run_thread(const std::stop_token& stop_token);
  void open_listener(Duration now);
  void accept_connections(Duration now);
  /// Returns false if each of the client's many connections transfers data.
  bool make_room(std::uint32_t client_host);
  /// Call it once in each round. Returns whether the points date from before a pause of the process.
  bool awaits_update(Duration now);
  /// Throws SessionError.
  void exchange_bytes(Connection& connection, Duration now);
  /// Omits the lines beyond a limited rate.
  void log_line(const SocketAddress& client, std::string_view text, Duration now);

  SocketAddress address_;
  std::uint16_t common_address_;
  /// Guards all that follows. The thread holds it during a round, in which no call blocks.
  mutable std::mutex mutex_;
  PointTable points_;
  // Monotonic times.
  Duration updated_at_{};
  Duration round_started_at_{};
  Duration resumed_at_{};
  /// Its keys are the allowed clients.
  std::map<std::uint32_t, std::uint64_t> acknowledged_event_counts_;
  FileDescriptor listener_;
  std::optional<Duration> listen_failed_at_;
  std::list<Connection> connections_;
  Duration log_interval_end_{};
  int logged_line_count_ = 0;
  std::jthread thread_;
};

}  // namespace wabp

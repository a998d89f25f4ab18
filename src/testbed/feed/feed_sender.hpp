#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "platform/adapters/simulated/feed_datagram.hpp"

namespace wabp {

/// The sending end of one substation's stream. Keeps recent updates for retransmission, and the state before them for a
/// receiver that has restarted.
class FeedSender {
 public:
  /// A receiver of an earlier sender follows this one if `first_sequence` exceeds all of that sender's numbers.
  explicit FeedSender(std::uint64_t first_sequence)
      : first_sequence_(first_sequence), restart_sequence_(first_sequence) {}

  void append_update(const StationUpdate& update);
  /// Makes the next send_if_due() send every update that the receiver lacks.
  void on_request(const FeedRequest& request, const SocketAddress& source);
  bool has_unsent_updates() const;
  /// Sends the unsent updates and `horizon`, if that is at least `min_advance` past the last one sent.
  void send_if_due(const UdpSocket& socket, Tick horizon, Duration min_advance);

 private:
  struct EncodedUpdate {
    /// The update leaves the log when the horizon passes this.
    Timestamp expires_at;
    std::vector<std::uint8_t> bytes;
  };

  struct Receiver {
    SocketAddress address;
    std::uint64_t next_sequence = 0;
  };

  std::uint64_t get_end_sequence() const { return first_sequence_ + log_.size(); }
  void restart_stream();
  void trim_log(Tick horizon);
  void send_batches(const UdpSocket& socket, Tick horizon, Receiver& receiver) const;

  /// The latest two to send a request, because a substation and its replacement run side by side.
  StaticVector<Receiver, 2> receivers_;
  std::uint16_t stream_ = 0;
  /// The last update that was removed from `log_`.
  std::optional<EncodedUpdate> snapshot_;
  std::deque<EncodedUpdate> log_;
  std::uint64_t first_sequence_;
  std::uint64_t restart_sequence_;
  Tick sent_horizon_;
  bool is_requested_ = false;
};

}  // namespace wabp

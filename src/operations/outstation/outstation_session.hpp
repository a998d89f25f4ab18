#pragma once

#include <deque>

#include "operations/outstation/asdu.hpp"

namespace wabp {

/// The client has violated the protocol or missed a timeout, so its connection must be closed.
class SessionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One IEC 60870-5-104 connection, without I/O. Every time is monotonic.
class OutstationSession {
 public:
  /// The standard's defaults of k, t1 and t3.
  static constexpr std::size_t kMaxUnacknowledgedCount = 12;
  static constexpr Duration kAcknowledgementTimeout = 15s;
  static constexpr Duration kIdleTimeout = 20s;
  /// Replies that wait because the client does not acknowledge.
  static constexpr std::size_t kMaxQueuedReplyCount = 256;

  /// The client's connections share `acknowledged_event_count`, after which each one starts. It and `points` must
  /// outlive the session.
  OutstationSession(const PointTable& points, std::uint16_t common_address, std::uint64_t& acknowledged_event_count,
                    Duration now);

  /// Both append what is to be sent to `output`, and throw SessionError.
  void on_bytes(ByteSpan bytes, Duration now, ByteVector& output);
  void on_timer(Duration now, ByteVector& output);

  bool is_started() const { return state_ == State::started; }
  std::uint64_t get_rejected_command_count() const { return rejected_command_count_; }

 private:
  enum class State : std::uint8_t { stopped, started, stopping };

  struct SentFrame {
    Duration sent_at{};
    /// The number after that of the last event in this or an earlier frame.
    std::uint64_t event_count = 0;
  };

  struct Interrogation {
    AsduHeader request;
    std::size_t next_index = 0;
  };

  void on_frame(ByteSpan frame, ByteVector& output);
  void on_control_function(std::uint8_t function, ByteVector& output);
  void on_acknowledgement(std::uint16_t receive_number);
  void on_asdu(ByteSpan asdu);
  void start_transfer();
  /// Each returns an empty ASDU if it has nothing to send.
  ByteVector take_next_asdu();
  ByteVector take_events();
  ByteVector take_interrogated_values();

  const PointTable& points_;
  std::uint16_t common_address_;
  std::uint64_t& acknowledged_event_count_;
  State state_ = State::stopped;
  /// The start of an incomplete frame.
  ByteVector input_;
  Duration last_received_at_;
  std::optional<Duration> test_sent_at_;
  /// V(S), V(R), and the V(R) that the client was last told.
  std::uint16_t send_number_ = 0;
  std::uint16_t receive_number_ = 0;
  std::uint16_t acknowledged_receive_number_ = 0;
  std::deque<SentFrame> unacknowledged_frames_;
  std::deque<ByteVector> replies_;
  std::uint64_t next_event_number_ = 0;
  std::optional<Interrogation> interrogation_;
  std::uint64_t rejected_command_count_ = 0;
};

}  // namespace wabp

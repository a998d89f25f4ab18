#pragma once

#include "testbed/launcher/control_messages.hpp"
#include "testbed/process/control_channel.hpp"

namespace wabp {

/// A host's connection to the coordinator. After a partition it connects again, and both sides then send what the other
/// has missed, so each message arrives once and in order.
class CoordinatorLink {
 public:
  /// `request` needs only its host name and fingerprint.
  CoordinatorLink(const SocketAddress& coordinator, JoinRequest request);

  /// Returns the run's identifier. Throws InputError if the coordinator refuses the host, and std::runtime_error if it
  /// does not answer within `timeout`.
  std::uint64_t join_run(Duration timeout);

  /// Passes messages in both directions until `agent` closes. Sends it an AbortRun if the coordinator is gone.
  void relay_messages(ControlChannel& agent);

 private:
  /// Waits for at most one retry interval, also for `other_entry`.
  void exchange_messages(const pollfd& other_entry);
  void handle_request(const HostRequest& request);

  SocketAddress coordinator_;
  JoinRequest join_request_;
  ControlChannel channel_{FileDescriptor()};
  /// The coordinator has answered on `channel_`.
  bool is_accepted_ = false;
  std::optional<std::uint64_t> run_id_;
  std::optional<AbortRun> refusal_;
  /// Every report so far.
  std::vector<HostReport> reports_;
  /// Those that the agent has yet to receive.
  std::vector<HostRequest> requests_;
  Duration next_attempt_at_{};
  Duration last_connected_at_{};
};

}  // namespace wabp

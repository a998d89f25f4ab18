#pragma once

#include <deque>

#include "common/wire/endpoint.hpp"
#include "protocol/authority/watchdog.hpp"
#include "testbed/simulation/node_environment.hpp"

namespace wabp {

/// A master's watchdog process in virtual time. It is not run while its master does, because such polls change nothing.
class SimulatedWatchdog final : private Transport {
 public:
  /// `config` and `environment` must outlive it.
  SimulatedWatchdog(const MasterConfig& config, const KeyRing& keys, NodeEnvironment& environment);

  WatchdogPage& get_page() { return page_; }
  void kill_process() { has_ended_ = true; }
  void set_paused(bool is_paused, Timestamp now);
  /// Skips the polls before `now`.
  void skip_polls(Timestamp now);

  /// Returns when to call run_step(), or kNever.
  Timestamp get_wakeup_time(bool is_master_runnable) const;
  /// Sends one datagram, or else polls. `clock` is the node's reading at the true time `now`.
  void run_step(Timestamp now, const ClockReading& clock, bool has_master_ended);

 private:
  Timestamp send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) override;

  NodeId master_;
  NodeEnvironment& environment_;
  WatchdogPage page_;
  TagAuthenticator authenticator_;
  Endpoint endpoint_;
  Watchdog watchdog_;
  bool is_polling_ = true;
  bool has_ended_ = false;
  bool is_paused_ = false;
  Timestamp next_step_at_;
  /// The node's clock during a poll.
  Timestamp local_time_;
  std::deque<std::tuple<NodeId, NetworkIndex, TrafficClass, std::vector<std::uint8_t>>> pending_sends_;
};

}  // namespace wabp

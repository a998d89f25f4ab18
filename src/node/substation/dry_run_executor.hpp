#pragma once

#include <boost/container/flat_map.hpp>

#include "node/substation/command_executor.hpp"

namespace wabp {

/// Judges the dry runs of one area's masters as CommandExecutor would judge a command for each zone. It trips nothing.
class DryRunExecutor {
 public:
  DryRunExecutor(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                 CommandExecutor& executor, const OrderReceiver& order_receiver);

  void on_dry_run(const Envelope& envelope, const DryRun& run, Timestamp now);
  void on_heartbeat(NodeId master, const MasterHeartbeat& heartbeat) {
    frame_delays_[get_master_index(area_, master)] = heartbeat.inbound_delay;
  }
  /// A datagram in a master's name has failed authentication.
  void on_key_mismatch(Timestamp now);
  const std::optional<DryRunResult>& get_result() const { return result_; }

 private:
  struct RemoteTerminal {
    NodeId substation{};
    /// Of the latest record that a master has sent.
    std::optional<Verdict> tag_error = Verdict::incomplete_evidence;
  };

  /// Also allows for the time in which the evidence reaches the holder, after which a window closes.
  Timestamp compute_deadline(const Envelope& envelope, const DryRun& run) const;
  DryRunVerdict judge_zone(const LocalZone& zone, const DryRun& run, ConfigHash config_hash, Timestamp deadline,
                           Timestamp now) const;
  /// Returns a failure if the zone's instruments could give no evidence that satisfies the fault rule.
  std::optional<DryRunVerdict> find_evidence_error(const LocalZone& zone) const;
  /// Encodes `verdicts_` as `result_`, whose common verdict is set.
  void list_exceptions();

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  CommandExecutor& executor_;
  const OrderReceiver& order_receiver_;
  boost::container::flat_map<TerminalId, RemoteTerminal> remote_terminals_;
  /// Each master's latest MasterHeartbeat::inbound_delay.
  std::array<std::optional<Duration>, 2> frame_delays_;
  /// In the order of `zones_`.
  std::vector<DryRunVerdict> verdicts_;
  std::optional<DryRunResult> result_;
  Timestamp last_run_at_;
};

}  // namespace wabp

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
  /// Returns the latest result, with the next page of its exceptions.
  std::optional<DryRunResult> take_result_page();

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
  /// Sets the result, and gives every zone `verdict`.
  void reset_result(Verdict verdict, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  CommandExecutor& executor_;
  const OrderReceiver& order_receiver_;
  boost::container::flat_map<TerminalId, RemoteTerminal> remote_terminals_;
  /// Each master's latest MasterHeartbeat::inbound_delay.
  std::array<std::optional<Duration>, 2> frame_delays_;
  std::array<ZoneListing, 2> zone_listings_{ZoneListing(zones_), ZoneListing(zones_)};
  /// Without the exceptions.
  std::optional<DryRunResult> result_;
  /// Ascending by zone.
  std::vector<DryRunResult::Exception> exceptions_;
  std::size_t next_exception_index_ = 0;
  Timestamp last_run_at_;
};

}  // namespace wabp

#pragma once

#include "node/master/block_store.hpp"
#include "node/master/order_replicator.hpp"

namespace wabp {

/// Sends dry runs of a command with the heartbeats, and keeps each substation's verdict on each of its zones.
class DryRunSender {
 public:
  DryRunSender(const MasterConfig& config, Endpoint& endpoint, const MasterAuthority& authority,
               const SubstationLinks& links, const DecisionEngine& engine, const BlockStore& blocks,
               const OrderReplicator& orders, RelaySender& detours, const ClockMonitor& clock_monitor);

  /// Sends `heartbeat`, and a dry run if one is due.
  void send_heartbeat(std::size_t link_index, const MasterHeartbeat& heartbeat, Timestamp now);
  void on_result(std::size_t link_index, const std::optional<DryRunResult>& result, const Envelope& envelope);
  /// Measures the path on which the peer forwards evidence.
  void on_peer_datagram(const Envelope& envelope) { peer_envelope_ = envelope; }
  /// Returns the worst verdict of the substations with a breaker of the zone at `zone_index` of MasterConfig::zones.
  DryRunVerdict get_zone_verdict(std::size_t zone_index, Timestamp now) const;
  /// Sets MasterStatus::breaker_verdicts.
  void fill_status(MasterStatus& status) const;

 private:
  /// A zone with a breaker at the target.
  struct TargetZone {
    /// In MasterConfig::zones.
    std::size_t zone_index = 0;
    DryRunVerdict verdict;
    /// When the target reached `verdict`.
    Timestamp judged_at;
    /// From the latest page of exceptions that covered the zone, even if it is transient.
    DryRunVerdict reported_verdict{};
    /// The target has not verified the zone's remote records.
    bool needs_records = false;

    /// Returns Verdict::past_deadline if `verdict` is older than `max_age`.
    DryRunVerdict get_verdict(Duration max_age, Timestamp now) const;
  };

  struct RemoteTerminal {
    TerminalId terminal{};
    /// In Target::zones.
    std::size_t target_zone_index = 0;
  };

  struct Target {
    std::vector<TargetZone> zones;
    std::vector<RemoteTerminal> remote_terminals;
    Epoch reported_epoch{};
    std::size_t run_count = 0;
    std::size_t record_turn = 0;
    std::size_t next_hash_index = 0;
    // Monotonic times.
    Duration next_run_at = Duration::min();
    Duration relay_until = Duration::min();
    std::size_t witness_relay_count = 0;
  };

  DryRun make_dry_run(std::size_t link_index, Epoch epoch, Timestamp now);
  /// Appends the newest record of `terminal`, if there is one. Returns false if `run` has no room for it.
  bool try_add_record(TerminalId terminal, DryRun& run) const;
  /// Appends the records that `target` needs to `run`, and sends those that do not fit in runs without an epoch.
  void add_needed_records(NodeId substation, Target& target, DryRun& run, Timestamp now);

  const MasterConfig& config_;
  Endpoint& endpoint_;
  const MasterAuthority& authority_;
  const SubstationLinks& links_;
  const DecisionEngine& engine_;
  const BlockStore& blocks_;
  const OrderReplicator& orders_;
  RelaySender& detours_;
  const ClockMonitor& clock_monitor_;
  /// In the order of the links.
  std::vector<Target> targets_;
  Envelope peer_envelope_;
};

}  // namespace wabp

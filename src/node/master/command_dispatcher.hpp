#pragma once

#include <vector>

#include "node/master/block_store.hpp"
#include "node/master/order_replicator.hpp"
#include "protection/decision/decision_engine.hpp"

namespace wabp {

/// Sends each decision to its target substations until they answer, and logs the decision and its outcome.
class CommandDispatcher {
 public:
  CommandDispatcher(const MasterConfig& config, Endpoint& endpoint, MasterAuthority& authority, SubstationLinks& links,
                    const DecisionEngine& engine, const BlockStore& blocks, const OrderReplicator& orders,
                    RelaySender& detours, LogService& log, const ClockMonitor& clock_monitor);

  void dispatch_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence, Timestamp evidence_at,
                         Timestamp now);
  /// Returns true if the acknowledgement told something new about an open decision.
  bool on_acknowledgement(const Acknowledgement& acknowledgement);
  /// Returns false if the peer's `datagram` commands a breaker that this master would not command.
  bool may_relay(ByteSpan datagram, NodeId substation);
  void on_timer(Timestamp now, Timestamp drained_until);
  /// Closes every open decision, because its times are no longer valid.
  void on_clock_fault();

  /// Returns whether a zone with a terminal at `substation` has a decision that some target has yet to accept.
  bool has_open_decision(NodeId substation) const;
  Timestamp get_next_deadline() const { return next_deadline_; }
  const OutcomeCounters& get_counters() const { return counters_; }

 private:
  /// A holder sends commands; a master that only bids sends staged decisions.
  struct Role {
    Epoch epoch{};
    bool is_holder = false;

    bool operator==(const Role&) const = default;
  };

  struct Target {
    NodeId substation{};
    decltype(ProvenDecision::remote_blocks) remote_blocks;
    std::optional<TargetResult> result;
    /// The first transmission in the current role.
    Timestamp first_sent_at;
    Timestamp next_send_at;
    /// Successive copies take different witnesses.
    std::size_t witness_relay_count = 0;
    /// The substation's fault rule rejected earlier evidence, and the present evidence has not been sent to it.
    bool is_follow_up_due = false;

    /// The substation accepted the command, whether or not an operator inhibits it.
    bool has_accepted() const { return result && is_accepted(result->verdict); }
    bool has_rejected_evidence() const { return result && result->verdict == Verdict::rule_not_satisfied; }
    bool has_final_result() const;
  };

  struct OpenDecision {
    /// A user-provided constructor avoids zeroing 10 KB of inline storage before the first send.
    OpenDecision(const ZoneConfig& zone_config, const Window& window, Timestamp close_time)
        : zone(&zone_config), close_at(close_time) {
      content.decision.window = window;
    }

    const ZoneConfig* zone;
    /// Its epoch, remote blocks and orders are set for each transmission.
    ProvenDecision content;
    StaticVector<Target, kMaxTargetSubstations> targets;
    Timestamp close_at;
    Role role;
    /// The first evidence, for the peer.
    Tick forwarded_tick;
    StaticVector<RecordBlock, kMaxZoneTerminals> forwarded_blocks;
    Timestamp next_forward_at;
    /// False if the decision has waited for authority, which explains a late command.
    bool was_always_holder = true;
    /// A target whose own measurements do not satisfy its interlock needs evidence of a persistent differential.
    bool lacks_persistence = false;
    /// The latest tick that was examined for it.
    Tick examined_tick;

    void set_command_evidence(const Evidence& command_evidence, const BlockStore& blocks);
    Outcome get_outcome() const;
  };

  Role get_role(Timestamp now) const;
  OpenDecision& open_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                              Timestamp evidence_at);
  /// Returns false unless a tick after `tick` trips the same window and breakers.
  bool find_newer_evidence(const OpenDecision& decision, Tick tick, Evidence& evidence) const;
  /// Makes further commands rest on the latest tick that trips. The window and the deadline stay.
  void refresh_evidence(OpenDecision& decision, Timestamp now) const;
  /// The same, once that tick shows a persistent differential.
  void add_persistence(OpenDecision& decision, Timestamp now) const;
  /// Doubles after the deadline, and during a backlog, whose copies would otherwise keep the master saturated.
  Duration get_backoff_interval(Timestamp first_sent_at, Timestamp deadline, Timestamp now) const;
  Duration get_retransmit_interval(const Target& target, Timestamp deadline, Timestamp now) const;
  Timestamp send_copy(const Target& target, const Message& message, Timestamp now);
  /// Sends to the targets that are due. Returns the time after the last direct send.
  Timestamp transmit_decision(OpenDecision& decision, const Role& role, Timestamp now);
  /// Marks in `content` the breakers that the orders in force keep from tripping.
  void apply_orders(const ZoneConfig& zone, ProvenDecision& content) const;
  void forward_evidence(OpenDecision& decision, Timestamp now);
  /// Logs an unconfirmed outcome only if `is_window_closed`, because that entry starts the check of the targets' logs.
  void close_decision(std::size_t index, bool is_window_closed);

  const MasterConfig& config_;
  NodeId peer_;
  Endpoint& endpoint_;
  MasterAuthority& authority_;
  SubstationLinks& links_;
  const DecisionEngine& engine_;
  const BlockStore& blocks_;
  const OrderReplicator& orders_;
  RelaySender& detours_;
  LogService& log_;
  const ClockMonitor& clock_monitor_;
  /// In the order of MasterConfig::zones.
  std::vector<ConfigHash> zone_hashes_;
  /// Of each zone's latest decision since the last clock fault, after which ticks may repeat.
  std::vector<std::optional<Window>> last_windows_;
  std::vector<OpenDecision> open_decisions_;
  Timestamp next_deadline_ = kNever;
  /// Until this monotonic time, some substation may have another fault rule, so retransmissions carry the latest
  /// evidence.
  Duration mixed_rules_until_ = kDistantPast;
  bool has_backlog_ = false;
  OutcomeCounters counters_;
  Message relayed_message_;
};

}  // namespace wabp

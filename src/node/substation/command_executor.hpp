#pragma once

#include "node/substation/failure_initiator.hpp"
#include "node/substation/local_zone.hpp"
#include "node/substation/order_receiver.hpp"
#include "node/substation/station_services.hpp"
#include "node/substation/substation_status.hpp"
#include "protocol/authority/substation_authority.hpp"

namespace wabp {

/// Judges the commands and staged decisions of one area's masters, and trips the breakers once for each window.
/// A valid command waits for the persistence interlock, or for the substation's own record of its tick. It is then
/// judged again in full, so the wait is to authority and orders what a delay in the network is.
class CommandExecutor {
 public:
  struct Execution {
    Window window;
    TargetResult result;
  };

  CommandExecutor(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                  SubstationAuthority& authority, const OrderReceiver& order_receiver,
                  FailureInitiator& failure_initiator, Timestamp started_at);

  /// Adopts `epoch` if the sender proves that it held it.
  std::optional<Verdict> find_epoch_error(const Envelope& envelope, Epoch epoch, const EpochProof& proof,
                                          Timestamp now);
  void on_command(const Envelope& envelope, const Command& command, Timestamp now);
  void on_staged_decision(NodeId master, const ProvenDecision& content, Timestamp now);
  /// Releases the staged decisions whose epoch is held at `now`, and drops those that are executed or expired.
  void process_staged_decisions(Timestamp now);
  void discard_staged_decisions() { staged_decisions_.clear(); }
  /// Executes the waiting commands that the interlock permits, and rejects those that are no longer valid. Starts the
  /// breaker-failure timers of the trips that the driver has retransmitted.
  void process_waiting_commands(Timestamp now);
  /// Call at a clock fault, after which their deadlines mean nothing.
  void reject_waiting_commands(Timestamp now);
  bool has_waiting_command() const;

  /// Continues from a process that had executed no window that is still open.
  void resume_execution() { started_at_ = {}; }

  Epoch get_current_epoch() const { return authority_.get_current_epoch(); }
  const Execution& get_last_execution(std::size_t zone_index) const { return executions_[zone_index].front(); }
  /// Adds this area's verdict counts and alarms.
  void add_status(SubstationStatus& status) const;

 private:
  /// A zone's latest executions, newest first.
  using ExecutionHistory = std::array<Execution, 4>;

  /// A command, or a released staged decision.
  struct Issuance {
    NodeId master{};
    Timestamp issued_at;
    bool was_staged = false;
  };
  struct HeldCommand {
    Issuance issuance;
    ProvenDecision content;
    Timestamp verified_at;
    /// When the interlock last examined a new tick for it, and that tick.
    Timestamp examined_at;
    Tick examined_tick;
    /// FarEndExchange::get_received_count() at the last examination.
    std::uint64_t far_end_record_count = 0;
    /// The verdict if the deadline passes during the wait.
    Verdict wait_reason = Verdict::not_persistent;
    /// Once set, the command no longer waits, and this answers its late copies.
    std::optional<Verdict> final_verdict;
  };

  /// What the breaker-failure timer of a trip needs.
  struct TripSignal {
    TerminalId breaker{};
    Window window;
    TripPhases phases;
    bool is_partial = false;
    Timestamp send_deadline;
  };

  std::optional<std::size_t> find_zone_index(ZoneId zone) const;
  const TargetResult* find_execution(const Window& window) const;
  /// Returns true if the staged decision is no longer needed.
  bool try_release(const ProvenDecision& content, Timestamp now);

  /// Returns the held command of `master` for `zone`, or nullptr.
  HeldCommand* find_held_command(NodeId master, ZoneId zone);
  /// Executes, rejects or holds a decision whose epoch is valid.
  void judge_decision(const Issuance& issuance, const ProvenDecision& content, Timestamp now);
  /// Reports `entry` as the end of the wait of `held`.
  void finish_waiting(HeldCommand& held, CommandEntry& entry);
  void reject_waiting_command(HeldCommand& held, Verdict verdict, Timestamp now);

  CommandEntry make_entry(const Issuance& issuance, const ProvenDecision& content, Timestamp now) const;
  /// Verifies a decision whose epoch is valid, and trips its breakers if the interlock permits that. Sets the verdict
  /// and the evidence of `entry`, and returns whether the command must wait.
  bool execute_decision(const ProvenDecision& content, CommandEntry& entry);
  /// Returns Verdict::executed if `content` is valid at `now`.
  Verdict verify_command(const ProvenDecision& content, Timestamp now, Evidence& evidence) const;
  Verdict trip_breakers(const ZoneConfig& zone, const ZoneSettings& settings, const ProvenDecision& content,
                        const Evidence& evidence, Timestamp now, Timestamp last_timely_time);
  void on_trip_sent(const TripSignal& signal, Timestamp now);
  void process_unsent_trips(Timestamp now);
  /// Checks the invariants of a command that has passed every verification, before it trips anything.
  void check_execution(const ZoneConfig& zone, const ProvenDecision& content, const Evidence& evidence,
                       Timestamp now) const;
  void report_command(const CommandEntry& entry);
  /// Reports the window's execution if there was one, and otherwise `verdict`.
  void send_acknowledgement(NodeId master, const Window& window, Verdict verdict, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  SubstationAuthority& authority_;
  const OrderReceiver& order_receiver_;
  FailureInitiator& failure_initiator_;
  Timestamp started_at_;
  /// In the order of `zones_`.
  std::vector<ExecutionHistory> executions_;
  /// At most one for each zone and master.
  std::vector<ProvenDecision> staged_decisions_;
  std::vector<HeldCommand> held_commands_;
  /// The trips whose first signal could not be sent, at most one for each breaker.
  std::vector<TripSignal> unsent_trips_;
  VerdictCounts verdict_counts_{};
  // Monotonic times.
  Duration invalid_command_alarm_end_ = Duration::min();
  Duration config_mismatch_alarm_end_ = Duration::min();
};

}  // namespace wabp

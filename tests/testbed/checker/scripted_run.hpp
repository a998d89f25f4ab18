#pragma once

#include <gmock/gmock.h>

#include "testbed/checker/checker.hpp"
#include "testbed/record/recorded_network.hpp"

namespace wabp {

inline constexpr Tick kInception = kStart + 2s;
inline constexpr Tick kEvidenceTick = kInception + 3ms;
inline constexpr Timestamp kEvidenceTime = kEvidenceTick + kPathDelay;
inline constexpr Timestamp kEnd = kStart + 10s;
inline constexpr Window kWindow{kWestLine, 1, kInception};

/// One decision from its frames to its acknowledgements. The defaults describe a correct one.
struct ScriptedTrip {
  Decision decision{kWindow, {TerminalId{0}, TerminalId{1}}};
  std::vector<NodeId> targets{kWest, kMiddle};
  Epoch epoch = kPrimaryEpoch;
  Tick evidence_tick = kEvidenceTick;
  Duration command_delay = kPathDelay;
  /// How much later than the truth the master states its last required frame.
  Duration evidence_time_error{};
  bool is_staged = false;
  bool is_command_sent = true;
  bool are_frames_delivered = true;
  Verdict verdict = Verdict::executed;
};

inline const ScriptedTrip kBreakerFailureTrip{
    .decision = {{kBreakerFailure, 2, kInception + 132ms}, {TerminalId{0}, TerminalId{2}}},
    .evidence_tick = kInception + 132ms};

/// A run with one fault on the west line, whose traffic and logs each test scripts.
class ScriptedRun : public testing::Test, protected RecordedNetwork {
 protected:
  ScriptedRun();

  void add_leader_term(Epoch epoch = kPrimaryEpoch, Timestamp from = kStart - 1s, Timestamp until = kEnd);
  void add_trip(const ScriptedTrip& trip = {});
  void add_refusal(NodeId reporter, const Refusal& refusal, Timestamp time = kInception + 90ms);
  InjectedEvent& add_event(InjectedAction action, NodeId target, Timestamp at);
  /// Kills `node`, archives its log and restarts it.
  InjectedEvent& restart_node(NodeId node, Timestamp at);
  /// Returns the first entry of a substation's log.
  CommandEntry& get_command_entry(NodeId substation) { return std::get<CommandEntry>(logs[substation].entries.at(0)); }

  /// Signs `order`, and makes its key that of the first area's operator.
  OrderEntry make_order_entry(const OperatorOrder& order);
  Report check_record(const CheckOptions& options = {});
  void expect_violation(Promise promise, const std::string& text, const CheckOptions& options = {});
  /// Returns the report.
  Report expect_no_violation(const CheckOptions& options = {.is_strict = true});

  RunRecord record;
  std::map<NodeId, LogContents> logs;
};

void PrintTo(const Violation& violation, std::ostream* stream);

}  // namespace wabp

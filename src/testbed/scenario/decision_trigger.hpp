#pragma once

#include <optional>

#include "common/core/node.hpp"
#include "testbed/network/network_change.hpp"

namespace wabp {

/// What happens to the watched master's datagrams, starting with the one that fires the trigger: they are dropped
/// (`kill`), withheld until the master resumes (`pause`), or transmitted as usual (`none`).
enum class TriggerEffect : std::uint8_t { none, kill, pause };
BOOST_DESCRIBE_ENUM(TriggerEffect, none, kill, pause)

/// The value of `scope` in a kill, restart or pause: the daemon alone, or also a master's watchdog.
enum class FailureScope : std::uint8_t { process, host };
BOOST_DESCRIBE_ENUM(FailureScope, process, host)

/// An event with `on = "decision"` that waits for a master to send its next decision.
struct DecisionTrigger {
  std::uint32_t id = 0;
  NodeId master{};
  /// Decisions for windows that start outside this range are ignored.
  Tick earliest_window_start;
  std::optional<Tick> latest_window_start;
  /// How many datagrams pass, counted from the first one of the decision.
  std::uint32_t sent_count = 0;
  TriggerEffect effect = TriggerEffect::none;
  /// For a testbed in which fire_trigger() takes time: add this to the master's network model, with `from` set to the
  /// firing time, before transmitting the datagram. The executor adds it again, which has no further effect.
  std::optional<NetworkChange> cut;
  FailureScope scope = FailureScope::process;
  /// The event is for the holder, so the trigger ends without an effect once `master` shows that it is not.
  bool requires_authority = false;
};
BOOST_DESCRIBE_STRUCT(DecisionTrigger, (),
                      (id, master, earliest_window_start, latest_window_start, sent_count, effect, cut, scope,
                       requires_authority))

enum class TriggerOutcome : std::uint8_t { waiting, fired, not_holder };
BOOST_DESCRIBE_ENUM(TriggerOutcome, waiting, fired, not_holder)

/// Finds the datagram at which a trigger fires.
class DecisionDetector {
 public:
  explicit DecisionDetector(DecisionTrigger trigger) : trigger_(std::move(trigger)) {}

  const DecisionTrigger& get_trigger() const { return trigger_; }

  /// Takes each datagram that the watched master sends. A trigger fires just before `datagram`.
  TriggerOutcome observe_datagram(ByteSpan datagram);

 private:
  TriggerOutcome classify_datagram(ByteSpan datagram) const;

  DecisionTrigger trigger_;
  std::uint32_t observed_count_ = 0;
  /// The receiver and the sequence number of the last counted datagram.
  std::pair<NodeId, std::uint64_t> last_identity_;
};

}  // namespace wabp

#pragma once

#include <map>
#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"
#include "node/substation/substation_snapshot.hpp"
#include "protocol/timing/offset_bound.hpp"

namespace wabp {

/// Probes the far ends of this substation's branches, to supervise the direct paths and to prove that their clocks are
/// under a cycle from this one; see docs/internals/clocks.md. It counts silence in heartbeats, so neither a clock step
/// nor a pause raises the alarm.
class FarEndMonitor {
 public:
  /// No other member function allocates, except make_snapshot().
  FarEndMonitor(const SubstationConfig& config, const ClockReading& start);

  void add_clock_reading(const ClockReading& clock, Duration step) { drift_.add_reading(clock, step); }
  /// Returns `records`, with VoltageAngle::make_unproven() at each branch with a far end whose offset is unproven.
  /// `records` and the result must stay valid until the next call.
  std::span<const TerminalRecord> mark_records(Tick tick, std::span<const TerminalRecord> records);

  /// Call it every kHeartbeatInterval.
  void send_due_probes(MessageSender& sender, Timestamp now);
  void on_probe(const Envelope& envelope, const ClockProbe& probe, MessageSender& sender, Timestamp now) const;
  void on_answer(const Envelope& envelope, const ClockAnswer& answer);
  bool has_unreachable_far_end() const;
  /// Returns whether the local voltage towards `far_substation` was opposed to that end's own. If the two were never
  /// compared, it returns whether it is opposed to that of every other far end that was.
  bool may_have_reversed_vt(NodeId far_substation) const;

  std::vector<SubstationSnapshot::OffsetMargin> make_snapshot() const;
  void restore_snapshot(std::span<const SubstationSnapshot::OffsetMargin> margins);

 private:
  struct LocalTerminal {
    ZoneId zone{};
    /// In SubstationConfig::terminals.
    std::size_t index = 0;
  };

  struct FarEnd {
    /// Of the branches that end at both substations.
    std::vector<LocalTerminal> terminals;
    /// The masters and witnesses that both substations can reach.
    std::vector<NodeId> relays;
    std::size_t relayed_count = 0;
    /// The time since the last answer that can only have come directly.
    Duration silence{};
    OffsetBound offset;
    /// Whether the ends' voltage angles are opposed; empty until they have been compared.
    std::optional<bool> is_opposed;
    bool was_last_angle_opposed = false;
  };

  void add_branch(const SubstationConfig& config, const ZoneConfig& zone, NodeId far_substation);
  /// Returns the most accurate known angle at `checkpoint_tick`, of `zone` or else of any branch to `far_end`.
  std::optional<BranchAngle> find_angle(const FarEnd& far_end, Tick checkpoint_tick,
                                        std::optional<ZoneId> zone = std::nullopt) const;

  std::map<NodeId, FarEnd> far_ends_;
  DriftAccumulator drift_;
  /// Under this drift total every far end's offset is proven. A change of any bound resets it to 0.
  Duration proven_drift_total_{};
  bool is_60_hz_;
  /// The latest arguments of mark_records().
  Tick tick_;
  std::span<const TerminalRecord> records_;
  std::vector<TerminalRecord> marked_records_;
};

}  // namespace wabp

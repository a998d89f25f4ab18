#pragma once

#include <map>

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// Proves that a substation did not execute a decision whose outcome is unconfirmed. The proof is the whole log of an
/// incarnation that began before the window, because the end of an incarnation can lose entries.
class OutcomeResolver {
 public:
  /// Call it for each batch that arrives from `substation`.
  void record_incarnation(NodeId substation, Incarnation incarnation);
  /// Notes that every recorded incarnation began before `time`, a trusted clock reading or kNever. `monotonic` is
  /// the present on a clock that never steps.
  void date_incarnations(Timestamp time, Timestamp monotonic);

  /// Returns false if the log of `substation` cannot resolve `outcome`. Otherwise the caller must request that log.
  bool add_outcome(NodeId substation, const OutcomeEntry& outcome);
  /// Notes that a batch has completed the latest request for the log of `substation`.
  void on_log_end(NodeId substation);
  /// Returns the outcomes that are now proven, as Outcome::late with the substation in place of the master. `store`
  /// must hold the batches that have arrived.
  std::vector<OutcomeEntry> take_late_outcomes(LogStore& store);

 private:
  struct Source {
    std::optional<Incarnation> incarnation;
    Timestamp began_before = kNever;
    /// `clock_offset_` at that reading.
    Duration clock_offset{};
    std::vector<OutcomeEntry> outcomes;
  };

  std::map<NodeId, Source> sources_;
  Timestamp last_trusted_time_;
  /// That time minus the monotonic one.
  Duration clock_offset_{};
  std::vector<NodeId> undated_sources_;
  std::vector<std::pair<NodeId, OutcomeEntry>> answered_outcomes_;
};

}  // namespace wabp

#pragma once

#include "node/master/substation_links.hpp"
#include "protection/rule/dead_station_store.hpp"

namespace wabp {

/// The part of a master that turns the far ends' reports into decisions and refusals of its dead-station zones.
class DeadStationStage {
 public:
  /// All arguments must outlive the stage. No member function allocates.
  DeadStationStage(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender,
                   DecisionListener& listener);

  /// Both return false for an unexpected message.
  bool on_report(const Envelope& envelope, const DeadStationReport& report, Timestamp now);
  bool on_peer_message(const StationHeard& message, Timestamp now);
  /// Reports the refusals that are due. Every datagram received before `drained_until` has been passed on.
  void on_timer(Timestamp drained_until);
  void on_clock_fault();

 private:
  struct Zone {
    DeadStationStore store;
    Timestamp peer_heard_at;
    Tick newest_tick;
    Tick newest_complete_tick;
    /// The next tick to search for a candidate; Tick::max() if all have been.
    Tick unsearched_tick = Tick::max();
    /// The start of the latest decision, and of the latest decision or refusal.
    Tick decided_start;
    Tick reported_start;
    std::optional<Refusal> candidate;
  };

  Zone* find_zone(ZoneId zone);
  bool is_station_heard(const Zone& zone, Timestamp now) const;
  void decide_tick(Zone& zone, Tick tick, Timestamp received_at, Timestamp now);
  void search_candidate(Zone& zone, Tick tick);
  void refuse_candidate(Zone& zone);

  const AreaConfig& area_;
  NodeId peer_;
  const SubstationLinks& links_;
  MessageSender& sender_;
  DecisionListener& listener_;
  std::vector<Zone> zones_;
  /// Some zone has a candidate or an unsearched tick.
  bool has_pending_zone_ = false;
};

}  // namespace wabp

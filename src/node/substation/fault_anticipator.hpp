#pragma once

#include <span>
#include <vector>

#include "node/substation/local_zone.hpp"
#include "node/substation/station_services.hpp"

namespace wabp {

/// Finds the ticks whose records may complete a decision on one of an area's zones, for a FaultNotice.
class FaultAnticipator {
 public:
  /// `station` and `zones` must outlive it.
  FaultAnticipator(const StationServices& station, const std::vector<LocalZone>& zones)
      : station_(station), zones_(zones), suspicions_(zones.size()) {}

  /// Returns the targets of the zones whose suspected fault begins at `tick`, or whose trip delay expires then.
  StaticVector<NodeId, kMaxStagedTargets> find_due_targets(Tick tick, std::span<const TerminalRecord> records);

 private:
  /// A run of ticks at which a zone seemed faulted.
  struct Suspicion {
    Tick last_tick;
    Tick decision_tick = Tick::max();
  };

  bool is_suspected(const LocalZone& zone, Tick tick, std::span<const TerminalRecord> records, bool is_running) const;

  const StationServices& station_;
  const std::vector<LocalZone>& zones_;
  /// Indexed like `zones_`.
  std::vector<Suspicion> suspicions_;
};

}  // namespace wabp

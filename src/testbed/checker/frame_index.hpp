#pragma once

#include <map>

#include "testbed/record/traffic_record.hpp"

namespace wabp {

/// When the network delivered the frames around each window.
class FrameIndex {
 public:
  /// `traffic` must outlive the index.
  explicit FrameIndex(const TrafficRecord& traffic);

  /// Returns kNever if a record that `substation` has in `zone` was dropped or never sent, and nullopt if the run's
  /// record does not tell. It ignores deliveries before `earliest`.
  std::optional<Timestamp> find_delivery(ZoneId zone, NodeId substation, NodeId master, Tick tick,
                                         Timestamp earliest = {}) const;

 private:
  std::map<std::pair<NodeId, NodeId>, std::multimap<Tick, const FrameTrace*>> traces_;
  std::chrono::milliseconds max_trace_length_{};
};

}  // namespace wabp

#pragma once

#include "operations/events/master_event_log.hpp"
#include "operations/outstation/outstation.hpp"

namespace wabp {

/// Passes a master's events and state to its text log and, if it has one, to its outstation.
class EventPublisher {
 public:
  /// `config` and `feed` must outlive the publisher. Each `now` is a monotonic time. Throws InputError.
  EventPublisher(const MasterDaemonConfig& config, EventFeed& feed, Duration now);

  /// Call it every kStatusInterval with the latest status.
  void publish_events(const MasterStatus& status, Duration now);

  const std::optional<Outstation>& get_outstation() const { return outstation_; }

 private:
  void update_state(const MasterStatus& status, Duration now);

  AreaCatalog catalog_;
  MasterEventLog event_log_;
  std::optional<Outstation> outstation_;
  Duration started_at_;
  /// When MasterStatus::time last changed, and when the area last had a holder.
  Duration sampled_at_;
  Duration holder_seen_at_;
  Timestamp status_time_;
  PointUpdate update_;
};

}  // namespace wabp

#pragma once

#include "operations/events/master_event_log.hpp"
#include "operations/outstation/outstation.hpp"

namespace wabp {

/// Passes a master's events and state to its text log and, if it has one, to its outstation.
class EventPublisher {
 public:
  /// `config` and `feed` must outlive the publisher, and `log` is the master's own. Each `now` is a monotonic time.
  /// Throws InputError.
  EventPublisher(const MasterDaemonConfig& config, const HistorySource& log, EventFeed& feed, Duration now);

  /// Call it every kStatusInterval with the latest status.
  void publish_events(const MasterStatus& status, Duration now);

  const std::optional<Outstation>& get_outstation() const { return outstation_; }
  /// Any thread: returns the published refusals that only substations have reported, and so no master has counted.
  std::uint64_t get_substation_refusal_count() const { return substation_refusal_count_; }

 private:
  void update_state(const MasterStatus& status, Duration now);
  /// Returns whether the outstation's clients must be told of lost events now.
  bool detect_event_loss(const LogStatus& log);

  AreaCatalog catalog_;
  EventFeed& feed_;
  MasterEventLog event_log_;
  std::optional<Outstation> outstation_;
  Duration started_at_;
  /// When MasterStatus::time last changed, and when the area last had a holder.
  Duration sampled_at_;
  Duration holder_seen_at_;
  Timestamp status_time_;
  PointUpdate update_;
  /// The points that were on in the latest sample and, if that is the first after a pause, in the one before it.
  std::optional<std::vector<PointAddress>> sampled_addresses_;
  std::optional<std::vector<PointAddress>> addresses_before_pause_;
  bool has_served_state_ = false;
  std::atomic<std::uint64_t> substation_refusal_count_ = 0;
};

}  // namespace wabp

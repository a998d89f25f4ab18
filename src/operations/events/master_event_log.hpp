#pragma once

#include <boost/circular_buffer.hpp>

#include "node/master/master_status.hpp"
#include "operations/events/fault_tracker.hpp"
#include "operations/events/refusal_verifier.hpp"
#include "protocol/replication/event_feed.hpp"

namespace wabp {

/// Returns a substation's own alarms and the master's about it, without those that only repeat an order. While it is
/// unreachable, its own are `last_known_alarms`.
AlarmSet get_substation_alarms(const SubstationLinkStatus& link, AlarmSet last_known_alarms);

/// Writes a master's faults, orders and alarms, and the alarms, lockouts and failed inputs of its substations, to the
/// text log.
class MasterEventLog {
 public:
  /// Bytes for the EventFeed: about 1,500 line trips.
  static constexpr std::size_t kFeedCapacity = std::size_t{1} << 20U;

  /// `log` is the master's own. Its catalog and `feed` must outlive the object. The functions' `now` is a monotonic
  /// time.
  MasterEventLog(const HistorySource& log, EventFeed& feed, Duration now);
  MasterEventLog(const MasterEventLog&) = delete;
  /// Logs the remaining entries.
  ~MasterEventLog();

  /// Returns the faults that it has logged.
  std::vector<FaultEvent> log_entries(Duration now);
  void log_alarms(const MasterStatus& status, Duration now);

  /// Returns whether events have been lost since the previous call: by an overflow of the feed, by a restart, or by
  /// the merge of a fault from before the start.
  bool take_loss_flag() { return std::exchange(has_lost_events_, false); }

 private:
  void add_verified_refusals(const VerifiedRefusals& verified, Duration now);
  void detect_merged_losses(Duration now);
  void log_entry(const LogEntry& entry);
  void log_conditions(const SubstationLinkStatus& link);

  const AreaCatalog& catalog_;
  EventFeed& feed_;
  Duration started_at_;
  FaultTracker faults_{catalog_};
  RefusalVerifier refusal_verifier_;
  bool has_lost_events_ = false;
  bool has_seen_earlier_history_ = false;
  /// Present until that loss has been signaled.
  std::optional<Duration> earlier_event_merged_at_;
  /// An order arrives from the operator, the peer and the peer's log.
  boost::circular_buffer<decltype(SignedOrder::signature)> logged_orders_{4 * kTrackedOrderCount};
  AlarmSet logged_alarms_;
  std::map<NodeId, AlarmSet> logged_substation_alarms_;
  std::map<NodeId, CoreReport> logged_conditions_;
};

}  // namespace wabp

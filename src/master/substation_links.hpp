#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <vector>

#include "master/master_status.hpp"
#include "timing/clock_monitor.hpp"

namespace wabp {

/// Tracks what a master hears from each substation, and sends each its heartbeat.
class SubstationLinks {
 public:
  SubstationLinks(const MasterConfig& config, MessageSender& sender, const ClockMonitor& clock_monitor);

  std::size_t get_link_count() const { return links_.size(); }
  std::uint64_t get_zone_digest(std::size_t index) const { return links_[index].zone_digest; }

  /// The index also identifies the substation in the ClockMonitor.
  std::optional<std::size_t> find_index(NodeId substation) const {
    const auto entry = indices_.find(substation);
    return entry == indices_.end() ? std::nullopt : std::optional(entry->second);
  }

  /// Returns the measured one-way delay, or nullopt if frames are not arriving.
  std::optional<Duration> find_path_delay(NodeId substation, Timestamp now) const;

  /// Returns an upper bound on the start of every refusal of `substation` that becomes final before `deadline`.
  Timestamp get_refusal_bound(NodeId substation, Timestamp deadline) const;

  /// Returns the tick of the last frame if every substation has become unreachable.
  std::optional<Tick> find_silence_start(Timestamp now) const;

  void on_frame(std::size_t index, Tick tick);
  void on_heartbeat(std::size_t index, const SubstationHeartbeat& heartbeat, const Envelope& envelope);
  void on_clock_fault();
  /// Treats each substation that has sent no frame as one that has just become unreachable.
  void assume_outage(Timestamp now);
  /// Adds a RestartNotice to the first heartbeats of each restarted substation. The log ended at `history_tick`.
  void announce_restart(Tick history_tick);

  /// Sends the next few heartbeats; `heartbeat` has the fields that are the same for all substations.
  void send_heartbeats(MasterHeartbeat heartbeat, const CoverageNotice& coverage, Timestamp now);
  /// Makes the next round of heartbeats start now and run at the highest rate.
  void expedite_heartbeats();
  Timestamp get_next_send_time() const { return next_send_at_; }
  /// Ordinary heartbeats wait for an event that wakes the master anyway.
  Timestamp get_next_deadline() const { return expedited_count_ > 0 ? next_send_at_ : next_send_at_ + 500us; }

  void fill_status(std::vector<SubstationLinkStatus>& statuses, Timestamp now) const;

 private:
  struct Link {
    NodeId substation{};
    std::uint64_t zone_digest = 0;
    /// The latest unbroken run of frames.
    Tick first_tick;
    Tick last_tick;
    /// The end of the previous run; Tick{} if there was none.
    Tick previous_last_tick;
    /// Indexes of the substations that share a zone with this one, and its own.
    std::set<std::size_t> neighbors;
    /// The latest unbroken interval in which the heartbeats show that the substation wrote no refusal.
    Timestamp no_refusal_from;
    Timestamp no_refusal_until;
    AlarmSet alarms;
    CoreReport cores;
    bool has_config_mismatch = false;
    /// A substation distrusts its clock from its start until it hears a master.
    bool has_reported_clock_fault = false;
    int pending_restart_notice_count = 0;
    int pending_coverage_notice_count = 0;
  };

  /// Tells a substation that may have restarted which part of the time before its start this master has reported.
  void send_restart_notices(Link& link, const CoverageNotice& coverage, bool is_reachable, Timestamp now);
  /// Tells a substation that has restarted or has a wrong clock when neither it nor a neighbor could have seen a fault
  /// in its zones.
  void send_outage_notice(const Link& link, Timestamp now);

  const TimingSettings& timing_;
  MessageSender& sender_;
  const ClockMonitor& clock_monitor_;
  boost::unordered_flat_map<NodeId, std::size_t> indices_;
  std::vector<Link> links_;
  std::size_t next_index_ = 0;
  std::size_t expedited_count_ = 0;
  Timestamp next_send_at_;
  RestartNotice restart_notice_;
};

}  // namespace wabp

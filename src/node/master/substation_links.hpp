#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "node/master/master_status.hpp"
#include "protocol/timing/clock_monitor.hpp"

namespace wabp {

/// Tracks what a master hears from each substation, and schedules their heartbeats and path probes.
class SubstationLinks {
 public:
  SubstationLinks(const MasterConfig& config, MessageSender& sender, const ClockMonitor& clock_monitor);

  std::size_t get_link_count() const { return links_.size(); }
  NodeId get_substation(std::size_t index) const { return links_[index].substation; }
  /// Each zone whose settings are the substation's alternate ones counts with the substation's main settings.
  std::uint64_t get_zone_digest(std::size_t index) const {
    return links_[index].zone_digest ^ links_[index].alternate_mask;
  }
  const std::vector<std::uint32_t>& get_zone_hashes(std::size_t index) const { return links_[index].zone_hashes; }
  bool has_config_mismatch(std::size_t index) const { return links_[index].has_config_mismatch; }

  /// The index also identifies the substation in the ClockMonitor.
  std::optional<std::size_t> find_index(NodeId substation) const {
    const auto entry = indices_.find(substation);
    return entry == indices_.end() ? std::nullopt : std::optional(entry->second);
  }

  /// Returns whether a heartbeat of `substation` has recently arrived.
  bool is_heard(NodeId substation) const {
    return clock_monitor_.get_monotonic_time() < links_[indices_.at(substation)].heartbeat_expiry;
  }

  /// Returns the measured one-way delay, or nullopt if frames are not arriving.
  std::optional<Duration> find_path_delay(NodeId substation, Timestamp now) const;

  /// Returns the upper bound that the heartbeats of `substation` give on the start of each of its refusals that becomes
  /// final before `deadline`.
  Timestamp get_refusal_bound(NodeId substation, Timestamp deadline) const;

  /// Returns the latest unbroken run of frames in which no reading was invalid for over kMaxBridgedGap, and no zone
  /// picked up that this master lacks.
  TickInterval get_frame_run(std::size_t index) const {
    const Link& link = links_[index];
    const TickInterval limit = link.unshared_quiet_interval.value_or(TickInterval{Tick{}, Tick::max()});
    return {std::max(link.measured_from, limit.from), std::min(link.get_measured_until(), limit.until)};
  }

  /// Returns MasterHeartbeat::no_report_from, as far as this master's logged reports set it.
  Tick get_no_report_from(std::size_t index) const;

  /// Returns whether most of the area's own substations with a recent heartbeat report Alarm::no_holder.
  bool is_holder_unheard() const;
  /// Returns whether a substation with a recent heartbeat has another command deadline or window length.
  bool has_deadline_mismatch() const;
  bool has_small_path_mtu(NodeId substation) const { return links_[indices_.at(substation)].has_small_path_mtu; }
  bool has_alternate_settings(NodeId substation) const {
    return links_[indices_.at(substation)].has_alternate_settings;
  }

  /// Returns whether `tick` is the substation's newest, and these are its first records.
  bool on_records(std::size_t index, Tick tick, std::span<const TaggedRecord> records, Timestamp received_at);
  void on_heartbeat(std::size_t index, const SubstationHeartbeat& heartbeat, const Envelope& envelope);
  void on_clock_fault();
  void end_frame_runs();
  /// Notes that no breaker log may hold the report of `window` of `zone`, so that it depends on this master's disk.
  void on_sole_report(const ZoneConfig& zone, const Window& window);
  /// Notes a report of a window that closes at `close_time`, and that the log of `substation` may lack.
  void on_unshared_report(NodeId substation, Timestamp close_time);

  /// Returns the index of the substation whose heartbeat is due, and sets the fields of `heartbeat` that depend on it.
  /// Unless `is_report_durable`, its `reported_until` counts reports that are still in memory.
  std::size_t fill_next_heartbeat(MasterHeartbeat& heartbeat, bool is_report_durable, Timestamp now,
                                  Timestamp evaluated_until);
  void send_due_path_probe(std::size_t index, Timestamp now);
  void on_path_probe(std::size_t index);
  /// Makes the next round of heartbeats start now and run at the highest rate.
  void expedite_heartbeats();
  Timestamp get_next_send_time() const { return clock_monitor_.to_timestamp(next_send_at_); }
  /// Ordinary heartbeats wait for an event that wakes the master anyway.
  Timestamp get_next_deadline() const { return get_next_send_time() + (expedited_count_ > 0 ? 0us : 500us); }

  void fill_status(std::vector<SubstationLinkStatus>& statuses, Timestamp now) const;

 private:
  struct Link {
    Tick get_measured_until() const { return last_tick > last_unmeasured_tick ? last_tick : previous_measured_tick; }
    bool has_unknown_lockouts() const {
      return cores.has_condition(CoreCondition::lockouts_unknown, 0, reported_terminal_count);
    }
    void update_alternate_mask(const SubstationHeartbeat& heartbeat);
    void start_frame_run(Tick tick) {
      first_tick = last_tick = measured_from = tick;
      last_unmeasured_tick = previous_measured_tick = {};
    }

    NodeId substation{};
    std::uint64_t zone_digest = 0;
    std::uint64_t alternate_mask = 0;
    /// The list of MasterHeartbeat::zone_hashes.
    std::vector<std::uint32_t> zone_hashes;
    std::size_t next_hash_index = 0;
    /// For each of those, AlternateHashes::difference if it is the substation's alternate hash, and otherwise 0.
    std::vector<std::uint64_t> alternate_differences;
    std::optional<TickInterval> unshared_quiet_interval;
    /// The latest unbroken run of frames.
    Tick first_tick;
    Tick last_tick;
    /// The latest frame with an invalid reading.
    Tick last_unmeasured_tick;
    /// The latest tick before `last_tick` whose readings were all valid.
    Tick previous_measured_tick;
    /// The start of get_frame_run().
    Tick measured_from;
    /// The latest frame's receive time minus its tick.
    Duration frame_age{};
    /// Monotonic: the end of the latest window of on_sole_report(), and MasterHeartbeat::no_report_from.
    Duration sole_report_until = kDistantPast;
    Duration no_report_from = kDistantPast;
    /// For the next heartbeat.
    RecordingRequestList recording_requests;
    /// The latest unbroken interval in which the heartbeats show that the substation wrote no refusal.
    Timestamp no_refusal_from;
    Timestamp no_refusal_until;
    /// Monotonic, so that it holds under a wrong clock.
    Duration heartbeat_expiry = Duration::min();
    /// Monotonic.
    Duration next_probe_at{};
    int unanswered_probe_count = 0;
    /// The latest heartbeat shows that this master's small datagrams arrive.
    bool is_master_heard = false;
    AlarmSet alarms;
    CoreReport cores;
    /// The size of list_reported_terminals().
    std::size_t reported_terminal_count = 0;
    std::uint32_t key_ring_digest = 0;
    std::optional<NodeId> duplicate_master;
    bool has_small_path_mtu = false;
    bool has_config_mismatch = false;
    bool has_deadline_mismatch = false;
    bool has_alternate_settings = false;
  };

  const TimingSettings& timing_;
  /// The links of the tie substations follow these.
  std::ptrdiff_t own_link_count_;
  MessageSender& sender_;
  const ClockMonitor& clock_monitor_;
  boost::unordered_flat_map<NodeId, std::size_t> indices_;
  std::vector<Link> links_;
  std::size_t next_index_ = 0;
  std::size_t expedited_count_ = 0;
  /// Monotonic.
  Duration next_send_at_ = kDistantPast;
};

}  // namespace wabp

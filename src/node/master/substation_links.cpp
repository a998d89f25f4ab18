#include "node/master/substation_links.hpp"

#include "common/core/equipment_ports.hpp"
#include "protection/rule/config_hash.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

constexpr Duration kExpeditedSpacing = 15us;
/// A longer gap between frames breaks a run.
constexpr Duration kMaxFrameGap = 55ms;
/// Urgent frames overtake routine ones in a congested network. An older tick breaks a run.
constexpr Duration kMaxFrameReordering = 150ms;
/// Coverage begins this long after the start of a run, and thus not before its first frame has arrived.
constexpr Duration kMaxRunStartAge = kCheckpointInterval;
constexpr Duration kReachabilityTimeout = 150ms;
/// A fault has one report, although its pickup lasts for several windows.
constexpr Duration kReportedPickupLength = 1s;
constexpr Duration kPathProbeInterval = 2s;
constexpr Duration kPathProbeRetryInterval = 75ms;
/// Random loss of 10% in each direction exceeds it at one probe in 600,000.
constexpr int kMaxUnansweredProbeCount = 8;

}  // namespace

SubstationLinks::SubstationLinks(const MasterConfig& config, MessageSender& sender, const ClockMonitor& clock_monitor)
    : timing_(config.area.timing),
      own_link_count_(std::ssize(config.area.substations)),
      sender_(sender),
      clock_monitor_(clock_monitor) {
  for (const auto* substations : {&config.area.substations, &config.area.tie_substations}) {
    for (const NodeId substation : *substations) {
      indices_.emplace(substation, links_.size());
      links_.push_back(
          {.substation = substation,
           .reported_terminal_count = list_reported_terminals(config.zones, config.area.id, substation).size()});
    }
  }
  for (const ZoneConfig& zone : config.zones) {
    std::vector<ZoneTerminal> members = zone.terminals;
    members.insert(members.end(), zone.breakers.begin(), zone.breakers.end());
    const ConfigHash config_hash = compute_config_hash(zone, zone.settings);
    for (const NodeId substation : get_substations(members)) {
      const std::uint64_t hash = to_underlying(config_hash) ^ compute_breaker_mask(zone, substation);
      Link& link = links_[indices_.at(substation)];
      link.zone_digest ^= hash;
      link.zone_hashes.push_back(static_cast<std::uint32_t>(hash));
    }
  }
  for (Link& link : links_) {
    std::ranges::sort(link.zone_hashes);
    link.alternate_differences.resize(link.zone_hashes.size());
  }
  for (std::ptrdiff_t index = 0; index < std::ssize(links_); ++index) {
    links_[index].next_probe_at = clock_monitor.get_monotonic_time() + kPathProbeInterval * index / std::ssize(links_);
  }
}

std::optional<Duration> SubstationLinks::find_path_delay(NodeId substation, Timestamp now) const {
  const std::optional<std::size_t> index = find_index(substation);
  return index && now - links_[*index].last_tick <= kMaxFrameGap ? clock_monitor_.get_inbound_delay(*index)
                                                                 : std::nullopt;
}

Timestamp SubstationLinks::get_refusal_bound(NodeId substation, Timestamp deadline) const {
  const Link& link = links_[*find_index(substation)];
  return deadline > link.no_refusal_until ? deadline : link.no_refusal_from;
}

bool SubstationLinks::is_holder_unheard() const {
  int balance = 0;
  for (const Link& link : std::span(links_.begin(), links_.begin() + own_link_count_)) {
    if (clock_monitor_.get_monotonic_time() < link.heartbeat_expiry) {
      balance += link.alarms.contains(Alarm::no_holder) ? 1 : -1;
    }
  }
  return balance > 0;
}

bool SubstationLinks::has_deadline_mismatch() const {
  return std::ranges::any_of(links_, [this](const Link& link) {
    return link.has_deadline_mismatch && clock_monitor_.get_monotonic_time() < link.heartbeat_expiry;
  });
}

bool SubstationLinks::on_records(std::size_t index, Tick tick, std::span<const TaggedRecord> records,
                                 Timestamp received_at) {
  Link& link = links_[index];
  const Tick previous_tick = link.last_tick;
  // The ticks of a clock that is behind would cover the outage before them, so a run starts by this master's clock.
  const Tick earliest_start = to_tick(received_at - kMaxRunStartAge);
  if (tick - link.last_tick > kMaxFrameGap || link.last_tick - tick > kMaxFrameReordering) {
    link.start_frame_run(tick);
    link.first_tick = link.measured_from = std::max(tick, earliest_start);
  } else if (tick > link.last_tick) {
    link.previous_measured_tick = link.get_measured_until();
    link.last_tick = tick;
  }
  if (std::ranges::any_of(records, &TerminalRecord::is_unmeasured, &TaggedRecord::record)) {
    link.last_unmeasured_tick = std::max(link.last_unmeasured_tick, tick);
  }
  if (link.last_unmeasured_tick > link.previous_measured_tick && tick > link.previous_measured_tick + kMaxBridgedGap) {
    link.measured_from = std::max({link.measured_from, link.last_unmeasured_tick, earliest_start});
  }
  // After a backward step, a substation measures nothing until its next tick is new, so only the frames' age jumps.
  const Duration age = received_at - tick;
  if (age - std::exchange(link.frame_age, age) > kMaxBridgedGap && link.alarms.contains(Alarm::clock_fault)) {
    link.measured_from = std::max(link.measured_from, earliest_start);
  }
  // However short a restart is, it loses the timers and the reference of the direction elements.
  if (!records.empty() && records.front().record.monitor_state.is_starting) {
    link.measured_from = std::max({link.measured_from, tick, earliest_start});
  }
  return link.last_tick != previous_tick;
}

void SubstationLinks::Link::update_alternate_mask(const SubstationHeartbeat& heartbeat) {
  alternate_mask = 0;
  if (std::ranges::count(heartbeat.zone_digests, zone_digest) > 0) {
    return;
  }
  const std::span page = as_span(heartbeat.alternate_hashes);
  for (std::size_t index = 0; index < zone_hashes.size(); ++index) {
    if (is_key_in_page_range(heartbeat.alternate_hashes, zone_hashes[index], &AlternateHashes::alternate_hash)) {
      const auto match = std::ranges::find(page, zone_hashes[index], &AlternateHashes::alternate_hash);
      alternate_differences[index] = match != page.end() ? match->difference : 0;
    }
    alternate_mask ^= alternate_differences[index];
  }
}

void SubstationLinks::on_heartbeat(std::size_t index, const SubstationHeartbeat& heartbeat, const Envelope& envelope) {
  Link& link = links_[index];
  const bool may_refuse = heartbeat.alarms.contains(Alarm::no_holder) || heartbeat.has_recent_refusal;
  if (may_refuse || heartbeat.alarms.contains(Alarm::clock_fault) || envelope.sent_at > link.no_refusal_until) {
    link.no_refusal_from = envelope.received_at;
    link.no_refusal_until = {};
  }
  if (!may_refuse) {
    link.no_refusal_until =
        std::min(envelope.sent_at, envelope.received_at) + kHeartbeatLifetime + timing_.command_deadline;
  }
  link.heartbeat_expiry = clock_monitor_.get_monotonic_time() + kReachabilityTimeout;
  link.is_master_heard = heartbeat.inbound_delay.has_value();
  link.alarms = heartbeat.alarms;
  const CoreReport previous_cores = std::exchange(link.cores, heartbeat.cores);
  // A lockout stands until the substation knows that it has ended. A mismatch numbers the terminals differently.
  if (link.has_unknown_lockouts() && !link.has_config_mismatch) {
    for (std::size_t terminal_index = 0; terminal_index < link.reported_terminal_count; ++terminal_index) {
      if (previous_cores.has_condition(CoreCondition::locked_out, terminal_index, link.reported_terminal_count)) {
        link.cores.add_condition(CoreCondition::locked_out, terminal_index, link.reported_terminal_count);
      }
    }
  }
  link.key_ring_digest = heartbeat.key_ring_digest;
  link.unshared_quiet_interval = heartbeat.unshared_quiet_interval;
  link.duplicate_master = heartbeat.duplicate_master;
  link.has_deadline_mismatch = heartbeat.deadlines != find_nondefault_deadlines(timing_);
  link.has_alternate_settings = !heartbeat.alternate_hashes.empty();
  link.update_alternate_mask(heartbeat);
  link.has_config_mismatch = std::ranges::count(heartbeat.zone_digests, get_zone_digest(index)) == 0;
}

void SubstationLinks::on_clock_fault() {
  for (Link& link : links_) {
    link.no_refusal_until = {};
  }
}

void SubstationLinks::end_frame_runs() {
  for (Link& link : links_) {
    link.start_frame_run({});
  }
}

void SubstationLinks::on_sole_report(const ZoneConfig& zone, const Window& window) {
  const Timestamp close_time = get_window_close_time(window, zone.settings, timing_);
  for (const ZoneTerminal& member : zone.terminals) {
    Link& link = links_[indices_.at(member.substation)];
    link.sole_report_until = std::max(link.sole_report_until, clock_monitor_.to_monotonic(close_time));
    on_unshared_report(member.substation, close_time);
  }
  // A dead-station zone has only breakers.
  for (const ZoneTerminal& member : zone.dead_station ? zone.breakers : zone.terminals) {
    if (RecordingRequestList& requests = links_[indices_.at(member.substation)].recording_requests;
        std::ranges::count(as_span(requests), window) == 0 && check_capacity(requests, Capacity::recording_requests)) {
      requests.push_back(window);
    }
  }
}

void SubstationLinks::on_unshared_report(NodeId substation, Timestamp close_time) {
  Duration& no_report_from = links_[indices_.at(substation)].no_report_from;
  no_report_from = std::max(no_report_from, clock_monitor_.to_monotonic(close_time + kReportedPickupLength));
}

Tick SubstationLinks::get_no_report_from(std::size_t index) const {
  return to_tick(clock_monitor_.to_timestamp(links_[index].no_report_from));
}

void SubstationLinks::expedite_heartbeats() {
  expedited_count_ = links_.size();
  next_send_at_ = kDistantPast;
}

std::size_t SubstationLinks::fill_next_heartbeat(MasterHeartbeat& heartbeat, bool is_report_durable, Timestamp now,
                                                 Timestamp evaluated_until) {
  const std::size_t index = std::exchange(next_index_, (next_index_ + 1) % links_.size());
  Link& link = links_[index];
  // The two clocks are read a few microseconds apart.
  const auto to_nearest_tick = [this](Duration monotonic) {
    return monotonic == kDistantPast
               ? Tick{}
               : std::chrono::round<std::chrono::milliseconds>(clock_monitor_.to_timestamp(monotonic));
  };
  heartbeat.recording_requests = std::exchange(link.recording_requests, {});
  const bool is_reachable = evaluated_until - link.last_tick < kReachabilityTimeout;
  // A substation must not wait for the report of a master that its frames do not reach.
  heartbeat.reported_from = is_reachable ? link.first_tick : to_tick(now);
  if (!is_report_durable) {
    heartbeat.reported_from = std::max(heartbeat.reported_from, to_nearest_tick(link.sole_report_until));
  }
  heartbeat.reported_until = std::min(link.last_tick, heartbeat.reported_until);
  heartbeat.no_report_from = to_nearest_tick(link.no_report_from);
  heartbeat.inbound_delay = clock_monitor_.get_inbound_delay(index);
  heartbeat.holdover_error_us = clock_monitor_.get_holdover_error_us();
  heartbeat.zone_digest = get_zone_digest(index);
  if (link.has_config_mismatch) {
    heartbeat.zone_hashes = take_next_page<ZoneHashList>(link.zone_hashes, link.next_hash_index);
  }
  const Duration monotonic = clock_monitor_.to_monotonic(now);
  next_send_at_ = expedited_count_ > 0
                      ? std::max(next_send_at_, monotonic) + kExpeditedSpacing
                      : std::max(next_send_at_, monotonic - 1ms) + kHeartbeatInterval / std::ssize(links_);
  expedited_count_ -= expedited_count_ > 0 ? 1 : 0;
  return index;
}

void SubstationLinks::send_due_path_probe(std::size_t index, Timestamp now) {
  Link& link = links_[index];
  const Duration monotonic = clock_monitor_.get_monotonic_time();
  if (!link.is_master_heard || monotonic >= link.heartbeat_expiry) {
    link.unanswered_probe_count = link.has_small_path_mtu ? link.unanswered_probe_count : 0;
  } else if (monotonic >= link.next_probe_at) {
    link.has_small_path_mtu = link.unanswered_probe_count == kMaxUnansweredProbeCount;
    link.unanswered_probe_count += link.has_small_path_mtu ? 0 : 1;
    link.next_probe_at = monotonic + (link.has_small_path_mtu ? kPathProbeInterval / 4 : kPathProbeRetryInterval);
    sender_.send_message(link.substation, PathProbe{}, now);
  }
}

void SubstationLinks::on_path_probe(std::size_t index) {
  Link& link = links_[index];
  link.next_probe_at = clock_monitor_.get_monotonic_time() + kPathProbeInterval;
  link.unanswered_probe_count = 0;
  link.has_small_path_mtu = false;
}

void SubstationLinks::fill_status(std::vector<SubstationLinkStatus>& statuses, Timestamp now) const {
  statuses.resize(links_.size());
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const Link& link = links_[index];
    statuses[index] = {.substation = link.substation,
                       .is_reachable = std::chrono::abs(now - link.last_tick) < kReachabilityTimeout,
                       .has_config_mismatch = link.has_config_mismatch,
                       .has_small_path_mtu = link.has_small_path_mtu,
                       .alarms = link.alarms,
                       .cores = link.cores,
                       .has_unknown_lockouts = link.has_unknown_lockouts() || !is_heard(link.substation),
                       .key_ring_digest = link.key_ring_digest,
                       .duplicate_master = link.duplicate_master,
                       .path_delay = clock_monitor_.get_inbound_delay(index)};
  }
}

}  // namespace wabp

#include "node/master/dry_run_sender.hpp"

namespace wabp {
namespace {

/// Selects every second heartbeat.
constexpr Duration kMinRunSpacing = kDryRunInterval - kHeartbeatInterval / 2;
/// A verdict of this age shows that the latest run was lost or late.
constexpr Duration kRelayThreshold = kDryRunInterval + kHeartbeatInterval;
/// The direct path alone is tried again after this time.
constexpr Duration kRelayHoldTime = 1s;
/// A master without authority sends a record in one of this many runs, for the terminals that the holder does not hear.
constexpr std::size_t kStandbyRunStride = 7;
/// A heartbeat must also pass a path with a small MTU.
constexpr std::size_t kMaxSharedPayloadSize = 500;
/// With the run's own, these hold the far ends of a full bus. They take at most 0.7 Mbit/s.
constexpr int kMaxExtraDatagramsPerRun = 7;

/// Returns whether one slow datagram, a handover or a replaced process can cause `verdict`, although a command's
/// further copies would execute.
bool is_transient(Verdict verdict) {
  return verdict == Verdict::past_deadline || verdict == Verdict::stale_epoch || verdict == Verdict::unproven_epoch ||
         verdict == Verdict::incomplete_evidence;
}

}  // namespace

DryRunVerdict DryRunSender::TargetZone::get_verdict(Duration max_age, Timestamp now) const {
  return std::chrono::abs(now - judged_at) < max_age ? verdict : DryRunVerdict{Verdict::past_deadline};
}

DryRunSender::DryRunSender(const MasterConfig& config, Endpoint& endpoint, const MasterAuthority& authority,
                           const SubstationLinks& links, const DecisionEngine& engine, const BlockStore& blocks,
                           const OrderReplicator& orders, RelaySender& detours, const ClockMonitor& clock_monitor)
    : config_(config),
      endpoint_(endpoint),
      authority_(authority),
      links_(links),
      engine_(engine),
      blocks_(blocks),
      orders_(orders),
      detours_(detours),
      clock_monitor_(clock_monitor),
      targets_(links.get_link_count()) {
  for (std::size_t zone_index = 0; zone_index < config.zones.size(); ++zone_index) {
    for (const NodeId substation : get_substations(config.zones[zone_index].breakers)) {
      Target& target = targets_[*links.find_index(substation)];
      for (const ZoneTerminal& member : config.zones[zone_index].terminals) {
        if (member.substation != substation &&
            std::ranges::count(target.remote_terminals, member.terminal, &RemoteTerminal::terminal) == 0) {
          target.remote_terminals.push_back({member.terminal, target.zones.size()});
        }
      }
      target.zones.push_back({zone_index});
    }
  }
}

void DryRunSender::send_heartbeat(std::size_t link_index, const MasterHeartbeat& heartbeat, Timestamp now) {
  Target& target = targets_[link_index];
  const NodeId substation = links_.get_substation(link_index);
  const Duration monotonic = clock_monitor_.get_monotonic_time();
  if (monotonic < target.next_run_at) {
    endpoint_.send_message(substation, heartbeat, now);
    return;
  }
  target.next_run_at = monotonic + kMinRunSpacing;
  ++target.run_count;
  const std::optional<Epoch> epoch = authority_.get_held_epoch(now);
  DryRun run = epoch ? make_dry_run(link_index, *epoch, now) : DryRun{};
  if (!target.remote_terminals.empty() && (epoch || target.run_count % kStandbyRunStride == 0)) {
    const std::size_t turn = epoch ? target.run_count : target.run_count / kStandbyRunStride;
    const RemoteTerminal& remote = target.remote_terminals[turn % target.remote_terminals.size()];
    if (!target.zones[remote.target_zone_index].needs_records) {
      try_add_record(remote.terminal, run);
    }
  }
  add_needed_records(substation, target, run, now);
  if (epoch && std::ranges::any_of(target.zones, [&](const TargetZone& zone) {
        return zone.get_verdict(kRelayThreshold, now).verdict == Verdict::past_deadline;
      })) {
    target.relay_until = monotonic + kRelayHoldTime;
  }
  const bool needs_relay = epoch && monotonic < target.relay_until;
  const bool has_content = epoch || !run.blocks.empty();
  std::array<std::uint8_t, kMaxSharedPayloadSize> buffer;
  Encoder encoder(buffer);
  encoder.write_with_type_code(heartbeat);
  encoder.write_with_type_code(run);
  if (has_content && !needs_relay && encoder.is_valid()) {
    endpoint_.send_payload(substation, encoder.get_bytes(), TrafficClass::critical, now);
    return;
  }
  // A heartbeat describes the direct path, so it takes no detour.
  endpoint_.send_message(substation, heartbeat, now);
  if (has_content) {
    endpoint_.send_message(substation, run, now);
  }
  if (needs_relay) {
    detours_.send_request(detours_.make_request(), substation, target.witness_relay_count, now);
  }
}

DryRun DryRunSender::make_dry_run(std::size_t link_index, Epoch epoch, Timestamp now) {
  const NodeId substation = links_.get_substation(link_index);
  DryRun run{.epoch = epoch,
             .zone_digest = links_.get_zone_digest(link_index),
             .deadline = now + config_.area.timing.command_deadline,
             .frame_delay = links_.find_path_delay(substation, now),
             .is_shadow = orders_.get_table().is_shadow_mode(),
             .knows_orders = orders_.knows_orders_of(substation)};
  if (targets_[link_index].reported_epoch != epoch || !run.frame_delay) {
    run.proof = authority_.get_proof(substation, now);
  }
  if (links_.has_config_mismatch(link_index) || !run.frame_delay) {
    run.zone_hashes =
        take_next_page<ZoneHashList>(links_.get_zone_hashes(link_index), targets_[link_index].next_hash_index);
  }
  if (std::chrono::abs(now - peer_envelope_.received_at) < kDryRunInterval) {
    run.forwarding_delay = peer_envelope_.received_at - peer_envelope_.sent_at;
  }
  return run;
}

bool DryRunSender::try_add_record(TerminalId terminal, DryRun& run) const {
  const auto [tick, record] = engine_.find_newest_record(terminal);
  if (record == nullptr) {
    return true;
  }
  if (run.blocks.size() == run.blocks.capacity()) {
    return false;
  }
  run.blocks.push_back({tick, blocks_.get_block(tick, *record)});
  if (get_encoded_size(run) >= decltype(RelayRequest::datagram)::static_capacity - kHeaderSize - kMacSize) {
    run.blocks.pop_back();
    return false;
  }
  return true;
}

void DryRunSender::add_needed_records(NodeId substation, Target& target, DryRun& run, Timestamp now) {
  DryRun extra_run;
  int extra_count = 0;
  const auto send_extra_run = [&] {
    std::array<std::uint8_t, kMaxPayloadSize> buffer;
    Encoder encoder(buffer);
    encoder.write_with_type_code(extra_run);
    endpoint_.send_payload(substation, encoder.get_bytes(), TrafficClass::routine, now);
    extra_run.blocks.clear();
  };
  const std::size_t count = target.remote_terminals.size();
  for (std::size_t offset = 0; offset < count; ++offset, ++target.record_turn) {
    // The masters go in opposite directions, so that they send different records.
    const std::size_t index = target.record_turn % count;
    const RemoteTerminal& remote =
        target.remote_terminals[config_.id == config_.area.masters[0] ? index : count - 1 - index];
    if (!target.zones[remote.target_zone_index].needs_records || try_add_record(remote.terminal, run) ||
        try_add_record(remote.terminal, extra_run)) {
      continue;
    }
    send_extra_run();
    if (++extra_count == kMaxExtraDatagramsPerRun) {
      return;
    }
    try_add_record(remote.terminal, extra_run);
  }
  if (!extra_run.blocks.empty()) {
    send_extra_run();
  }
}

void DryRunSender::on_result(std::size_t link_index, const std::optional<DryRunResult>& result,
                             const Envelope& envelope) {
  Target& target = targets_[link_index];
  target.reported_epoch = result ? result->epoch : Epoch{};
  if (!result) {
    for (TargetZone& zone : target.zones) {
      zone.reported_verdict = {Verdict::incomplete_evidence};
      zone.needs_records = true;
    }
    return;
  }
  const Timestamp judged_at = envelope.received_at - (envelope.sent_at - result->time);
  for (TargetZone& zone : target.zones) {
    const DryRunVerdict verdict = zone.reported_verdict =
        result->find_verdict(config_.zones[zone.zone_index].id).value_or(zone.reported_verdict);
    zone.needs_records = verdict.verdict == Verdict::incomplete_evidence ||
                         verdict.verdict == Verdict::forged_evidence || verdict.verdict == Verdict::bad_clock;
    if (!is_transient(verdict.verdict) || is_transient(zone.get_verdict(kDryRunLifetime, judged_at).verdict)) {
      zone.verdict = verdict;
      zone.judged_at = judged_at;
    }
  }
}

DryRunVerdict DryRunSender::get_zone_verdict(std::size_t zone_index, Timestamp now) const {
  DryRunVerdict worst{Verdict::executed};
  for (const NodeId substation : get_substations(config_.zones[zone_index].breakers)) {
    const std::vector<TargetZone>& zones = targets_[*links_.find_index(substation)].zones;
    const DryRunVerdict verdict =
        std::ranges::lower_bound(zones, zone_index, {}, &TargetZone::zone_index)->get_verdict(kDryRunLifetime, now);
    if (!verdict.is_healthy()) {
      return verdict;
    }
    worst = verdict.verdict == Verdict::executed ? worst : verdict;
  }
  return worst;
}

void DryRunSender::fill_status(MasterStatus& status) const {
  status.breaker_verdicts.assign(config_.zones.size(), {});
  for (std::size_t link_index = 0; link_index < targets_.size(); ++link_index) {
    for (const TargetZone& zone : targets_[link_index].zones) {
      status.breaker_verdicts[zone.zone_index].push_back(
          {links_.get_substation(link_index), zone.get_verdict(kDryRunLifetime, status.time)});
    }
  }
}

}  // namespace wabp

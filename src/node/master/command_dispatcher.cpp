#include "node/master/command_dispatcher.hpp"

#include <algorithm>

#include "common/core/capacity.hpp"
#include "common/core/invariant.hpp"
#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/config_hash.hpp"
#include "protection/rule/fault_rule.hpp"
#include "protection/rule/persistence.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxOpenDecisions = 512;
/// How long after a window closes an acknowledgement may still be in flight.
constexpr Duration kAcknowledgementTimeout = 20ms;
constexpr Duration kMinRetransmitInterval = 100us;
/// Copies that should be able to arrive before the deadline, so that a burst of loss cannot take them all.
constexpr int kTimelyCopyCount = 10;
/// Beyond this backlog, the copies of one command would delay the decisions on other faults.
constexpr Duration kMaxBacklogForEarlyCopies = 500us;
constexpr int kMaxBackoffFactor = 8;
/// How long a rolling upgrade is assumed to continue after a substation's fault rule has rejected a command.
constexpr Duration kMixedRulesHoldTime = 24h;
/// Covers jitter and processing.
constexpr Duration kFollowUpMargin = 500us;

}  // namespace

bool CommandDispatcher::Target::has_final_result() const {
  return result && !is_follow_up_due && result->verdict != Verdict::stale_epoch &&
         result->verdict != Verdict::unproven_epoch;
}

void CommandDispatcher::OpenDecision::set_command_evidence(const Evidence& command_evidence, const BlockStore& blocks) {
  examined_tick = content.evidence_tick = command_evidence.tick;
  lacks_persistence = is_branch_kind(zone->kind) && !is_differential_persistent(zone->settings, command_evidence);
  for (Target& target : targets) {
    target.remote_blocks.clear();
    for (std::size_t index = 0; index < zone->terminals.size(); ++index) {
      if (zone->terminals[index].substation != target.substation) {
        target.remote_blocks.push_back(blocks.get_block(command_evidence.tick, command_evidence.records[index].record));
        target.remote_blocks.back().select_tag(target.substation);
      }
    }
  }
}

Outcome CommandDispatcher::OpenDecision::get_outcome() const {
  Outcome outcome = Outcome::on_time;
  for (const Target& target : targets) {
    if (!target.result) {
      outcome = outcome == Outcome::late ? outcome : Outcome::unconfirmed;
    } else if (!target.has_accepted()) {
      outcome = Outcome::late;
    } else if (is_inhibited(target.result->verdict) && outcome == Outcome::on_time) {
      outcome = Outcome::inhibited;
    }
  }
  return outcome;
}

CommandDispatcher::CommandDispatcher(const MasterConfig& config, Endpoint& endpoint, MasterAuthority& authority,
                                     SubstationLinks& links, const DecisionEngine& engine, const BlockStore& blocks,
                                     const OrderReplicator& orders, RelaySender& detours, LogService& log,
                                     const ClockMonitor& clock_monitor)
    : config_(config),
      peer_(get_peer_master(config.area, config.id)),
      endpoint_(endpoint),
      authority_(authority),
      links_(links),
      engine_(engine),
      blocks_(blocks),
      orders_(orders),
      detours_(detours),
      log_(log),
      clock_monitor_(clock_monitor),
      last_windows_(config.zones.size()) {
  for (const ZoneConfig& zone : config.zones) {
    zone_hashes_.push_back(compute_config_hash(zone, zone.settings));
  }
  open_decisions_.reserve(kMaxOpenDecisions);
}

CommandDispatcher::Role CommandDispatcher::get_role(Timestamp now) const {
  const std::optional<Epoch> held_epoch = authority_.get_held_epoch(now);
  return {.epoch = held_epoch.value_or(authority_.get_bid_epoch()), .is_holder = held_epoch.has_value()};
}

void CommandDispatcher::dispatch_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                                          Timestamp evidence_at, Timestamp now) {
  OpenDecision& decision = open_decision(zone, window, evidence, evidence_at);
  check_invariant(std::exchange(last_windows_[&zone - config_.zones.data()], window) != window,
                  "stage {} of zone {} was decided twice for the window that starts at tick {}", window.stage,
                  to_underlying(zone.id), window.start.time_since_epoch().count());
  check_decision(zone, decision.content.decision, evidence);
  StaticVector<NodeId, kMaxTargetSubstations> substations;
  std::ranges::transform(as_span(decision.targets), std::back_inserter(substations), &Target::substation);
  authority_.on_decision(as_span(substations), now);
  const Role role = get_role(now);
  const Timestamp sent_at = transmit_decision(decision, role, now);
  decision.forwarded_tick = evidence.tick;
  // The evidence of a dead-station stage is not of the zone's terminals, and has no blocks.
  for (const TaggedRecord& tagged : as_span(evidence.records).first(zone.terminals.size())) {
    decision.forwarded_blocks.push_back(blocks_.get_block(evidence.tick, tagged.record));
  }
  forward_evidence(decision, now);
  ++counters_.decision_count;
  log_.append_entry(DecisionEntry{.master = config_.id,
                                  .decision = decision.content.decision,
                                  .evidence = evidence,
                                  .epoch = role.epoch,
                                  .was_holder = role.is_holder,
                                  .config_hash = decision.content.config_hash,
                                  .evidence_at = evidence_at,
                                  .sent_at = sent_at});
}

CommandDispatcher::OpenDecision& CommandDispatcher::open_decision(const ZoneConfig& zone, const Window& window,
                                                                  const Evidence& evidence, Timestamp evidence_at) {
  if (!check_capacity(open_decisions_, Capacity::open_decisions)) {
    const auto oldest = std::ranges::min_element(open_decisions_, {}, &OpenDecision::close_at);
    close_decision(oldest - open_decisions_.begin(), false);
  }
  OpenDecision& decision =
      open_decisions_.emplace_back(zone, window, get_window_close_time(window, zone.settings, config_.area.timing));
  decision.content.config_hash = zone_hashes_[&zone - config_.zones.data()];
  decision.content.deadline = evidence_at + config_.area.timing.command_deadline;
  SubstationSet substations;
  for (const ZoneTerminal& breaker : select_breakers(zone, evidence)) {
    decision.content.decision.breakers.push_back(breaker.terminal);
    add_substation(substations, breaker.substation);
  }
  for (const NodeId substation : substations) {
    decision.targets.emplace_back().substation = substation;
  }
  decision.set_command_evidence(evidence, blocks_);
  return decision;
}

bool CommandDispatcher::find_newer_evidence(const OpenDecision& decision, Tick tick, Evidence& evidence) const {
  const ProvenDecision& content = decision.content;
  return engine_.find_newer_evidence(*decision.zone, content.decision.window, tick, evidence) &&
         std::ranges::equal(as_span(content.decision.breakers), select_breakers(*decision.zone, evidence), {}, {},
                            &ZoneTerminal::terminal);
}

void CommandDispatcher::refresh_evidence(OpenDecision& decision, Timestamp now) const {
  const ProvenDecision& content = decision.content;
  Evidence evidence;
  if (!find_newer_evidence(decision, content.evidence_tick, evidence)) {
    return;
  }
  decision.set_command_evidence(evidence, blocks_);
  for (Target& target : decision.targets) {
    // A follow-up that arrives too late would replace the reason of the miss with Verdict::past_deadline.
    const Duration path_delay = links_.find_path_delay(target.substation, now).value_or(Duration{});
    if (target.has_rejected_evidence() && now + path_delay + kFollowUpMargin < content.deadline) {
      target.is_follow_up_due = true;
      target.next_send_at = now;
    }
  }
}

void CommandDispatcher::add_persistence(OpenDecision& decision, Timestamp now) const {
  Evidence evidence;
  if (!find_newer_evidence(decision, decision.examined_tick, evidence)) {
    return;
  }
  decision.examined_tick = evidence.tick;
  if (is_differential_persistent(decision.zone->settings, evidence)) {
    decision.set_command_evidence(evidence, blocks_);
    for (Target& target : decision.targets) {
      target.next_send_at = now;
    }
  }
}

Duration CommandDispatcher::get_backoff_interval(Timestamp first_sent_at, Timestamp deadline, Timestamp now) const {
  const Duration doubling_interval = has_backlog_ ? now - first_sent_at : now - deadline;
  return std::clamp(doubling_interval, config_.area.timing.retransmit_interval,
                    kMaxBackoffFactor * config_.area.timing.retransmit_interval);
}

Duration CommandDispatcher::get_retransmit_interval(const Target& target, Timestamp deadline, Timestamp now) const {
  const Duration longest_interval = config_.area.timing.retransmit_interval;
  const std::optional<Duration> path_delay = links_.find_path_delay(target.substation, now);
  const Timestamp last_timely_send = deadline - path_delay.value_or(Duration{});
  if (has_backlog_ || now > last_timely_send) {
    return get_backoff_interval(target.first_sent_at, deadline, now);
  }
  // The copies for an unheard target take a detour, whose slack is unknown.
  if (!path_delay) {
    return std::min(longest_interval, kMinRetransmitInterval);
  }
  const Duration backoff =
      std::min(now - target.first_sent_at, (last_timely_send - target.first_sent_at) / kTimelyCopyCount);
  return std::min(longest_interval, std::max(backoff, kMinRetransmitInterval));
}

Timestamp CommandDispatcher::send_copy(const Target& target, const Message& message, Timestamp now) {
  if (now == target.first_sent_at) {
    return endpoint_.send_message(target.substation, message, now);
  }
  std::array<std::uint8_t, kMaxPayloadSize> buffer;
  Encoder encoder(buffer);
  encode_message(encoder, message);
  // On a slow link, further copies must not delay the far end's records, for which the target's interlock waits.
  return endpoint_.send_payload(target.substation, encoder.get_bytes(), TrafficClass::urgent, now);
}

Timestamp CommandDispatcher::transmit_decision(OpenDecision& decision, const Role& role, Timestamp now) {
  const bool has_role_changed = std::exchange(decision.role, role) != role;
  decision.was_always_holder &= role.is_holder;
  Timestamp sent_at = now;
  if (role.epoch == Epoch{} || now >= decision.close_at ||
      (!role.is_holder && !authority_.commit_until(decision.content.deadline))) {
    return sent_at;
  }
  StaticVector<RelayRequest, kMaxTargetSubstations> relay_requests;
  StaticVector<Target*, kMaxTargetSubstations> relay_targets;
  ProvenDecision& content = decision.content;
  content.epoch = role.epoch;
  apply_orders(*decision.zone, content);
  for (Target& target : decision.targets) {
    if (has_role_changed) {
      target.first_sent_at = target.next_send_at = now;
    }
    if (target.has_final_result() || !orders_.knows_orders_of(target.substation)) {
      continue;
    }
    const bool is_due = now >= target.next_send_at;
    if (is_due) {
      target.next_send_at = now + get_retransmit_interval(target, decision.content.deadline, now);
    }
    next_deadline_ = std::min(next_deadline_, target.next_send_at);
    if (!is_due) {
      continue;
    }
    target.is_follow_up_due = false;
    content.remote_blocks = target.remote_blocks;
    if (role.is_holder) {
      const Command command{content, authority_.get_proof(target.substation, now)};
      sent_at = send_copy(target, command, now);
      authority_.on_command_sent(content.epoch, content.deadline, now);
      relay_requests.push_back(detours_.make_request());
      relay_targets.push_back(&target);
    } else {
      sent_at = send_copy(target, StagedDecision{content, authority_.get_process_id(target.substation)}, now);
      authority_.on_decision_staged(target.substation, content.deadline, now);
    }
  }
  for (std::size_t index = 0; index < relay_requests.size(); ++index) {
    Target& target = *relay_targets[index];
    detours_.send_request(relay_requests[index], target.substation, target.witness_relay_count, now);
  }
  return sent_at;
}

void CommandDispatcher::apply_orders(const ZoneConfig& zone, ProvenDecision& content) const {
  const OrderTable& table = orders_.get_table();
  content.is_shadow = table.is_shadow_mode(zone.id);
  content.blocked_mask.reset();
  for (std::size_t index = 0; index < content.decision.breakers.size(); ++index) {
    if (table.is_blocked(zone.id, content.decision.breakers[index])) {
      content.mark_blocked(index);
    }
  }
}

bool CommandDispatcher::may_relay(ByteSpan datagram, NodeId substation) {
  const OrderTable& table = orders_.get_table();
  const bool knows_orders = orders_.knows_orders_of(substation);
  if (knows_orders && !table.has_inhibition()) {
    return true;
  }
  for (MessageReader reader(datagram); reader.read_message(relayed_message_);) {
    const ProvenDecision* content = find_decision(relayed_message_);
    if (!knows_orders && std::holds_alternative<DryRun>(relayed_message_)) {
      return false;
    }
    if (content == nullptr) {
      continue;
    }
    const auto zone = std::ranges::find(config_.zones, content->decision.window.zone, &ZoneConfig::id);
    const auto is_forbidden = [&](const ZoneTerminal& breaker) {
      return breaker.substation == substation && content->commands_breaker(breaker.terminal) &&
             (table.is_shadow_mode(zone->id) || table.is_blocked(zone->id, breaker.terminal));
    };
    if (!knows_orders || zone == config_.zones.end() || std::ranges::any_of(zone->breakers, is_forbidden)) {
      return false;
    }
  }
  return true;
}

void CommandDispatcher::forward_evidence(OpenDecision& decision, Timestamp now) {
  if (now < decision.next_forward_at || now >= decision.close_at) {
    return;
  }
  const Timestamp deadline = decision.content.deadline;
  decision.next_forward_at = now + get_backoff_interval(deadline - config_.area.timing.command_deadline, deadline, now);
  ForwardedEvidence message{.tick = decision.forwarded_tick};
  for (const RecordBlock& block : decision.forwarded_blocks) {
    if (!try_add_block(message, block)) {
      endpoint_.send_message(peer_, message, now);
      message.blocks = {block};
    }
  }
  endpoint_.send_message(peer_, message, now);
}

bool CommandDispatcher::on_acknowledgement(const Acknowledgement& acknowledgement) {
  const auto decision = std::ranges::find_if(open_decisions_, [&](const OpenDecision& open) {
    return open.content.decision.window == acknowledgement.window;
  });
  if (decision == open_decisions_.end()) {
    return false;
  }
  for (Target& target : decision->targets) {
    if (target.substation == acknowledgement.result.substation && !target.has_accepted()) {
      const bool is_new = !target.result || target.result->verdict != acknowledgement.result.verdict;
      target.result = acknowledgement.result;
      return is_new;
    }
  }
  return false;
}

void CommandDispatcher::on_timer(Timestamp now, Timestamp drained_until) {
  next_deadline_ = kNever;
  has_backlog_ = now - drained_until > kMaxBacklogForEarlyCopies;
  for (std::size_t index = open_decisions_.size(); index-- > 0;) {
    OpenDecision& decision = open_decisions_[index];
    // The peer may command the window under a target's other settings, whose trip delay this master does not know.
    const auto has_alternate_settings = [this](const Target& target) {
      return links_.has_alternate_settings(target.substation);
    };
    const Duration closed_duration = drained_until - decision.close_at - kAcknowledgementTimeout;
    const bool is_window_closed =
        closed_duration >= kMaxTripDelay ||
        (closed_duration >= 0ms && std::ranges::none_of(as_span(decision.targets), has_alternate_settings));
    if (is_window_closed ||
        std::all_of(decision.targets.begin(), decision.targets.end(), std::mem_fn(&Target::has_accepted))) {
      close_decision(index, is_window_closed);
      continue;
    }
    if (std::any_of(decision.targets.begin(), decision.targets.end(), std::mem_fn(&Target::has_rejected_evidence))) {
      mixed_rules_until_ = clock_monitor_.get_monotonic_time() + kMixedRulesHoldTime;
    }
    if (clock_monitor_.get_monotonic_time() < mixed_rules_until_) {
      refresh_evidence(decision, now);
    } else if (decision.lacks_persistence && now < decision.content.deadline) {
      add_persistence(decision, now);
    }
    // Staging the previous decision can have ended the epoch.
    transmit_decision(decision, get_role(now), now);
    forward_evidence(decision, now);
  }
}

bool CommandDispatcher::has_open_decision(NodeId substation) const {
  return std::ranges::any_of(open_decisions_, [&](const OpenDecision& decision) {
    return std::ranges::count(decision.zone->terminals, substation, &ZoneTerminal::substation) > 0;
  });
}

void CommandDispatcher::on_clock_fault() {
  std::ranges::fill(last_windows_, std::nullopt);
  while (!open_decisions_.empty()) {
    close_decision(0, false);
  }
}

void CommandDispatcher::close_decision(std::size_t index, bool is_window_closed) {
  const OpenDecision& decision = open_decisions_[index];
  OutcomeEntry entry{
      .master = config_.id, .window = decision.content.decision.window, .outcome = decision.get_outcome()};
  Duration latency{};
  for (const Target& target : decision.targets) {
    if (target.result) {
      entry.results.push_back(*target.result);
      const bool is_late = target.result->verdict == Verdict::past_deadline;
      if (decision.was_always_holder && (is_late || target.has_accepted())) {
        authority_.on_command_result(target.substation, is_late, decision.content.deadline);
      }
      latency =
          std::max(latency, target.result->time - decision.content.deadline + config_.area.timing.command_deadline);
    }
  }
  ++counters_.outcome_counts[to_underlying(entry.outcome)];
  if (entry.outcome == Outcome::on_time) {
    ++counters_.latency_counts[std::ranges::lower_bound(kLatencyBucketBounds, latency) - kLatencyBucketBounds.begin()];
    counters_.latency_sum += latency;
  }
  // A substation that rejected one command may have executed another, so only its log proves Outcome::late.
  entry.outcome = entry.outcome == Outcome::late ? Outcome::unconfirmed : entry.outcome;
  if (entry.outcome == Outcome::unconfirmed) {
    links_.on_sole_report(*decision.zone, entry.window);
  }
  for (const ZoneTerminal& member : decision.zone->terminals) {
    if (std::ranges::count(as_span(decision.targets), member.substation, &Target::substation) == 0) {
      links_.on_unshared_report(member.substation, decision.close_at);
    }
  }
  if (is_window_closed || entry.outcome != Outcome::unconfirmed) {
    log_.append_entry(entry);
  }
  std::swap(open_decisions_[index], open_decisions_.back());
  open_decisions_.pop_back();
}

}  // namespace wabp

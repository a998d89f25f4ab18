#include "node/master/order_replicator.hpp"

namespace wabp {
namespace {

/// The links are scanned at this interval, and a scan sends few requests, which keeps the thread free for frames.
constexpr Duration kScanInterval = 500us;
constexpr int kMaxRequestsPerScan = 6;
/// How long a recovery from logs alone waits for the substations beyond a majority.
constexpr Duration kStragglerTimeout = 50ms;
/// An answer does not show which way its request took, so the direct path is tried alone only after this time.
constexpr Duration kDetourHoldTime = 1s;
/// A substation whose frames do not arrive counts as connected for this long after a message about orders.
constexpr Duration kContactTimeout = 150ms;

/// Returns whether a node's table holds the order that this table added at `version`, given how far it has come.
bool includes_version(const OrderMergeProgress& progress, std::uint32_t reached_version, std::uint32_t version) {
  return reached_version >= version && progress.rejected_version < version;
}

}  // namespace

OrderReplicator::OrderReplicator(const MasterConfig& config, const SubstationLinks& links, Endpoint& endpoint,
                                 RelaySender& detours, LogService& log, Timestamp started_at)
    : config_(config),
      indices_(links),
      endpoint_(endpoint),
      detours_(detours),
      quorums_(config.area),
      replica_(config.area, config.zones, OrderRole::master, log, started_at),
      sequences_(quorums_.substation_count),
      tracked_orders_(kTrackedOrderCount) {
  for (const auto* substations : {&config.area.substations, &config.area.tie_substations}) {
    for (const NodeId substation : *substations) {
      links_.push_back({OrderLink(replica_, substation, OrderReplica::kMastersHolderIndex + 1 + links_.size(), *this)});
    }
  }
  links_.push_back(
      {OrderLink(replica_, get_peer_master(config.area, config.id), OrderReplica::kMastersHolderIndex, endpoint)});
  for (TrackedOrder& tracked : tracked_orders_) {
    tracked.progress.unconfirmed_substations.reserve(links_.size());
  }
}

bool OrderReplicator::submit_order(const SignedOrder& signed_order) {
  if (!replica_.table.merge_order(signed_order) || !replica_.table.is_current(signed_order)) {
    return false;
  }
  if (std::ranges::count(tracked_orders_, signed_order, &TrackedOrder::signed_order) > 0) {
    return true;
  }
  TrackedOrder& tracked = tracked_orders_[submitted_count_++ % kTrackedOrderCount];
  tracked.signed_order = signed_order;
  tracked.confirmation_round = 0;
  OrderProgress& progress = tracked.progress;
  progress.order_id = get_order_id(signed_order);
  progress.is_superseded = false;
  progress.is_moved = false;
  progress.copy_count = 0;
  progress.required_copy_count = quorums_.write_count;
  progress.unconfirmed_substations.clear();
  for_each_concerned_breaker(signed_order.order, config_.zones, [&](const ZoneTerminal& breaker) {
    if (std::ranges::count(progress.unconfirmed_substations, breaker.substation) == 0) {
      progress.unconfirmed_substations.push_back(breaker.substation);
    }
  });
  // The concerned substations are first in line, since they enforce the order against the peer too.
  if (!progress.unconfirmed_substations.empty()) {
    next_link_index_ = *indices_.find_index(progress.unconfirmed_substations.front());
  }
  is_dirty_ = true;
  return true;
}

void OrderReplicator::on_message(NodeId sender, const OrderSync& message, Timestamp now) {
  const std::optional<std::size_t> index = indices_.find_index(sender);
  Link& link = index ? links_[*index] : links_.back();
  link.heard_at = now;
  const std::uint32_t previous_version = replica_.table.get_version();
  if (link.exchange.on_message(message)) {
    link.recovery_round = 0;
    if (index && !message.state.has_recovered) {
      link.recovery_round = latest_recovery_round_ = start_round();
      links_.back().exchange.reset_backoff();
    }
  }
  if (replica_.table.get_version() != previous_version) {
    received_order_at_ = now;
  }
  link.exchange.answer_message(message, pull_limiter_.acquire_slot(link.exchange, now), now);
  is_dirty_ = true;
}

Timestamp OrderReplicator::send_message(NodeId destination, const Message& message, Timestamp now) {
  Link& link = links_[*indices_.find_index(destination)];
  const Timestamp sent_at = endpoint_.send_message(destination, message, now);
  link.silent_at = link.exchange.is_silent(now) ? now : link.silent_at;
  if (std::chrono::abs(now - link.silent_at) < kDetourHoldTime) {
    detours_.send_request(detours_.make_request(), destination, link.detour_count, now);
  }
  return sent_at;
}

void OrderReplicator::on_timer(Timestamp now) {
  replica_.on_timer(now);
  if (std::chrono::abs(now - last_scan_at_) < kScanInterval) {
    return;
  }
  last_scan_at_ = now;
  if (announced_version_ != replica_.table.get_version()) {
    announced_version_ = replica_.table.get_version();
    table_changed_at_ = now;
    reset_backoffs();
    is_dirty_ = true;
  }
  if (std::exchange(is_dirty_, false)) {
    for (Link& link : links_) {
      link.exchange.update_progress();
    }
    for (TrackedOrder& tracked : tracked_orders_) {
      update_confirmation(tracked);
    }
  }
  if (completed_recovery_round_ < latest_recovery_round_ && replica_.has_awaited_log) {
    update_recovery(now);
  }
  send_due_requests(now);
}

std::uint64_t OrderReplicator::find_answered_round(std::size_t count,
                                                   std::uint64_t (OrderLink::*get_sequence)() const) {
  std::ranges::transform(get_own_substations(), sequences_.begin(), get_sequence, &Link::exchange);
  const auto last = sequences_.begin() + static_cast<std::ptrdiff_t>(count - 1);
  std::ranges::nth_element(sequences_, last, std::greater());
  return *last;
}

void OrderReplicator::update_recovery(Timestamp now) {
  // Whichever master confirmed an order holds it for as long as it counts as recovered.
  const std::uint64_t masters_round = replica_.has_recovered ? get_peer_link().get_recovered_sequence() : 0;
  std::uint64_t round =
      std::max({completed_recovery_round_, masters_round,
                find_answered_round(quorums_.recovered_read_count, &OrderLink::get_recovered_sequence),
                find_answered_round(quorums_.substation_count, &OrderLink::get_log_read_sequence)});
  if (majority_answer_ && std::chrono::abs(now - majority_answer_->received_at) >= kStragglerTimeout) {
    round = std::max(round, majority_answer_->round);
  }
  if (!majority_answer_ || majority_answer_->round <= round) {
    const std::uint64_t majority_round =
        find_answered_round(quorums_.log_read_count, &OrderLink::get_log_read_sequence);
    majority_answer_ = majority_round > round ? std::optional(MajorityAnswer{majority_round, now}) : std::nullopt;
  }
  completed_recovery_round_ = round;
  replica_.has_recovered = round > 0;
  for (Link& link : links_) {
    if (link.recovery_round != 0 && link.recovery_round <= round) {
      link.recovery_round = 0;
      link.exchange.confirm_read_quorum();
      link.exchange.reset_backoff();
    }
  }
}

bool OrderReplicator::has_copy(const OrderLink& link, const OperatorOrder& order, std::uint32_t version) const {
  // Two write quorums share a substation, which stored either a block or a `release` first. So the master that confirms
  // the other one knows both.
  const OrderSyncState& state = link.get_state();
  const bool has_merged_conflicting_orders =
      link.has_merged_state() ||
      (!sets_ownership(order.action) && state.ownership_digest == replica_.table.get_ownership_digest());
  return includes_version(state.receiver, state.receiver.stored_version, version) &&
         (state.has_read_log || state.has_recovered) && has_merged_conflicting_orders;
}

void OrderReplicator::update_confirmation(TrackedOrder& tracked) {
  OrderProgress& progress = tracked.progress;
  const bool is_confirmed = tracked.confirmation_round != 0 && progress.unconfirmed_substations.empty();
  if (progress.order_id == 0 || is_confirmed || progress.is_superseded) {
    return;
  }
  const std::optional<std::uint32_t> version = replica_.table.find_version(tracked.signed_order);
  if (!version || !replica_.table.is_current(tracked.signed_order)) {
    progress.is_superseded = true;
    return;
  }
  if (tracked.confirmation_round == 0) {
    const OperatorOrder& order = tracked.signed_order.order;
    progress.copy_count = std::ranges::count_if(
        get_own_substations(), [&](const Link& link) { return has_copy(link.exchange, order, *version); });
    if (progress.copy_count >= progress.required_copy_count) {
      progress.is_moved = !sets_ownership(order.action) && replica_.table.concerns_moving_zone(order);
      tracked.confirmation_round = latest_confirmation_round_ = start_round();
      reset_backoffs();
    }
    return;
  }
  // An earlier answer could be from a process whose successor recovered before the quorum had stored the order.
  std::erase_if(progress.unconfirmed_substations, [&](NodeId substation) {
    const OrderMergeProgress& merge = get_link(substation).get_state().receiver;
    // One failed disk must not keep a rollout from releasing or arming its zones.
    const bool needs_disk = !sets_ownership(tracked.signed_order.order.action);
    return merge.sequence >= tracked.confirmation_round &&
           includes_version(merge, needs_disk ? merge.stored_version : merge.merged_version, *version);
  });
}

void OrderReplicator::reset_backoffs() {
  for (Link& link : links_) {
    link.exchange.reset_backoff();
  }
}

bool OrderReplicator::is_awaited_for_recovery(const Link& link, Timestamp now) const {
  if (completed_recovery_round_ >= latest_recovery_round_ ||
      link.exchange.get_log_read_sequence() >= latest_recovery_round_) {
    return false;
  }
  const OrderLink& peer = get_peer_link();
  const bool does_peer_suffice = replica_.has_recovered && peer.get_state().has_recovered && !peer.is_silent(now);
  return &link.exchange == &peer || !does_peer_suffice;
}

bool OrderReplicator::is_settled(const Link& link) const {
  const OrderSyncState& state = link.exchange.get_state();
  return link.exchange.is_synchronized() && state.has_recovered &&
         state.receiver.stored_version >= replica_.table.get_version() &&
         state.receiver.sequence >= latest_confirmation_round_;
}

void OrderReplicator::send_due_requests(Timestamp now) {
  int sent_count = 0;
  for (std::size_t step = 0; step < links_.size() && sent_count < kMaxRequestsPerScan; ++step) {
    Link& link = links_[next_link_index_];
    next_link_index_ = (next_link_index_ + 1) % links_.size();
    const bool is_urgent = is_awaited_for_recovery(link, now);
    if ((!is_urgent && is_settled(link)) || !link.exchange.is_request_due(is_urgent, now)) {
      continue;
    }
    link.exchange.send_request(!link.exchange.is_silent(now) && pull_limiter_.acquire_slot(link.exchange, now), now);
    ++sent_count;
  }
}

bool OrderReplicator::knows_orders_of(NodeId substation) const {
  // A confirmed order is held by each substation that it concerns.
  return replica_.has_recovered || (replica_.has_awaited_log && get_link(substation).get_recovered_sequence() > 0);
}

bool OrderReplicator::is_catching_up(Timestamp now) const {
  return !replica_.has_awaited_log ||
         (!replica_.has_recovered && std::chrono::abs(now - received_order_at_) < OrderLink::kRetryInterval);
}

bool OrderReplicator::is_isolated(const MasterStatus& status) const {
  std::size_t connected_count = 0;
  for (std::size_t index = 0; index < quorums_.substation_count; ++index) {
    const Link& link = links_[index];
    const bool is_heard =
        status.substations[index].is_reachable || std::chrono::abs(status.time - link.heard_at) < kContactTimeout;
    connected_count += is_heard && !link.exchange.is_silent(status.time) ? 1 : 0;
  }
  return !status.authority.is_peer_answering && connected_count + quorums_.write_count <= quorums_.substation_count;
}

void OrderReplicator::add_status(MasterStatus& status) const {
  const OrderTable& table = replica_.table;
  table.raise_alarms(status.alarms);
  status.is_area_in_shadow_mode = table.is_shadow_mode();
  replica_.raise_rollout_alarms(status.alarms);
  table.fill_orders(status.settings, [](const OperatorOrder&) { return true; });
  table.fill_orders(status.active_orders, [&](const OperatorOrder& order) {
    const auto is_inhibited_target = [&](const ZoneConfig& zone) {
      return covers_zone(order, zone) && table.find_zone_inhibition(zone.id);
    };
    return order.action == OrderAction::shadow_on && order.scope == OrderScope::zone
               ? std::ranges::any_of(config_.zones, is_inhibited_target)
               : is_inhibiting(order.action);
  });
  status.zone_ownerships.resize(config_.zones.size());
  std::ranges::transform(config_.zones, status.zone_ownerships.begin(), [&](const ZoneConfig& zone) {
    return ZoneOwnership{zone.id, zone.ownership_id.value_or(0), table.find_zone_inhibition(zone.id)};
  });
  replica_.table.fill_orders(status.postdated_orders,
                             [&](const OperatorOrder& order) { return is_postdated(order, status.time); });
  status.has_recent_order =
      announced_version_ != table.get_version() || std::chrono::abs(status.time - table_changed_at_) < kDryRunLifetime;
  status.alarms.raise_if(Alarm::orders_unknown, !replica_.has_recovered || is_isolated(status));
  for (SubstationLinkStatus& link : status.substations) {
    const OrderLink& exchange = get_link(link.substation);
    link.has_current_orders = exchange.is_synchronized() && exchange.get_state().receiver.rejected_version == 0;
    link.areas = exchange.get_state().areas;
  }
  status.recent_orders.resize(kTrackedOrderCount);
  for (std::size_t index = 0; index < kTrackedOrderCount; ++index) {
    status.recent_orders[index].unconfirmed_substations.reserve(links_.size());
    status.recent_orders[index] = tracked_orders_[index].progress;
  }
}

}  // namespace wabp

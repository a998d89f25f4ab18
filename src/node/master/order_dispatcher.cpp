#include "node/master/order_dispatcher.hpp"

#include "protocol/orders/order_signature.hpp"
#include "protocol/orders/rollout_state.hpp"
#include "protocol/orders/target_location.hpp"

namespace wabp {

OrderDispatcher::OrderDispatcher(const MasterConfig& config, OrderReplicator& orders, const SubstationLinks& links,
                                 MasterAuthority& authority, MessageSender& sender, LogService& log,
                                 const ClockMonitor& clock_monitor)
    : config_(config),
      orders_(orders),
      links_(links),
      authority_(authority),
      sender_(sender),
      log_(log),
      clock_monitor_(clock_monitor),
      actions_(kTrackedOrderCount),
      forgotten_until_monotonic_(clock_monitor.get_monotonic_time()) {
  for (Action& action : actions_) {
    action.awaits_result.reserve(links.get_link_count());
    action.test_results.reserve(links.get_link_count());
  }
}

bool OrderDispatcher::Action::is_running_test(Timestamp now) const {
  return signed_order.order.action == OrderAction::trip_test &&
         std::chrono::abs(now - signed_order.order.issued_at) <= kOrderLifetime;
}

bool OrderDispatcher::is_clock_plausible(Timestamp now) const {
  // A heartbeat is dropped unless its sender's clock is within kMaxDatagramAge.
  return clock_monitor_.is_good() ||
         std::chrono::abs(now - clock_monitor_.get_monotonic_time() - heartbeat_clock_origin_) <= kMaxDatagramAge;
}

bool OrderDispatcher::has_valid_time(const OperatorOrder& order, Timestamp now) const {
  // Only a later time replaces an order that was given while the area's clocks were ahead.
  Timestamp expected_time = now;
  orders_.get_table().for_each_order([&](const SignedOrder& current) {
    if (is_setting(order.action) && have_same_setting(current.order, order) && is_postdated(current.order, now)) {
      expected_time = std::max(expected_time, current.order.issued_at);
    }
  });
  return std::chrono::abs(expected_time - order.issued_at) <= kOrderLifetime && is_clock_plausible(now);
}

OrderResult OrderDispatcher::submit_order(const SignedOrder& signed_order, Timestamp now) {
  const OperatorOrder& order = signed_order.order;
  if (!verify_order(signed_order, config_.area.operators)) {
    return OrderResult::unknown_operator;
  }
  if (!has_valid_time(order, now)) {
    return OrderResult::expired;
  }
  // An inhibition outlasts its target's removal from the area, so a reversal may name any target. So may an order on
  // ownership, which can follow a change of the files.
  const bool needs_no_target =
      (is_reversal(order.action) || sets_ownership(order.action)) && order.area == config_.area.id;
  OperatorOrder first_generation = order;
  first_generation.zone_generation = order.ownership_id == kRemovedTargetOwnershipId ? 0 : order.zone_generation;
  if ((!needs_no_target && !concerns_substation(first_generation, config_.zones, std::nullopt)) ||
      targets_other_plant(order, config_.zones)) {
    return OrderResult::unknown_target;
  }
  if (!is_setting(order.action)) {
    return run_action(signed_order, now);
  }
  return orders_.submit_order(signed_order) ? OrderResult::accepted : OrderResult::superseded;
}

OrderResult OrderDispatcher::run_action(const SignedOrder& signed_order, Timestamp now) {
  const OperatorOrder& order = signed_order.order;
  const auto to_monotonic = [&](Timestamp time) { return clock_monitor_.get_monotonic_time() + (time - now); };
  if (to_monotonic(order.issued_at) <= forgotten_until_monotonic_ ||
      std::ranges::count(actions_, signed_order, &Action::signed_order) > 0) {
    return OrderResult::superseded;
  }
  Action& action = actions_[action_count_++ % actions_.size()];
  if (const OperatorOrder& evicted = action.signed_order.order; !is_postdated(evicted, now)) {
    forgotten_until_monotonic_ = std::max(forgotten_until_monotonic_, to_monotonic(evicted.issued_at));
  }
  action.signed_order = signed_order;
  action.epoch = authority_.get_held_epoch(now);
  action.test_results.assign(links_.get_link_count(), std::nullopt);
  if (order.action == OrderAction::trip_test) {
    latest_test_ = &action;
    action.awaits_result.assign(links_.get_link_count(), false);
    for_each_concerned_breaker(order, config_.zones, [&](const ZoneTerminal& breaker) {
      action.awaits_result[*links_.find_index(breaker.substation)] = true;
    });
  } else if (!authority_.get_held_epoch(now) || !is_master(config_.area, static_cast<NodeId>(order.target))) {
    return OrderResult::not_holder;
  } else if (order.target == to_underlying(config_.id) &&
             (!orders_.has_peer_recovered() || !authority_.request_handover(now))) {
    // A handover from the peer has already taken effect, and is only logged.
    return OrderResult::standby_unavailable;
  }
  log_.append_entry(OrderEntry{signed_order});
  action.audit_copy_id = audit_copy_sender_.add_entry(OrderEntry{signed_order}, now);
  return OrderResult::accepted;
}

void OrderDispatcher::on_heartbeat(NodeId substation, std::size_t link_index, Timestamp now) {
  heartbeat_clock_origin_ = now - clock_monitor_.get_monotonic_time();
  for (const Action& action : std::span(actions_).first(std::min(action_count_, actions_.size()))) {
    if (action.is_running_test(now) && action.awaits_result[link_index] &&
        audit_copy_sender_.is_stored(action.audit_copy_id)) {
      const TripTest test{.signed_order = action.signed_order,
                          .zone_digest = links_.get_zone_digest(link_index),
                          .epoch = authority_.get_held_epoch(now).value_or(Epoch{}),
                          .proof = authority_.get_proof(substation, now)};
      sender_.send_message(substation, test, now);
    }
  }
}

void OrderDispatcher::on_test_result(NodeId substation, std::size_t link_index, const TripTestResult& result,
                                     Timestamp now) {
  const bool is_epoch_error = result.verdict == Verdict::stale_epoch || result.verdict == Verdict::unproven_epoch;
  for (Action& action : actions_) {
    if (!action.is_running_test(now) || action.signed_order.order.issued_at != result.order_issued_at ||
        !action.awaits_result[link_index]) {
      continue;
    }
    // If a handover has interrupted the test, on_heartbeat() repeats it in this master's new role.
    if (!is_epoch_error || (action.epoch && action.epoch == authority_.get_held_epoch(now))) {
      action.awaits_result[link_index] = false;
      action.test_results[link_index] = result;
      log_.append_entry(TripTestEntry{config_.id, substation, result.order_issued_at, result.verdict, result.latency});
    }
  }
}

void OrderDispatcher::add_status(MasterStatus& status) const {
  orders_.add_status(status);
  for (std::size_t index = 0; index < status.substations.size(); ++index) {
    status.substations[index].trip_test = latest_test_ != nullptr ? latest_test_->test_results[index] : std::nullopt;
  }
  status.recent_trip_tests.clear();
  status.recent_trip_tests.reserve(actions_.size() * status.substations.size());
  for (const Action& action : actions_) {
    for (std::size_t index = 0; action.is_running_test(status.time) && index < action.test_results.size(); ++index) {
      if (const std::optional<TripTestResult>& result = action.test_results[index]) {
        status.recent_trip_tests.emplace_back(status.substations[index].substation, *result);
      }
    }
  }
}

}  // namespace wabp

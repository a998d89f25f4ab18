#include "testbed/zone_moves/racing_operator.hpp"

#include "protocol/orders/order_table.hpp"
#include "testbed/simulation/simulated_operator.hpp"

namespace wabp {
namespace {

constexpr Duration kRacingOrderTimeout = 600ms;

}  // namespace

void RacingOperator::on_step() {
  if (stage_ == Stage::idle && deployment_.read_time() >= next_order_at_) {
    send_order();
  }
  if (stage_ == Stage::confirming) {
    poll_masters();
  }
  if (stage_ != Stage::saving) {
    return;
  }
  const bool is_confirmed = !has_failed_ && !is_moved_;
  if (!directory_.state || (is_confirmed && is_inhibiting(order_.action))) {
    finish_order(is_confirmed);
  } else if (!directory_.is_locked) {
    order_.issued_at = deployment_.read_time();
    const bool is_saved = directory_.state->add_operator_order(order_, directory_.moved_zones);
    finish_order(is_confirmed || (is_saved && (!has_failed_ || order_.scope == OrderScope::zone)));
  }
}

void RacingOperator::expedite_order() {
  if (confirmed_at_ == kNever && !is_stopped_) {
    next_order_at_ = deployment_.read_time() + from_milliseconds(random_.draw_uniform(0, 150));
  }
}

void RacingOperator::send_order() {
  order_ = inhibition_;
  // An inhibition that was not confirmed is given again.
  order_.action = confirmed_at_ == kNever ? inhibition_.action : get_reversal(inhibition_.action);
  order_.issued_at = deployment_.read_time();
  ++order_count_;
  confirmed_at_ = reversed_at_ = kNever;
  is_moved_ = has_failed_ = false;
  submissions_.clear();
  confirmed_zones_.clear();
  for (const AreaConfig& area : plan_.areas) {
    const NodeId master = area.masters[random_.draw_index(area.masters.size())];
    const MasterConfig* config = deployment_.find_master_config(master);
    if (config == nullptr || (order_.scope == OrderScope::area && area.id != order_.area)) {
      continue;
    }
    OperatorOrder order = order_;
    order.area = area.id;
    const SignedOrder signed_order = sign_order(order, SimulatedOperator::get_key());
    Submission submission{master, get_order_id(signed_order)};
    for (const ZoneConfig& zone : config->zones) {
      if (covers_zone(order, zone)) {
        submission.zones.push_back(zone.id);
      }
    }
    if (!submission.zones.empty()) {
      has_failed_ |= !deployment_.submit_order(master, signed_order);
      submissions_.push_back(std::move(submission));
    }
  }
  has_failed_ |= submissions_.empty();
  stage_ = Stage::confirming;
}

void RacingOperator::poll_masters() {
  std::erase_if(submissions_, [&](const Submission& submission) {
    const MasterStatus* status = deployment_.find_master_status(submission.master);
    if (status == nullptr) {
      return false;
    }
    const auto progress = std::ranges::find(status->recent_orders, submission.order_id, &OrderProgress::order_id);
    if (progress == status->recent_orders.end() || progress->copy_count < progress->required_copy_count ||
        !progress->unconfirmed_substations.empty()) {
      return false;
    }
    is_moved_ |= progress->is_moved;
    confirmed_zones_.insert(submission.zones.begin(), submission.zones.end());
    return true;
  });
  if (!submissions_.empty() && deployment_.read_time() < order_.issued_at + kRacingOrderTimeout) {
    return;
  }
  has_failed_ |= !submissions_.empty();
  for (const ZoneConfig& zone : plan_.zones) {
    if (order_.scope != OrderScope::area && covers_zone(order_, zone) && !confirmed_zones_.contains(zone.id)) {
      // `wabp block` names an area that does not answer, and saves the order for a zone that moves.
      const auto is_same_zone = [&](const MovedZone& moved) { return moved.planned.id == zone.id; };
      (std::ranges::any_of(directory_.moved_zones, is_same_zone) ? is_moved_ : has_failed_) = true;
    }
  }
  stage_ = Stage::saving;
}

void RacingOperator::finish_order(bool is_confirmed) {
  const Timestamp now = deployment_.read_time();
  stage_ = Stage::idle;
  confirmed_count_ += is_confirmed ? 1 : 0;
  reversed_at_ = is_confirmed && !is_inhibiting(order_.action) ? now : kNever;
  confirmed_at_ = is_confirmed && is_inhibiting(order_.action) ? now : kNever;
  next_order_at_ = is_stopped_ ? kNever : now + from_milliseconds(random_.draw_uniform(0, is_confirmed ? 5000 : 300));
}

bool RacingOperator::forbids_trip(ZoneId zone, TerminalId breaker, Timestamp time) const {
  return time >= confirmed_at_ &&
         (inhibition_.scope == OrderScope::area ? confirmed_zones_.contains(zone)
                                                : covers_breaker(inhibition_, {.id = zone}, breaker));
}

}  // namespace wabp

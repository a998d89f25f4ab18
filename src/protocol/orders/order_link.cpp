#include "protocol/orders/order_link.hpp"

#include <algorithm>

namespace wabp {

bool OrderLink::on_message(const OrderSync& message) {
  const bool is_new_process = message.state.process_id != remote_.process_id;
  if (is_new_process) {
    *this = OrderLink(*replica_, node_, holder_index_, *sender_);
  }
  if (is_new_process || message.state.sequence > remote_.sequence) {
    const bool had_read_quorum = std::exchange(remote_, message.state).has_read_quorum;
    if (remote_.receiver.process_id != replica_->process_id) {
      remote_.receiver = {};
      remote_.has_read_quorum = false;
    }
    if (remote_.has_read_quorum && !had_read_quorum && progress_.rejected_version != 0) {
      // The read quorum has reported the confirmed orders, so the table is pulled again.
      progress_ = {};
      early_pages_.clear();
    }
    progress_.process_id = remote_.process_id;
    progress_.sequence = remote_.sequence;
  }
  if (unanswered_request_ && remote_.receiver.sequence >= unanswered_request_->sequence) {
    unanswered_request_.reset();
  }
  merge_page(message);
  update_progress();
  return is_new_process;
}

void OrderLink::merge_page(const OrderSync& message) {
  const OrderPage& page = message.page;
  OrderTable& table = replica_->table;
  bool must_pull_again = false;
  for (const auto& [version, signed_order, is_replicated] : page.orders) {
    const bool is_holder = is_replicated || replica_->role == OrderRole::master;
    if (replica_->merge_order(signed_order, is_holder ? std::optional(holder_index_) : std::nullopt)) {
      if (const auto own_version = is_link_to_substation() ? table.find_version(signed_order) : std::nullopt) {
        table.mark_replicated(*own_version - 1, *own_version);
      }
    } else if ((remote_.has_read_quorum && !message.state.has_read_quorum) ||
               (is_holder && replica_->is_queried(signed_order))) {
      must_pull_again = true;  // The page is from before the read quorum, or a query is pending.
    } else {
      progress_.rejected_version = std::max(progress_.rejected_version, version);
    }
  }
  if (page.orders.empty() || must_pull_again) {
    return;
  }
  if (early_pages_.size() == early_pages_.capacity()) {
    early_pages_.pop_back();
  }
  const std::pair versions(page.previous_version, page.orders.back().version);
  early_pages_.insert(std::lower_bound(early_pages_.begin(), early_pages_.end(), versions), versions);
  while (!early_pages_.empty() && early_pages_.front().first <= progress_.merged_version) {
    progress_.merged_version = std::max(progress_.merged_version, early_pages_.front().second);
    early_pages_.erase(early_pages_.begin());
  }
}

void OrderLink::update_progress() {
  if (remote_.digest == replica_->table.get_digest() && progress_.merged_version <= remote_.version) {
    progress_.merged_version = remote_.version;
    progress_.rejected_version = 0;
  }
  if (is_link_to_substation() && remote_.digest == replica_->table.get_digest()) {
    replica_->table.mark_replicated(0, replica_->table.get_version());
  } else if (is_link_to_substation()) {
    replica_->table.mark_replicated(remote_.receiver.rejected_version, remote_.receiver.merged_version);
  }
  if (replica_->table.is_durable()) {
    progress_.stored_version = progress_.merged_version;
  }
  if (has_merged_state() && remote_.has_recovered) {
    recovered_sequence_ = remote_.receiver.sequence;
  }
  if (has_merged_state() && (remote_.has_recovered || remote_.has_read_log)) {
    log_read_sequence_ = remote_.receiver.sequence;
  }
}

bool OrderLink::is_synchronized() const {
  return remote_.receiver.sequence > 0 && has_merged_state() &&
         remote_.receiver.merged_version >= replica_->table.get_version();
}

bool OrderLink::is_request_due(bool is_urgent, Timestamp now) const {
  return request_count_ == 0 || std::chrono::abs(now - last_request_at_) >=
                                    kRetryInterval * (1 << std::min(request_count_ - 1, is_urgent ? 1 : 3));
}

OrderSync OrderLink::make_message(bool may_pull) const {
  return {.state = {.process_id = replica_->process_id,
                    .digest = replica_->table.get_digest(),
                    .version = replica_->table.get_version(),
                    .has_read_log = replica_->has_read_log,
                    .has_recovered = replica_->has_recovered,
                    .has_read_quorum = has_read_quorum_,
                    .receiver = progress_,
                    .areas = replica_->areas,
                    .ownership_digest = replica_->table.get_ownership_digest()},
          .requests_orders = may_pull && !has_merged_state()};
}

void OrderLink::send_message(OrderSync& message, Timestamp now) {
  message.state.sequence = ++replica_->sequence;
  sender_->send_message(node_, message, now);
  if (message.expects_answer || message.requests_orders) {
    unanswered_request_ = unanswered_request_.value_or(SentRequest{message.state.sequence, now});
    last_request_at_ = now;
    request_count_ = std::max(request_count_, 1);
  }
}

void OrderLink::send_request(bool may_pull, Timestamp now) {
  constexpr int kMaxCount = 1000;
  update_progress();
  OrderSync message = make_message(may_pull);
  message.expects_answer = true;
  if (const OrderTable& table = replica_->table; remote_.digest != table.get_digest()) {
    table.fill_page(std::max(remote_.receiver.merged_version, table.get_last_page_start()), message.page);
  }
  request_count_ = std::min(request_count_ + 1, kMaxCount);
  send_message(message, now);
}

void OrderLink::answer_message(const OrderSync& message, bool may_pull, Timestamp now) {
  if (!message.expects_answer && !message.requests_orders) {
    return;
  }
  const OrderTable& table = replica_->table;
  OrderSync answer = make_message(false);
  std::uint32_t sent_version = remote_.receiver.merged_version;
  const bool sends_orders =
      message.requests_orders && remote_.digest != table.get_digest() && sent_version < table.get_version();
  for (std::size_t page_count = 1; sends_orders; ++page_count) {
    table.fill_page(sent_version, answer.page);
    sent_version = answer.page.orders.back().version;
    if (sent_version == table.get_version() || page_count == kMaxBurstPages) {
      break;
    }
    send_message(answer, now);
  }
  answer.expects_answer = sends_orders;
  answer.requests_orders = may_pull && !has_merged_state();
  send_message(answer, now);
}

}  // namespace wabp

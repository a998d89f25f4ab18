#include "testbed/simulation/simulated_operator.hpp"

#include "node/master/master.hpp"

namespace wabp {
namespace {

/// Shorter than a real client's, which makes the confirmation earlier and the check stricter.
constexpr Duration kPollInterval = 8ms;

}  // namespace

void SimulatedOperator::send_order(OrderRecord record, Timestamp now) {
  Client& client = clients_.emplace_back(Client{records_.size(), sign_order(record.order, get_key())});
  records_.push_back(std::move(record));
  submit_order(client, now);
}

void SimulatedOperator::advance_to(Timestamp now) {
  const bool is_poll_due = now >= next_poll_at_;
  next_poll_at_ = is_poll_due ? now + kPollInterval : next_poll_at_;
  for (auto& [master, status] : statuses_) {
    status.time = {};
  }
  clients_.remove_if([&](Client& client) {
    return now > client.signed_order.order.issued_at + kDefaultOrderTimeout ||
           (submit_order(client, now) && is_poll_due && poll_masters(client, now));
  });
}

bool SimulatedOperator::submit_order(Client& client, Timestamp now) {
  OrderRecord& record = records_[client.record_index];
  for (std::size_t& index = client.next_answer_index; index < record.answers.size(); ++index) {
    SimulatedNode& node = get_master(record.answers[index]);
    const bool is_submitted = !client.submissions.empty() && client.submissions.back().answer_index == index;
    if (!node.is_running() || (is_submitted && client.submissions.back().start_count != node.get_start_count())) {
      continue;
    }
    Master* master = node.find_responsive_master();
    if (master == nullptr) {
      return false;
    }
    if (!is_submitted) {
      if (master->submit_order(client.signed_order) != OrderResult::accepted) {
        continue;
      }
      const Duration delay = is_inhibiting(record.order.action)
                                 ? get_acceptance_delay(get_area(plan_, record.order.area).timing)
                                 : Duration{};
      client.submissions.push_back(
          {index, node.get_start_count(), now + delay, node.get_log_status().value_or(LogStatus{}).appended_count});
    }
    if (now < client.submissions.back().answer_due_at) {
      return false;
    }
    record.answers[index].accepted_at = now;
  }
  return true;
}

bool SimulatedOperator::poll_masters(const Client& client, Timestamp now) {
  OrderRecord& record = records_[client.record_index];
  std::optional<std::vector<NodeId>> unconfirmed;
  bool is_logged = true;
  for (const Submission& submission : client.submissions) {
    OrderAnswer& answer = record.answers[submission.answer_index];
    SimulatedNode& node = get_master(answer);
    if (!answer.accepted_at || !node.is_running() || node.get_start_count() != submission.start_count) {
      continue;
    }
    const Master* master = node.find_responsive_master();
    MasterStatus& status = statuses_[answer.master];
    if (master != nullptr && status.time == Timestamp{}) {
      master->fill_status(status);
    }
    const auto progress =
        std::ranges::find(status.recent_orders, get_order_id(client.signed_order), &OrderProgress::order_id);
    if (master != nullptr && progress != status.recent_orders.end()) {
      if (!answer.logged_at && status.log.synced_count >= submission.entry_count && status.log.dropped_count == 0) {
        answer.logged_at = now;
      }
      unconfirmed = unconfirmed.value_or(progress->unconfirmed_substations);
      std::erase_if(*unconfirmed, [&](NodeId substation) {
        return std::ranges::count(progress->unconfirmed_substations, substation) == 0;
      });
    }
    is_logged &= answer.logged_at.has_value();
  }
  if (unconfirmed && unconfirmed->empty() && !record.confirmed_at) {
    record.confirmed_at = now;
  }
  return client.submissions.empty() || (record.confirmed_at && is_logged);
}

}  // namespace wabp

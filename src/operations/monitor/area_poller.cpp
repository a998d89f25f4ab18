#include "operations/monitor/area_poller.hpp"

#include <fmt/core.h>

#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_sampler.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr auto kPollInterval = 250ms;
/// Two polls that wait this long for one master must leave the other's answer younger than kMaxAge.
constexpr auto kPollTimeout = 750ms;

template <class Result>
bool is_pending(const std::future<Result>& future) {
  return future.valid() && future.wait_for(0s) != std::future_status::ready;
}

void wait_until_readable(const MasterClient* master, const PageQuery& query, const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      master->read_page(query);
      return;
    } catch (const std::runtime_error&) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

}  // namespace

AreaPoller::AreaPoller(std::vector<const MasterClient*> masters)
    : masters_(std::move(masters)), thread_(std::bind_front(&AreaPoller::poll_until_stopped, this)) {}

void AreaPoller::wait_for_first_poll() const {
  std::unique_lock lock(mutex_);
  poll_finished_.wait(lock, [this] { return !statuses_.empty(); });
}

OrderedJson AreaPoller::get_summary() const {
  const std::scoped_lock lock(mutex_);
  const Duration age = read_monotonic_time() - answered_at_.value_or(Duration{});
  const bool is_stale = age > kMaxAge && has_master_answer(summary_);
  OrderedJson summary = is_stale ? summarize_area(get_catalog(), {}) : summary_;
  summary["age_ms"] = answered_at_ ? OrderedJson(age / 1ms) : OrderedJson();
  return summary;
}

std::vector<HistorySource> AreaPoller::make_history_sources() const {
  std::unique_lock lock(mutex_);
  const std::vector<OrderedJson> statuses = statuses_;
  lock.unlock();
  std::vector<HistorySource> sources;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const MasterClient* master = masters_[index];
    const auto read_page = [this, master, index, error = statuses[index].value("error", "")](const PageQuery& query) {
      if (master->is_log_local()) {
        return master->read_page(query);
      }
      return error.empty() ? read_remote_page(index, query) : throw std::runtime_error(error);
    };
    sources.push_back({&master->get_catalog(), read_page,
                       [progress = master->read_progress(statuses[index])] { return progress; },
                       master->has_retired_area});
  }
  return sources;
}

LogPage AreaPoller::read_remote_page(std::size_t master_index, const PageQuery& query) const {
  const MasterClient* master = masters_[master_index];
  LogRetry& retry = log_retries_[master_index];
  if (const std::scoped_lock lock(mutex_); is_pending(retry.completion)) {
    throw std::runtime_error(retry.error);
  }
  try {
    return master->read_page(query);
  } catch (const std::runtime_error& error) {
    const std::scoped_lock lock(mutex_);
    if (!is_pending(retry.completion)) {
      retry = {error.what(),
               std::async(std::launch::async, wait_until_readable, master, query, thread_.get_stop_token())};
    }
    throw;
  }
}

void AreaPoller::poll_until_stopped(const std::stop_token& stop_token) {
  for (bool had_holder = true; !stop_token.stop_requested();) {
    const Duration started_at = read_monotonic_time();
    std::vector<OrderedJson> statuses = fetch_statuses();
    OrderedJson summary;
    try {
      summary = summarize_area(get_catalog(), statuses);
    } catch (const OrderedJson::exception& error) {
      for (std::size_t index = 0; index < masters_.size(); ++index) {
        statuses[index] = {{"name", masters_[index]->get_name()},
                           {"error", fmt::format("unreadable status: {}", error.what())}};
      }
      summary = summarize_area(get_catalog(), statuses);
    }
    // If a handover lies between the two masters' snapshots, neither may show a holder.
    if (std::exchange(had_holder, !lacks_holder(summary)) && lacks_holder(summary)) {
      std::this_thread::sleep_for(2 * kStatusInterval);
      continue;
    }
    std::unique_lock lock(mutex_);
    if (has_master_answer(summary)) {
      answered_at_ = started_at;
    }
    statuses_ = std::move(statuses);
    summary_ = std::move(summary);
    poll_finished_.notify_all();
    poll_finished_.wait_for(lock, stop_token, started_at + kPollInterval - read_monotonic_time(), [] { return false; });
  }
}

std::vector<OrderedJson> AreaPoller::fetch_statuses() {
  const auto deadline = std::chrono::steady_clock::now() + kPollTimeout;
  std::vector<bool> is_requested(masters_.size());
  for (std::size_t index = 0; index < masters_.size(); ++index) {
    // The answer to an earlier poll is out of date. A master gets one request at a time.
    is_requested[index] = !is_pending(requests_[index]);
    if (is_requested[index]) {
      requests_[index] = std::async(std::launch::async, &MasterClient::fetch_status, masters_[index]);
    }
  }
  std::vector<OrderedJson> statuses;
  for (std::size_t index = 0; index < masters_.size(); ++index) {
    const bool has_answered = is_requested[index] && requests_[index].wait_until(deadline) == std::future_status::ready;
    statuses.push_back(has_answered
                           ? requests_[index].get()
                           : OrderedJson{{"name", masters_[index]->get_name()},
                                         {"error", fmt::format("no answer within {} ms", kPollTimeout.count())}});
  }
  return statuses;
}

}  // namespace wabp

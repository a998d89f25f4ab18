#pragma once

#include <condition_variable>
#include <future>
#include <thread>

#include "operations/monitor/master_client.hpp"

namespace wabp {

/// Polls the masters of one area on a thread of its own, so that readers never wait for a master.
class AreaPoller {
 public:
  /// An older summary has the state `unknown`. web/monitor.js has the same limit.
  static constexpr Duration kMaxAge = 3s;

  /// `masters` must not be empty, and must outlive the poller.
  explicit AreaPoller(std::vector<const MasterClient*> masters);

  void wait_for_first_poll() const;

  /// Returns the latest result of summarize_area(), with `age_ms`: the time since the last poll that a master answered
  /// began, or null.
  OrderedJson get_summary() const;

  /// Returns sources that send no request to a master that did not answer the latest poll, or whose log has failed
  /// to answer and not recovered. They must not outlive the poller.
  std::vector<HistorySource> make_history_sources() const;

  const AreaCatalog& get_catalog() const { return masters_.front()->get_catalog(); }

 private:
  void poll_until_stopped(const std::stop_token& stop_token);
  /// Returns one result of MasterClient::fetch_status() for each master, within the poll timeout.
  std::vector<OrderedJson> fetch_statuses();

  /// After a failure, throws at once until a retry in the background has succeeded.
  LogPage read_remote_page(std::size_t master_index, const PageQuery& query) const;

  std::vector<const MasterClient*> masters_;
  /// For each master, the request that may have outlasted its poll. Only the polling thread uses them.
  std::vector<std::future<OrderedJson>> requests_{masters_.size()};

  mutable std::mutex mutex_;
  mutable std::condition_variable_any poll_finished_;
  std::vector<OrderedJson> statuses_;
  OrderedJson summary_;
  std::optional<Duration> answered_at_;

  struct LogRetry {
    std::string error;
    std::future<void> completion;
  };
  /// For each master.
  mutable std::vector<LogRetry> log_retries_{masters_.size()};

  std::jthread thread_;
};

}  // namespace wabp

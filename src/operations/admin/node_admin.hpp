#pragma once

#include <spdlog/spdlog.h>

#include "common/core/alarm.hpp"
#include "operations/admin/address_file.hpp"
#include "operations/admin/http_server.hpp"
#include "operations/admin/status_sampler.hpp"

namespace wabp {

/// A node's HTTP server, which also writes changes of its alarms to the text log.
template <class Status>
class NodeAdmin final : public StatusSampler<Status> {
 public:
  /// `make_routes` receives this sampler.
  template <class RouteFactory>
  NodeAdmin(const AdminConfig& config, std::filesystem::path data_directory, std::function<void(Status&)> fill_status,
            RouteFactory make_routes, bool waits_for_address = false)
      : StatusSampler<Status>(std::move(fill_status)),
        data_directory_(std::move(data_directory)),
        server_(config, make_routes(*this),
                waits_for_address ? ListenRetry::any_error : ListenRetry::unassigned_address) {
    server_.schedule_periodic_task(kStatusInterval, [this] { log_alarm_changes(); });
    server_.retry_blocking_task(kStatusInterval, [this] {
      update_published_address();
      return false;
    });
  }

 private:
  /// A starting node has heard no peer yet, so its first alarms carry no information.
  static constexpr int kSkippedSampleCount = 10;

  void update_published_address() {
    const SocketAddress address = server_.get_local_address();
    if (address.port == 0 || is_address_file_linked(address_file_)) {
      return;
    }
    try {
      address_file_ = publish_address(data_directory_, address);
    } catch (const std::system_error&) {
      // The log thread reports the disk's failure.
      address_file_ = publish_address_as_marker(data_directory_, address);
    }
  }

  void log_alarm_changes() {
    const AlarmSet alarms = this->refresh_status().alarms;
    if (++sample_count_ <= kSkippedSampleCount) {
      return;
    }
    for_each_enumerator<Alarm>([&](Alarm alarm) {
      if (alarms.contains(alarm) && !logged_alarms_.contains(alarm)) {
        spdlog::warn("alarm {} raised", get_name(alarm));
      } else if (!alarms.contains(alarm) && logged_alarms_.contains(alarm)) {
        spdlog::info("alarm {} cleared", get_name(alarm));
      }
    });
    logged_alarms_ = alarms;
  }

  std::filesystem::path data_directory_;
  FileDescriptor address_file_;
  AlarmSet logged_alarms_;
  std::int64_t sample_count_ = 0;
  HttpServer server_;
};

}  // namespace wabp

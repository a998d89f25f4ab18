#pragma once

#include "operations/admin/address_file.hpp"
#include "operations/admin/http_server.hpp"
#include "operations/admin/status_sampler.hpp"

namespace wabp {

/// A node's HTTP server.
template <class Status>
class NodeAdmin final : public StatusSampler<Status> {
 public:
  /// `make_routes` receives this sampler. The server's thread calls `on_sample` with the latest status every
  /// kStatusInterval.
  template <class RouteFactory>
  NodeAdmin(
      const AdminConfig& config, std::filesystem::path data_directory, std::function<void(Status&)> fill_status,
      RouteFactory make_routes, std::function<void(const Status&)> on_sample = [](const Status&) {},
      bool waits_for_address = false)
      : StatusSampler<Status>(std::move(fill_status)),
        data_directory_(std::move(data_directory)),
        server_(config, make_routes(*this),
                waits_for_address ? ListenRetry::any_error : ListenRetry::unassigned_address) {
    server_.schedule_periodic_task(kStatusInterval, [this, on_sample] { on_sample(this->refresh_status()); });
    server_.retry_blocking_task(kStatusInterval, [this] {
      update_published_address();
      return false;
    });
  }

 private:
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

  std::filesystem::path data_directory_;
  FileDescriptor address_file_;
  HttpServer server_;
};

}  // namespace wabp

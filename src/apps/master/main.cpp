#include "apps/master/watchdog_process.hpp"
#include "node/master/master.hpp"
#include "operations/admin/admin_service.hpp"
#include "operations/events/master_event_log.hpp"
#include "platform/catalog/catalog.hpp"
#include "platform/config/config_file.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/daemon.hpp"
#include "platform/runtime/udp_transport.hpp"
#include "platform/storage/threaded_log_service.hpp"

namespace wabp {
namespace {

/// The buffer holds about half a second of a storm's frames.
constexpr UdpSocketOptions kSocketOptions{.batch_size = 32, .buffer_size = 32 << 20};

void serve_master(const DaemonOptions& options) {
  const MasterDaemonConfig config = read_master_config(options.config_file);
  const KeyRing keys = read_peer_keys(config.runtime);
  WatchdogProcess watchdog(config, keys, options.command_line);
  EventFeed event_feed(MasterEventLog::kFeedCapacity, read_system_time());
  event_feed.prefault_pages();
  const std::unique_ptr<LogService> log =
      open_log_service(config.master, config.runtime.data_directory, config.runtime.replication_mbit_s,
                       make_log_catalog(make_catalog(config), config.runtime.data_directory),
                       {&event_feed, config.runtime.min_free_disk_mib});
  UdpTransport transport(config.runtime, kSocketOptions);
  Master master(config.master, keys, transport, *log, SystemClock().read_clock());
  master.attach_watchdog(watchdog.get_page());
  const auto admin = start_admin_service(
      config, *log,
      [&](MasterStatus& status) {
        master.fill_status(status);
        transport.fill_counters(status.traffic);
        status.alarms.raise_if(Alarm::watchdog_failed, watchdog.has_failed());
      },
      [&](const SignedOrder& order) { return master.submit_order(order); },
      [&](const RejectedOrderEntry& entry) { master.copy_rejection(entry); }, &event_feed);
  run_node(master, transport, admin, config.runtime, /*prefers_busy_polling=*/true);
  watchdog.report_exit();
  master.flush_coverage();
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  return wabp::run_daemon({"wabp-master", "Decides on the faults of one area", WABP_VERSION, wabp::serve_master}, argc,
                          argv);
}

#pragma once

#include <filesystem>
#include <memory>

#include "common/core/config.hpp"
#include "protocol/replication/event_feed.hpp"
#include "protocol/replication/log_catalog.hpp"
#include "protocol/replication/log_service.hpp"

namespace wabp {

struct LogMonitoring {
  /// See LogRole.
  EventFeed* event_feed = nullptr;
  /// See RuntimeConfig.
  std::optional<double> min_free_disk_mib;
};

/// Starts the log thread on the SQLite log in `data_directory`, which is created if absent. The destructor commits the
/// queued entries. Throws InputError if another process uses the directory and is not exiting; disk errors appear in
/// LogStatus instead. The thread inherits the caller's scheduling policy and CPU affinity, and blocks all signals.
std::unique_ptr<LogService> open_log_service(const MasterConfig& config, const std::filesystem::path& data_directory,
                                             std::optional<double> replication_mbit_s = std::nullopt,
                                             LogCatalog catalog = {}, const LogMonitoring& monitoring = {});
/// With `waits_for_lock`, entries are queued until the other process has released the directory.
std::unique_ptr<LogService> open_log_service(const SubstationConfig& config,
                                             const std::filesystem::path& data_directory, bool waits_for_lock = false,
                                             LogCatalog catalog = {}, const LogMonitoring& monitoring = {});

}  // namespace wabp

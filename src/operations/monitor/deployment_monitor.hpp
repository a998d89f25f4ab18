#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "operations/admin/http_message.hpp"
#include "operations/history/merged_history.hpp"

namespace wabp {

/// The data behind `wabp monitor`: a deployment's files, and the latest state of each of its areas.
class DeploymentMonitor {
 public:
  /// `path` is as for find_masters(). Throws InputError.
  explicit DeploymentMonitor(std::filesystem::path path);

  /// The routes must not outlive this object.
  HttpRoutes make_routes() const;

  /// Reads the files again if they have changed. If that fails, the earlier ones stay in use, and kAreasPath reports
  /// the error. Only one thread may call it.
  void reload_if_changed();

 private:
  struct Deployment;

  std::shared_ptr<const Deployment> get_deployment() const;
  HttpResponse list_areas() const;
  std::vector<HistorySource> make_history_sources(std::optional<ZoneId> zone) const;

  std::filesystem::path path_;
  /// Of the files that were last read, with or without success.
  std::size_t file_hash_;
  /// Replaced deployments that a request may still use. Their destruction can wait for a master, so it is left to
  /// reload_if_changed().
  std::vector<std::shared_ptr<const Deployment>> retired_deployments_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Deployment> deployment_;
  std::optional<std::string> reload_error_;
};

}  // namespace wabp

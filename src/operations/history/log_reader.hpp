#pragma once

#include <memory>

#include "operations/history/area_catalog.hpp"
#include "operations/history/log_page.hpp"

namespace wabp {

/// What a running master knows about its log.
struct MasterProgress {
  /// The log has merged the peer's, and the disk works.
  bool is_log_complete = false;
  /// The present, without MasterStatus::clock_error.
  Tick time;
  /// See MasterStatus.
  Tick covered_until;
  Tick extended_entry_end;
  /// The master may have released a zone at some time; see MasterStatus::has_ownership_order().
  bool has_released_zone = false;
};

/// The log of one master.
struct HistorySource {
  const AreaCatalog* catalog = nullptr;
  std::function<LogPage(const PageQuery&)> read_page;
  /// Returns nullopt if the master does not answer.
  std::function<std::optional<MasterProgress>()> query_progress;
  /// The deployment has a retired area, whose log is no source although it may have owned this area's zones.
  bool has_retired_area = false;
};

/// Reads the pages of one source for one query, until it fails.
class LogReader {
 public:
  /// Adds one message to `errors` when the source fails.
  LogReader(HistorySource source, std::shared_ptr<std::vector<std::string>> errors)
      : source_(std::move(source)), errors_(std::move(errors)) {}

  const AreaCatalog& get_catalog() const { return *source_.catalog; }
  const HistorySource& get_source() const { return source_; }
  bool has_failed() const { return has_failed_; }

  /// Returns an empty page once the source has failed or its log has been replaced.
  LogPage read_page(const PageQuery& query);
  void mark_failed(std::string_view message);

 private:
  HistorySource source_;
  std::shared_ptr<std::vector<std::string>> errors_;
  std::uint64_t entry_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace wabp

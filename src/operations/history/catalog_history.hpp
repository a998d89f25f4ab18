#pragma once

#include <set>

#include "operations/history/area_catalog.hpp"
#include "operations/history/log_page.hpp"

namespace wabp {

/// The catalogs that one area's masters have run with.
class CatalogHistory {
 public:
  /// `configured` serves for logs without catalogs, and must outlive this object.
  explicit CatalogHistory(const AreaCatalog& configured) : configured_(&configured) {}

  /// Adds the catalogs of one master's log. Throws std::runtime_error if the log is unreadable, or if it has no catalog
  /// and cannot be from the configured plan.
  void read_catalogs(const std::function<LogPage(const PageQuery&)>& read_page);

  /// Returns the catalog that was in use at `time`. While the masters' catalogs differ, or after a start with a wrong
  /// clock, that may not be the one that an entry refers to; so the nearest in time that `is_match` is preferred.
  /// The result lives as long as the process or the configured catalog. Throws StoreError.
  const AreaCatalog& find_catalog(Timestamp time, const std::function<bool(const AreaCatalog&)>& is_match) const;

  /// Returns the catalog for the fault with `window` and the encoded log `entries`.
  const AreaCatalog& find_fault_catalog(const Window& window, const std::set<ByteVector>& entries) const;

  /// Returns the catalog with which `master` ran at `time`, or nullptr if the logs have none from before that time.
  const AreaCatalog* find_master_catalog(NodeId master, Timestamp time) const;

  /// Divides `range` at each change of the catalog in use.
  std::vector<std::pair<TickInterval, const AreaCatalog*>> list_periods(TickInterval range) const;

  /// Returns the configured catalog and each logged one.
  std::set<const AreaCatalog*> list_catalogs() const;

 private:
  const AreaCatalog* configured_;
  std::map<CatalogHash, ByteVector> catalogs_;
  /// From each time on, a master used that one of `catalogs_`.
  std::map<Timestamp, CatalogHash> uses_;
  std::map<std::pair<NodeId, Timestamp>, CatalogHash> master_uses_;
};

/// Returns the settings of `zone` under which a decision with `hash` was made, or nullptr.
const ZoneSettings* find_settings(const ZoneConfig* zone, ConfigHash hash);

}  // namespace wabp

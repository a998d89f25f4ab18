#pragma once

#include <set>

#include "operations/history/catalog_outline.hpp"
#include "operations/history/log_reader.hpp"

namespace wabp {

struct CatalogPeriod {
  TickInterval ticks;
  const CatalogOutline* outline = nullptr;
};

/// The catalogs that one area's masters have run with. Each is read when it is first needed, so the functions that
/// return one may throw StoreError. Their results live as long as this object.
class CatalogHistory {
 public:
  /// `configured` serves for logs without catalogs, and must outlive this object.
  explicit CatalogHistory(const AreaCatalog& configured) : configured_(configured) {}

  /// Adds the catalogs of one master's log. Throws ForeignLogError if the log cannot be from the configured plan.
  void read_catalogs(const std::shared_ptr<LogReader>& reader);

  const CatalogOutline& get_configured() const { return configured_; }
  bool has_logged_catalog() const { return !readers_.empty(); }

  /// Returns the catalog that was in use at `time`. While the masters' catalogs differ, or after a start with a wrong
  /// clock, that may not be the one that an entry refers to; so the nearest in time that `is_match` is preferred.
  const AreaCatalog& find_catalog(Timestamp time, const std::function<bool(const AreaCatalog&)>& is_match) const;

  /// Returns the catalog for the fault with `window` and the encoded log `entries`.
  std::shared_ptr<const AreaCatalog> find_fault_catalog(const Window& window,
                                                        const std::set<ByteVector>& entries) const;

  /// Returns the catalog with which `master` ran at `time`, or nullptr if the logs have none from before that time.
  const CatalogOutline* find_master_catalog(NodeId master, Timestamp time) const;

  /// Returns the catalog that was in use at `time`, or else the first one.
  const CatalogOutline& find_used_catalog(Timestamp time) const;
  /// Returns when the catalog in use at `tick` was replaced.
  std::optional<Tick> find_next_change(Tick tick) const;
  /// Returns the time of the `count`-th start of a master before `tick`, or Tick{} if there were fewer.
  Tick find_earlier_start(Tick tick, std::size_t count) const;

  /// Divides `range` at each change of the catalog in use.
  std::vector<CatalogPeriod> list_periods(TickInterval range) const;

  /// Returns the configured catalog and each logged one.
  std::vector<const CatalogOutline*> list_catalogs() const;

 private:
  /// Returns nullptr if all `readers` have failed.
  const CatalogOutline* load_outline(CatalogHash hash, std::span<const std::shared_ptr<LogReader>> readers) const;
  const CatalogOutline* load_outline(CatalogHash hash) const { return load_outline(hash, readers_.at(hash)); }
  /// See find_catalog().
  const CatalogOutline& find_outline(Timestamp time, const std::function<bool(const CatalogOutline&)>& is_match) const;
  const std::shared_ptr<const AreaCatalog>& load_catalog(const CatalogOutline& outline) const;

  CatalogOutline configured_;
  /// The logs that have each catalog.
  std::map<CatalogHash, std::vector<std::shared_ptr<LogReader>>> readers_;
  /// The catalogs that a log without a summary has sent unasked.
  std::map<CatalogHash, ByteVector> encoded_catalogs_;
  /// From each time on, a master used that catalog.
  std::map<Timestamp, CatalogHash> uses_;
  std::map<std::pair<NodeId, Timestamp>, CatalogHash> master_uses_;
  mutable std::map<const CatalogOutline*, std::shared_ptr<const AreaCatalog>> loaded_catalogs_;
};

/// Returns the settings of `zone` under which a decision with `hash` was made, or nullptr.
const ZoneSettings* find_settings(const ZoneConfig* zone, ConfigHash hash);

}  // namespace wabp

#pragma once

#include <memory>

#include "operations/history/area_catalog.hpp"
#include "platform/catalog/catalog.hpp"

namespace wabp {

/// The area, node names and zones of a catalog. Unlike an AreaCatalog, it shares them with other catalogs.
class CatalogOutline {
 public:
  /// `catalog` must outlive the outline.
  explicit CatalogOutline(const AreaCatalog& catalog);
  CatalogOutline(const AreaCatalog& header, PooledCatalog pooled);

  /// May lack the zones and terminals.
  const AreaCatalog& get_header() const { return *header_; }
  const std::vector<const ZoneConfig*>& get_zones() const { return pooled_.zones; }
  /// Those with ZoneConfig::former_areas.
  const std::vector<const ZoneConfig*>& get_moved_zones() const { return moved_zones_; }
  /// Returns nullptr for an unknown zone.
  const ZoneConfig* find_zone(ZoneId zone) const;
  /// The process keeps the latest few results.
  std::shared_ptr<const AreaCatalog> make_catalog() const;

 private:
  void index_zones();

  const AreaCatalog* header_;
  /// Its header is null if `header_` has the zones.
  PooledCatalog pooled_;
  /// Sorted by id.
  std::vector<const ZoneConfig*> sorted_zones_;
  std::vector<const ZoneConfig*> moved_zones_;
};

/// A hash identifies a catalog's content, so each is decoded once, however many queries a server answers. Returns
/// nullptr until add_cached_outline() has been called with `hash`. The result lives as long as the process.
const CatalogOutline* find_cached_outline(CatalogHash hash);
/// Throws StoreError.
const CatalogOutline& add_cached_outline(CatalogHash hash, const ByteVector& bytes);

}  // namespace wabp

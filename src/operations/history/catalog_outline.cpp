#include "operations/history/catalog_outline.hpp"

#include <mutex>

namespace wabp {
namespace {

/// Bounds the memory of the cached AreaCatalog objects to a few MB.
constexpr std::size_t kMaxCachedZoneCount = 4000;

struct DecodedCatalog {
  explicit DecodedCatalog(Catalog stored)
      : config{{.area = stored.area.value_or(AreaConfig{}), .zones = std::move(stored.zones)},
               {.peers = std::move(stored.nodes)}} {}

  MasterDaemonConfig config;
  AreaCatalog catalog{config};
};

struct CatalogCache {
  std::mutex mutex;
  CatalogPool pool;
  std::map<const Catalog*, DecodedCatalog> headers;
  std::map<CatalogHash, CatalogOutline> outlines;
  /// The latest results of CatalogOutline::make_catalog(), oldest first.
  std::deque<std::pair<const CatalogOutline*, std::shared_ptr<const AreaCatalog>>> catalogs;
  std::size_t zone_count = 0;
};

CatalogCache& get_catalog_cache() {
  static CatalogCache cache;
  return cache;
}

}  // namespace

CatalogOutline::CatalogOutline(const AreaCatalog& catalog) : header_(&catalog) {
  for (const ZoneConfig& zone : catalog.get_master().zones) {
    pooled_.zones.push_back(&zone);
  }
  index_zones();
}

CatalogOutline::CatalogOutline(const AreaCatalog& header, PooledCatalog pooled)
    : header_(&header), pooled_(std::move(pooled)) {
  index_zones();
}

void CatalogOutline::index_zones() {
  sorted_zones_ = pooled_.zones;
  std::ranges::sort(sorted_zones_, {}, &ZoneConfig::id);
  std::ranges::copy_if(pooled_.zones, std::back_inserter(moved_zones_),
                       [](const ZoneConfig* zone) { return zone->former_areas.has_value(); });
}

const ZoneConfig* CatalogOutline::find_zone(ZoneId zone) const {
  const auto found = std::ranges::lower_bound(sorted_zones_, zone, {}, &ZoneConfig::id);
  return found != sorted_zones_.end() && (*found)->id == zone ? *found : nullptr;
}

std::shared_ptr<const AreaCatalog> CatalogOutline::make_catalog() const {
  if (pooled_.header == nullptr) {
    return {std::shared_ptr<void>(), header_};
  }
  CatalogCache& cache = get_catalog_cache();
  const std::scoped_lock lock(cache.mutex);
  for (const auto& [outline, catalog] : cache.catalogs) {
    if (outline == this) {
      return catalog;
    }
  }
  for (cache.zone_count += pooled_.zones.size(); !cache.catalogs.empty() && cache.zone_count > kMaxCachedZoneCount;
       cache.catalogs.pop_front()) {
    cache.zone_count -= cache.catalogs.front().first->get_zones().size();
  }
  const auto decoded = std::make_shared<const DecodedCatalog>(pooled_.make_copy());
  return cache.catalogs.emplace_back(this, std::shared_ptr<const AreaCatalog>(decoded, &decoded->catalog)).second;
}

const CatalogOutline* find_cached_outline(CatalogHash hash) {
  CatalogCache& cache = get_catalog_cache();
  const std::scoped_lock lock(cache.mutex);
  const auto cached = cache.outlines.find(hash);
  return cached == cache.outlines.end() ? nullptr : &cached->second;
}

const CatalogOutline& add_cached_outline(CatalogHash hash, const ByteVector& bytes) {
  CatalogCache& cache = get_catalog_cache();
  const std::scoped_lock lock(cache.mutex);
  PooledCatalog pooled = cache.pool.decode_catalog(bytes);
  const AreaCatalog& header = cache.headers.try_emplace(pooled.header, *pooled.header).first->second.catalog;
  return cache.outlines.try_emplace(hash, header, std::move(pooled)).first->second;
}

}  // namespace wabp

#include "operations/history/catalog_history.hpp"

#include <mutex>

#include "platform/catalog/identity_check.hpp"
#include "protection/rule/config_hash.hpp"

namespace wabp {
namespace {

struct DecodedCatalog {
  explicit DecodedCatalog(Catalog stored)
      : config{{.area = stored.area.value_or(AreaConfig{}), .zones = std::move(stored.zones)},
               {.peers = std::move(stored.nodes)}} {}

  MasterDaemonConfig config;
  AreaCatalog catalog{config};
};

/// A hash identifies a catalog's content, so each is parsed once, however many queries a server answers.
const AreaCatalog& decode_cached_catalog(CatalogHash hash, const ByteVector& bytes) {
  static std::mutex mutex;
  static std::map<CatalogHash, DecodedCatalog> cache;
  const std::scoped_lock lock(mutex);
  const auto cached = cache.find(hash);
  return (cached != cache.end() ? cached : cache.try_emplace(hash, decode_catalog(bytes)).first)->second.catalog;
}

/// Returns the hash under which the fault was decided. That of an executed command takes precedence.
std::optional<ConfigHash> find_config_hash(const std::set<ByteVector>& entries) {
  std::optional<ConfigHash> hash;
  LogEntry entry;
  for (const ByteVector& bytes : entries) {
    if (!decode_entry(bytes, entry) || get_decision(entry) == nullptr) {
      continue;
    }
    if (const auto* command = std::get_if<CommandEntry>(&entry)) {
      return command->config_hash;
    }
    hash = std::get<DecisionEntry>(entry).config_hash;
  }
  return hash;
}

}  // namespace

void CatalogHistory::read_catalogs(const std::function<LogPage(const PageQuery&)>& read_page) {
  const LogPage page = read_page({.first = kCatalogKey.tick, .last = kCatalogKey.tick});
  std::vector<CatalogEntry> parts;
  std::vector<CatalogUseEntry> uses;
  LogEntry entry;
  for (const PageEntry& page_entry : page.entries) {
    if (!decode_entry(page_entry.bytes, entry)) {
      continue;
    }
    if (const auto* part = std::get_if<CatalogEntry>(&entry)) {
      parts.push_back(*part);
    } else if (const auto* use = std::get_if<CatalogUseEntry>(&entry)) {
      uses.push_back(*use);
    }
  }
  if (const auto conflict = find_uncataloged_log_conflict(configured_->get_plan_id());
      conflict && parts.empty() && page.state.end.entry_count > 0) {
    throw ForeignLogError(*conflict);
  }
  // Release 0.5.0 let a master merge the log of another area.
  std::map<CatalogHash, ByteVector> catalogs = join_catalog_parts(parts);
  const auto is_foreign = [this](const CatalogUseEntry& use) {
    return std::ranges::count(configured_->get_area().masters, use.master) == 0;
  };
  for (const CatalogUseEntry& use : uses) {
    if (const auto catalog = catalogs.find(use.hash);
        is_foreign(use) && catalog != catalogs.end() &&
        decode_cached_catalog(use.hash, catalog->second).get_area().id != configured_->get_area().id) {
      catalogs.erase(catalog);
      if (catalogs.empty()) {
        throw ForeignLogError("this log is from another area");
      }
    }
  }
  catalogs_.merge(catalogs);
  for (const CatalogUseEntry& use : uses) {
    if (catalogs_.contains(use.hash)) {
      uses_[use.time] = master_uses_[{use.master, use.time}] = use.hash;
    }
  }
}

const AreaCatalog& CatalogHistory::find_catalog(Timestamp time,
                                                const std::function<bool(const AreaCatalog&)>& is_match) const {
  const auto next_use = uses_.upper_bound(time);
  std::vector<std::pair<Timestamp, CatalogHash>> candidates(std::make_reverse_iterator(next_use), uses_.rend());
  candidates.insert(candidates.end(), next_use, uses_.end());
  const AreaCatalog* nearest = nullptr;
  for (const auto& [used_from, hash] : candidates) {
    const AreaCatalog& catalog = decode_cached_catalog(hash, catalogs_.at(hash));
    if (is_match(catalog)) {
      return catalog;
    }
    nearest = nearest != nullptr ? nearest : &catalog;
  }
  return nearest != nullptr ? *nearest : *configured_;
}

const AreaCatalog& CatalogHistory::find_fault_catalog(const Window& window, const std::set<ByteVector>& entries) const {
  if (const std::optional<ConfigHash> hash = catalogs_.size() > 1 ? find_config_hash(entries) : std::nullopt) {
    const auto has_settings = [&](const AreaCatalog& catalog) {
      return find_settings(catalog.find_zone(window.zone), *hash) != nullptr;
    };
    if (const AreaCatalog& catalog = find_catalog(window.start, has_settings); has_settings(catalog)) {
      return catalog;
    }
  }
  return find_catalog(window.start,
                      [&](const AreaCatalog& catalog) { return catalog.find_zone(window.zone) != nullptr; });
}

const AreaCatalog* CatalogHistory::find_master_catalog(NodeId master, Timestamp time) const {
  const auto next_use = master_uses_.upper_bound({master, time});
  if (next_use == master_uses_.begin() || std::prev(next_use)->first.first != master) {
    return nullptr;
  }
  const CatalogHash hash = std::prev(next_use)->second;
  return &decode_cached_catalog(hash, catalogs_.at(hash));
}

std::vector<std::pair<TickInterval, const AreaCatalog*>> CatalogHistory::list_periods(TickInterval range) const {
  const auto accept_any = [](const AreaCatalog& /*catalog*/) { return true; };
  std::vector<std::pair<TickInterval, const AreaCatalog*>> periods{{range, &find_catalog(range.from, accept_any)}};
  for (auto use = uses_.upper_bound(range.from); use != uses_.end() && to_tick(use->first) < range.until; ++use) {
    if (const AreaCatalog* catalog = &find_catalog(use->first, accept_any); catalog != periods.back().second) {
      periods.back().first.until = to_tick(use->first);
      periods.push_back({{to_tick(use->first), range.until}, catalog});
    }
  }
  return periods;
}

std::set<const AreaCatalog*> CatalogHistory::list_catalogs() const {
  std::set<const AreaCatalog*> catalogs{configured_};
  for (const auto& [hash, bytes] : catalogs_) {
    catalogs.insert(&decode_cached_catalog(hash, bytes));
  }
  return catalogs;
}

const ZoneSettings* find_settings(const ZoneConfig* zone, ConfigHash hash) {
  if (zone == nullptr) {
    return nullptr;
  }
  if (zone->alternate_settings && is_logged_config_hash(*zone, *zone->alternate_settings, hash)) {
    return &*zone->alternate_settings;
  }
  return is_logged_config_hash(*zone, zone->settings, hash) ? &zone->settings : nullptr;
}

}  // namespace wabp

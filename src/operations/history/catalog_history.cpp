#include "operations/history/catalog_history.hpp"

#include "platform/catalog/identity_check.hpp"
#include "protection/rule/config_hash.hpp"

namespace wabp {
namespace {

template <class Entry>
std::vector<Entry> decode_page_entries(const LogPage& page) {
  std::vector<Entry> entries;
  for (const PageEntry& page_entry : page.entries) {
    if (Decoder decoder(page_entry.bytes); decoder.read_value<std::uint8_t>() == Entry::kTypeCode) {
      decoder.read(entries.emplace_back());
      entries.resize(entries.size() - (decoder.is_valid() ? 0 : 1));
    }
  }
  return entries;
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

void CatalogHistory::read_catalogs(const std::shared_ptr<LogReader>& reader) {
  const LogPage page =
      reader->read_page({.first = kCatalogKey.tick, .last = kCatalogKey.tick, .subset = PageSubset::catalog_list});
  const auto parts = decode_page_entries<CatalogEntry>(page);
  const auto uses = decode_page_entries<CatalogUseEntry>(page);
  const AreaCatalog& configured = configured_.get_header();
  if (const auto conflict = find_uncataloged_log_conflict(configured.get_plan_id());
      conflict && parts.empty() && page.state.end.entry_count > 0) {
    throw ForeignLogError(*conflict);
  }
  std::set<CatalogHash> hashes;
  if (!parts.empty() && parts.front().bytes.empty()) {
    std::ranges::transform(uses, std::inserter(hashes, hashes.end()), &CatalogUseEntry::hash);
    for (const CatalogEntry& part : parts) {
      if (part.part_count > 0) {
        hashes.insert(part.hash);
      }
    }
  }
  for (auto& [hash, bytes] : join_catalog_parts(parts)) {
    hashes.insert(hash);
    encoded_catalogs_.try_emplace(hash, std::move(bytes));
  }
  // Release 0.5.0 let a master merge the log of another area.
  for (const CatalogUseEntry& use : uses) {
    if (is_master(configured.get_area(), use.master) || !hashes.contains(use.hash)) {
      continue;
    }
    const CatalogOutline* outline = load_outline(use.hash, {&reader, 1});
    if (outline != nullptr && outline->get_header().get_area().id != configured.get_area().id) {
      hashes.erase(use.hash);
      if (hashes.empty()) {
        throw ForeignLogError("this log is from another area");
      }
    }
  }
  for (const CatalogHash hash : hashes) {
    readers_[hash].push_back(reader);
  }
  for (const CatalogUseEntry& use : uses) {
    if (readers_.contains(use.hash)) {
      uses_[use.time] = master_uses_[{use.master, use.time}] = use.hash;
    }
  }
}

const CatalogOutline* CatalogHistory::load_outline(CatalogHash hash,
                                                   std::span<const std::shared_ptr<LogReader>> readers) const {
  if (const CatalogOutline* outline = find_cached_outline(hash)) {
    return outline;
  }
  if (const auto encoded = encoded_catalogs_.find(hash); encoded != encoded_catalogs_.end()) {
    return &add_cached_outline(hash, encoded->second);
  }
  for (const std::shared_ptr<LogReader>& reader : readers) {
    const LogPage page = reader->read_page(
        {.first = kCatalogKey.tick, .last = kCatalogKey.tick, .subset = PageSubset::catalog, .catalog = hash});
    if (const auto catalogs = join_catalog_parts(decode_page_entries<CatalogEntry>(page)); catalogs.contains(hash)) {
      return &add_cached_outline(hash, catalogs.at(hash));
    }
    reader->mark_failed("it lacks a catalog that it has listed");
  }
  return nullptr;
}

const std::shared_ptr<const AreaCatalog>& CatalogHistory::load_catalog(const CatalogOutline& outline) const {
  std::shared_ptr<const AreaCatalog>& catalog = loaded_catalogs_[&outline];
  return catalog != nullptr ? catalog : catalog = outline.make_catalog();
}

const CatalogOutline& CatalogHistory::find_outline(Timestamp time,
                                                   const std::function<bool(const CatalogOutline&)>& is_match) const {
  const CatalogOutline* nearest = nullptr;
  const CatalogOutline* candidate = nullptr;
  const auto is_matching_use = [&](const auto& use) {
    candidate = load_outline(use.second);
    nearest = nearest != nullptr ? nearest : candidate;
    return candidate != nullptr && is_match(*candidate);
  };
  const auto next_use = uses_.upper_bound(time);
  if (std::any_of(std::make_reverse_iterator(next_use), uses_.rend(), is_matching_use) ||
      std::any_of(next_use, uses_.end(), is_matching_use)) {
    return *candidate;
  }
  return nearest != nullptr ? *nearest : configured_;
}

const AreaCatalog& CatalogHistory::find_catalog(Timestamp time,
                                                const std::function<bool(const AreaCatalog&)>& is_match) const {
  return *load_catalog(
      find_outline(time, [&](const CatalogOutline& outline) { return is_match(*load_catalog(outline)); }));
}

std::shared_ptr<const AreaCatalog> CatalogHistory::find_fault_catalog(const Window& window,
                                                                      const std::set<ByteVector>& entries) const {
  if (const std::optional<ConfigHash> hash = readers_.size() > 1 ? find_config_hash(entries) : std::nullopt) {
    const auto has_settings = [&](const CatalogOutline& outline) {
      return find_settings(outline.find_zone(window.zone), *hash) != nullptr;
    };
    if (const CatalogOutline& outline = find_outline(window.start, has_settings); has_settings(outline)) {
      return outline.make_catalog();
    }
  }
  const auto has_zone = [&](const CatalogOutline& outline) { return outline.find_zone(window.zone) != nullptr; };
  return find_outline(window.start, has_zone).make_catalog();
}

const CatalogOutline* CatalogHistory::find_master_catalog(NodeId master, Timestamp time) const {
  const auto next_use = master_uses_.upper_bound({master, time});
  if (next_use == master_uses_.begin() || std::prev(next_use)->first.first != master) {
    return nullptr;
  }
  return load_outline(std::prev(next_use)->second);
}

const CatalogOutline& CatalogHistory::find_used_catalog(Timestamp time) const {
  return find_outline(time, [](const CatalogOutline& /*outline*/) { return true; });
}

std::optional<Tick> CatalogHistory::find_next_change(Tick tick) const {
  // A use counts from the start of its tick.
  const auto next_use = uses_.lower_bound(tick + 1ms);
  if (next_use == uses_.end()) {
    return std::nullopt;
  }
  const CatalogHash hash = (next_use == uses_.begin() ? next_use : std::prev(next_use))->second;
  const auto change = std::find_if(next_use, uses_.end(), [&](const auto& use) { return use.second != hash; });
  return change == uses_.end() ? std::nullopt : std::optional(to_tick(change->first));
}

Tick CatalogHistory::find_earlier_start(Tick tick, std::size_t count) const {
  auto use = uses_.lower_bound(tick);
  for (; count > 0 && use != uses_.begin(); --count) {
    --use;
  }
  return use == uses_.begin() || use == uses_.end() ? Tick{} : to_tick(use->first);
}

std::vector<CatalogPeriod> CatalogHistory::list_periods(TickInterval range) const {
  std::vector<CatalogPeriod> periods{{range, &find_used_catalog(range.from)}};
  for (auto use = uses_.upper_bound(range.from); use != uses_.end() && to_tick(use->first) < range.until; ++use) {
    if (const CatalogOutline* outline = &find_used_catalog(use->first); outline != periods.back().outline) {
      periods.back().ticks.until = to_tick(use->first);
      periods.push_back({{to_tick(use->first), range.until}, outline});
    }
  }
  return periods;
}

std::vector<const CatalogOutline*> CatalogHistory::list_catalogs() const {
  std::vector<const CatalogOutline*> outlines{&configured_};
  for (const auto& [hash, readers] : readers_) {
    if (const CatalogOutline* outline = load_outline(hash, readers)) {
      outlines.push_back(outline);
    }
  }
  return outlines;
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

#include "platform/catalog/catalog.hpp"

#include <zstd.h>
#include <algorithm>
#include <cstring>
#include <unordered_set>

#include "common/core/errors.hpp"
#include "platform/catalog/identity_check.hpp"
#include "platform/config/toml_reader.hpp"
#include "platform/config/toml_writer.hpp"

namespace wabp {
namespace {

/// Above the size of most substations' catalogs, so that they need no memory for the compressor.
constexpr std::size_t kMinCompressedTextSize = std::size_t{16} * 1024;
constexpr std::size_t kMaxTextSize = std::size_t{64} << 20U;
constexpr int kTextCompressionLevel = 1;

std::string decompress_text(const ByteVector& bytes) {
  const auto size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size == ZSTD_CONTENTSIZE_ERROR) {
    return {bytes.begin(), bytes.end()};
  }
  std::string text(std::min<std::size_t>(size, kMaxTextSize), '\0');
  if (ZSTD_decompress(text.data(), text.size(), bytes.data(), bytes.size()) != size) {
    throw StoreError("the log has a catalog that cannot be decompressed");
  }
  return text;
}

Catalog parse_catalog(const std::string& text) {
  try {
    const toml::table document = parse_toml_text(text, "catalog");
    Catalog catalog;
    TomlTableReader(document).read_members(catalog);
    return catalog;
  } catch (const InputError& error) {
    throw StoreError(fmt::format("the log has a catalog that this version cannot read: {}", error.what()));
  }
}

/// Both masters of an area may use one log.
std::string describe_log_owner(const Catalog& catalog) {
  if (catalog.area) {
    return fmt::format("a master of area {}", to_underlying(catalog.area->id));
  }
  for (const ZoneConfig& zone : catalog.zones) {
    const auto own =
        std::ranges::find_first_of(zone.terminals, catalog.terminals, {}, &ZoneTerminal::terminal, &TerminalConfig::id);
    if (own != zone.terminals.end()) {
      return fmt::format("a substation with id {}", to_underlying(own->substation));
    }
  }
  return "a substation";
}

std::optional<std::string> find_log_conflict(const Catalog& current, const std::vector<CatalogEntry>& stored_parts) {
  if (stored_parts.empty()) {
    return find_uncataloged_log_conflict(current.plan_id);
  }
  CatalogPool pool;
  std::vector<PooledCatalog> catalogs;
  for (const auto& [hash, bytes] : join_catalog_parts(stored_parts)) {
    catalogs.push_back(pool.decode_catalog(bytes));
  }
  // By plan_id. The conflict of a zone does not depend on the other zones of its catalog.
  std::map<std::optional<std::string>, std::unordered_set<const ZoneConfig*>> accepted_zones;
  for (const PooledCatalog& stored : catalogs) {
    auto& accepted = accepted_zones[stored.header->plan_id];
    PooledCatalog unchecked = stored;
    std::erase_if(unchecked.zones, [&](const ZoneConfig* zone) { return accepted.contains(zone); });
    // Once a log has been accepted under the current plan, that plan's revisions keep the meaning of its ids.
    const auto has_accepted = [&](const PooledCatalog& other) {
      return stored.header->plan_id != current.plan_id && other.header->plan_id == current.plan_id &&
             !find_identity_conflict(stored.make_copy(), other.make_copy());
    };
    auto conflict = find_identity_conflict(unchecked.make_copy(), current);
    if (!conflict) {
      accepted.insert(unchecked.zones.begin(), unchecked.zones.end());
    } else if (std::ranges::none_of(catalogs, has_accepted)) {
      return conflict;
    }
  }
  const std::string owner = describe_log_owner(current);
  const auto has_same_owner = [&](const PooledCatalog& stored) {
    const bool lacks_substation_id =
        !stored.header->area && !current.area && (stored.zones.empty() || current.zones.empty());
    return lacks_substation_id || describe_log_owner(stored.make_copy()) == owner;
  };
  if (!catalogs.empty() && std::ranges::none_of(catalogs, has_same_owner)) {
    return fmt::format("this log is from {}, but the configuration is that of {}",
                       describe_log_owner(catalogs.front().make_copy()), owner);
  }
  return std::nullopt;
}

}  // namespace

Catalog make_catalog(const MasterDaemonConfig& config) {
  Catalog catalog{.plan_id = config.runtime.plan_id,
                  .area = config.master.area,
                  .nodes = {{config.master.id, config.master.name}},
                  .zones = config.master.zones};
  for (const PeerAddress& peer : config.runtime.peers) {
    catalog.nodes.push_back({peer.id, peer.name});
  }
  std::ranges::sort(catalog.nodes, {}, &PeerAddress::id);
  return catalog;
}

Catalog make_catalog(const SubstationDaemonConfig& config) {
  return {
      .plan_id = config.runtime.plan_id, .terminals = config.substation.terminals, .zones = config.substation.zones};
}

LogCatalog make_log_catalog(Catalog catalog, const std::string& log_name) {
  const ByteVector bytes = encode_catalog(catalog);
  CatalogEntry part{.hash = CatalogHash{compute_log_hash(bytes)},
                    .part_count = static_cast<std::uint16_t>((bytes.size() - 1) / kCatalogPartSize + 1)};
  LogCatalog log_catalog;
  for (ByteSpan rest = bytes; !rest.empty(); rest = rest.subspan(part.bytes.size()), ++part.part_index) {
    part.bytes.assign(rest.data(), rest.data() + std::min(rest.size(), kCatalogPartSize));
    log_catalog.parts.push_back(part);
  }
  log_catalog.check_log = [log_name, current = std::move(catalog)](const std::vector<CatalogEntry>& stored_parts) {
    if (const std::optional<std::string> conflict = find_log_conflict(current, stored_parts)) {
      throw ForeignLogError(fmt::format(
          "{}: {}, so its blocks and records could come to mean other plant. Plan the change into the directory of the "
          "plan that this log was written under; or move away the logs of all nodes of its area, and give the blocks "
          "and shadow orders again",
          log_name, *conflict));
    }
  };
  return log_catalog;
}

std::map<CatalogHash, ByteVector> join_catalog_parts(const std::vector<CatalogEntry>& parts) {
  std::map<std::pair<CatalogHash, std::uint16_t>, const CatalogEntry*> ordered_parts;
  for (const CatalogEntry& part : parts) {
    ordered_parts[{part.hash, part.part_index}] = &part;
  }
  std::map<CatalogHash, ByteVector> catalogs;
  for (const auto& [key, part] : ordered_parts) {
    ByteVector& bytes = catalogs[part->hash];
    bytes.insert(bytes.end(), part->bytes.begin(), part->bytes.end());
  }
  std::erase_if(catalogs, [](const auto& item) { return item.first != CatalogHash{compute_log_hash(item.second)}; });
  return catalogs;
}

ByteVector encode_catalog(const Catalog& catalog) {
  const std::string text = format_toml_table(catalog);
  ByteVector bytes(text.begin(), text.end());
  if (text.size() >= kMinCompressedTextSize) {
    bytes.resize(ZSTD_compressBound(text.size()));
    bytes.resize(ZSTD_compress(bytes.data(), bytes.size(), text.data(), text.size(), kTextCompressionLevel));
  }
  return bytes;
}

Catalog decode_catalog(const ByteVector& bytes) { return parse_catalog(decompress_text(bytes)); }

Catalog PooledCatalog::make_copy() const {
  Catalog catalog = *header;
  catalog.zones.reserve(zones.size());
  for (const ZoneConfig* zone : zones) {
    catalog.zones.push_back(*zone);
  }
  return catalog;
}

PooledCatalog CatalogPool::decode_catalog(const ByteVector& bytes) {
  // Every release writes the zones last, and escapes the line breaks in strings.
  constexpr std::string_view kZoneHeading = "\n[[zones]]\n";
  const std::string text = decompress_text(bytes);
  std::string_view rest = text;
  const auto take_section = [&] {
    const auto* next = rest.empty() ? nullptr
                                    : static_cast<const char*>(::memmem(rest.data() + 1, rest.size() - 1,
                                                                        kZoneHeading.data(), kZoneHeading.size()));
    const std::string_view section = rest.substr(0, next != nullptr ? next - rest.data() : rest.size());
    rest.remove_prefix(section.size());
    return section;
  };
  const std::string_view header_text = rest.starts_with(kZoneHeading) ? std::string_view() : take_section();
  if (!headers_.contains(header_text)) {
    const std::string& key = texts_.emplace_back(header_text);
    headers_.emplace(key, parse_catalog(key));
  }
  PooledCatalog catalog{&headers_.at(header_text)};
  while (!rest.empty()) {
    const std::string_view section = take_section();
    auto zones = zones_.find(section);
    if (zones == zones_.end()) {
      const std::string& key = texts_.emplace_back(section);
      zones = zones_.emplace(key, parse_catalog(key).zones).first;
    }
    for (const ZoneConfig& zone : zones->second) {
      catalog.zones.push_back(&zone);
    }
  }
  return catalog;
}

}  // namespace wabp

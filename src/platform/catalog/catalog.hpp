#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "platform/config/daemon_config.hpp"
#include "protocol/replication/log_catalog.hpp"

namespace wabp {

/// The names and settings that a node's log entries refer to. It is stored as TOML with the keys of the configuration
/// file, so it stays readable as long as such files do. Both masters of an area have the same catalog.
struct Catalog {
  /// See RuntimeConfig::plan_id.
  std::optional<std::string> plan_id;
  /// In a master: its area, and the names of that area's nodes, without addresses.
  std::optional<AreaConfig> area;
  std::vector<PeerAddress> nodes;
  /// In a substation.
  std::vector<TerminalConfig> terminals;
  std::vector<ZoneConfig> zones;
};
BOOST_DESCRIBE_STRUCT(Catalog, (), (plan_id, area, nodes, terminals, zones))

Catalog make_catalog(const MasterDaemonConfig& config);
Catalog make_catalog(const SubstationDaemonConfig& config);

/// Returns the entries that store `catalog`, and the check that keeps a node from the log of another plan. Its error
/// message begins with `log_name`.
LogCatalog make_log_catalog(Catalog catalog, const std::string& log_name);

/// Returns the stored form of each catalog of which `parts` has every part.
std::map<CatalogHash, ByteVector> join_catalog_parts(const std::vector<CatalogEntry>& parts);

/// Returns TOML text, or a zstd frame of it.
ByteVector encode_catalog(const Catalog& catalog);
/// Throws StoreError.
Catalog decode_catalog(const ByteVector& bytes);

/// A catalog whose parts belong to a CatalogPool.
struct PooledCatalog {
  /// Without zones.
  const Catalog* header = nullptr;
  std::vector<const ZoneConfig*> zones;

  Catalog make_copy() const;
};

/// Decodes the catalogs of one log. Most of their zones are equal, so it parses and stores each distinct one once.
class CatalogPool {
 public:
  /// The result is valid while the pool exists. Throws StoreError.
  PooledCatalog decode_catalog(const ByteVector& bytes);

 private:
  /// The storage of the maps' keys.
  std::deque<std::string> texts_;
  std::unordered_map<std::string_view, Catalog> headers_;
  std::unordered_map<std::string_view, std::vector<ZoneConfig>> zones_;
};

}  // namespace wabp

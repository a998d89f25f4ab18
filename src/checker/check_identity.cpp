#include <algorithm>

#include "catalog/catalog.hpp"
#include "checker/promise_checks.hpp"

namespace wabp {
namespace {

/// Judges the catalogs in the logs against the plant that each id means in the run's topology.
class IdentityCheck {
 public:
  IdentityCheck(const RunAnalysis& analysis, Report& report) : analysis_(analysis), report_(report) {
    for (const ZoneConfig& zone : analysis.description.topology.zones) {
      named_zones_[zone.name] = zone.id;
    }
  }

  void check_log(const NodeLog& log) {
    std::vector<CatalogEntry> parts;
    std::set<CatalogHash> used_hashes;
    std::set<ZoneId> decided_zones;
    log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* part = std::get_if<CatalogEntry>(&entry)) {
        parts.push_back(*part);
      } else if (const auto* use = std::get_if<CatalogUseEntry>(&entry)) {
        used_hashes.insert(use->hash);
      } else if (const auto* decision = std::get_if<DecisionEntry>(&entry)) {
        decided_zones.insert(decision->decision.window.zone);
      }
    });
    const bool has_catalogs = !parts.empty() || !used_hashes.empty();
    for (const auto& [hash, bytes] : join_catalog_parts(parts)) {
      used_hashes.erase(hash);
      for (const ZoneId zone : check_catalog(log.node, hash, bytes)) {
        decided_zones.erase(zone);
      }
    }
    // A record of release 0.4.0 has no catalogs. A corrupt log regains its own when it is salvaged.
    if (has_catalogs && !log.is_corrupt && (!used_hashes.empty() || !decided_zones.empty())) {
      add_violation(report_, Promise::p7,
                    "the log of {} lacks {} catalogs that masters used, and the names of {} zones",
                    analysis_.get_node_name(log.node), used_hashes.size(), decided_zones.size());
    }
  }

 private:
  /// Returns the catalog's zones.
  const std::vector<ZoneId>& check_catalog(NodeId node, CatalogHash hash, const ByteVector& bytes) {
    const auto [entry, is_new] = catalog_zones_.try_emplace(hash);
    if (!is_new) {
      return entry->second;
    }
    const Catalog catalog = decode_catalog(bytes);
    for (const ZoneConfig& zone : catalog.zones) {
      entry->second.push_back(zone.id);
    }
    if (const auto zone = std::ranges::find_if_not(catalog.zones, std::bind_front(&IdentityCheck::is_same_plant, this));
        zone != catalog.zones.end()) {
      add_violation(report_, Promise::p7, R"(in a catalog in the log of {}, zone {} ("{}") means other plant)",
                    analysis_.get_node_name(node), to_underlying(zone->id), zone->name);
    }
    return entry->second;
  }

  /// A zone may have been renamed, and may lack plant that was out of service.
  bool is_same_plant(const ZoneConfig& zone) const {
    const std::vector<ZoneConfig>& zones = analysis_.description.topology.zones;
    const auto named_zone = named_zones_.find(zone.name);
    if (to_underlying(zone.id) >= zones.size() || (named_zone != named_zones_.end() && named_zone->second != zone.id)) {
      return false;
    }
    const ZoneConfig& actual = zones[to_underlying(zone.id)];
    const auto is_subset = [](const std::vector<ZoneTerminal>& part, const std::vector<ZoneTerminal>& whole) {
      return std::ranges::all_of(part, [&](const ZoneTerminal& item) { return std::ranges::count(whole, item) > 0; });
    };
    return zone.kind == actual.kind && is_subset(zone.terminals, actual.terminals) &&
           is_subset(zone.breakers, actual.breakers);
  }

  const RunAnalysis& analysis_;
  Report& report_;
  std::map<std::string_view, ZoneId> named_zones_;
  std::map<CatalogHash, std::vector<ZoneId>> catalog_zones_;
};

}  // namespace

void check_identity(const RunAnalysis& analysis, Report& report) {
  IdentityCheck check(analysis, report);
  for (const ArchivedLog& archive : analysis.record.archived_logs) {
    check.check_log(archive.log);
  }
  for (const NodeLog& log : analysis.record.final_logs) {
    check.check_log(log);
  }
}

}  // namespace wabp

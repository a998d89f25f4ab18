#include <algorithm>
#include <span>

#include "platform/catalog/catalog.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

struct LogCatalogs {
  const NodeLog* log = nullptr;
  /// kNever for a final log.
  Timestamp taken_at;
  std::set<CatalogHash> stored_hashes;
  /// The catalogs of which a part follows a use, as after a refill.
  std::set<CatalogHash> refilled_hashes;
  /// What the log's entries refer to, and its catalogs do not resolve.
  std::set<CatalogHash> missing_hashes;
  std::set<ZoneId> unnamed_zones;

  bool is_complete() const { return missing_hashes.empty() && unnamed_zones.empty(); }
};

/// A catalog that an injected disk fault removed from the log of `node` while entries that need it survived.
struct DamagedCatalog {
  CatalogHash hash{};
  NodeId node{};
  Timestamp restarted_at;
};

/// `logs` are in the order of time.
std::vector<DamagedCatalog> find_damaged_catalogs(const RunAnalysis& analysis, const std::vector<LogCatalogs>& logs) {
  std::vector<DamagedCatalog> damaged_catalogs;
  std::map<NodeId, const LogCatalogs*> previous_logs;
  for (const LogCatalogs& catalogs : logs) {
    const NodeId node = catalogs.log->node;
    const LogCatalogs* previous = std::exchange(previous_logs[node], &catalogs);
    if (previous == nullptr || !analysis.get_timeline(node).is_disk_replaced_near(previous->taken_at)) {
      continue;
    }
    for (const CatalogHash hash : previous->stored_hashes) {
      const bool was_refilled = catalogs.refilled_hashes.contains(hash) && !previous->refilled_hashes.contains(hash);
      if (was_refilled || (!catalogs.is_complete() && !catalogs.stored_hashes.contains(hash))) {
        damaged_catalogs.push_back({hash, node, previous->taken_at});
      }
    }
  }
  return damaged_catalogs;
}

/// Returns whether an earlier log of the same node as `catalogs`, one of `logs`, held the damaged catalog or referred
/// to it before the damage. Logs from before a disk fault that removed the catalog and every reference to it do not
/// count.
bool has_earlier_reference(const RunAnalysis& analysis, const DamagedCatalog& damage, const LogCatalogs& catalogs,
                           const std::vector<LogCatalogs>& logs) {
  const NodeId node = catalogs.log->node;
  bool has_reference = false;
  bool follows_disk_fault = false;
  for (const LogCatalogs& earlier : std::span(logs.data(), &catalogs)) {
    if (earlier.log->node != node) {
      continue;
    }
    if (earlier.stored_hashes.contains(damage.hash)) {
      has_reference = true;
    } else if (earlier.missing_hashes.contains(damage.hash)) {
      has_reference |= earlier.taken_at <= damage.restarted_at;
    } else if (follows_disk_fault) {
      has_reference = false;
    }
    follows_disk_fault = analysis.get_timeline(node).is_disk_replaced_near(earlier.taken_at);
  }
  return has_reference;
}

/// Returns whether `damage` explains why `catalogs`, one of `logs`, lacks that catalog. Another node can only have
/// received the damaged node's references after the restart. By the end, the catalog must have been copied back if any
/// log still holds it.
bool explains_absence(const RunAnalysis& analysis, const DamagedCatalog& damage, const LogCatalogs& catalogs,
                      const std::vector<LogCatalogs>& logs) {
  const auto holds_at_end = [&](const LogCatalogs& other) {
    return other.taken_at == kNever && other.stored_hashes.contains(damage.hash);
  };
  return catalogs.taken_at > damage.restarted_at &&
         (catalogs.log->node == damage.node || !has_earlier_reference(analysis, damage, catalogs, logs)) &&
         (catalogs.taken_at != kNever || std::ranges::none_of(logs, holds_at_end));
}

/// Judges the catalogs in the logs against the plant that each id means in the run's topology.
class IdentityCheck {
 public:
  IdentityCheck(const RunAnalysis& analysis, Report& report) : analysis_(analysis), report_(report) {
    for (const ZoneConfig& zone : analysis.description.topology.zones) {
      named_zones_[zone.name] = zone.id;
    }
  }

  /// Checks the catalogs that `log` holds, and returns what it holds and refers to.
  LogCatalogs read_catalogs(const NodeLog& log, Timestamp taken_at) {
    LogCatalogs catalogs{.log = &log, .taken_at = taken_at};
    std::vector<CatalogEntry> parts;
    log.for_each_entry([&](const LogEntry& entry, ByteSpan /*bytes*/) {
      if (const auto* part = std::get_if<CatalogEntry>(&entry)) {
        parts.push_back(*part);
        if (catalogs.missing_hashes.contains(part->hash)) {
          catalogs.refilled_hashes.insert(part->hash);
        }
      } else if (const auto* use = std::get_if<CatalogUseEntry>(&entry)) {
        catalogs.missing_hashes.insert(use->hash);
      } else if (const auto* decision = std::get_if<DecisionEntry>(&entry)) {
        catalogs.unnamed_zones.insert(decision->decision.window.zone);
      }
    });
    // A record of release 0.4.0 has no catalogs.
    if (parts.empty() && catalogs.missing_hashes.empty()) {
      catalogs.unnamed_zones.clear();
    }
    for (const auto& [hash, bytes] : join_catalog_parts(parts)) {
      check_catalog(log.node, hash, bytes);
      catalogs.stored_hashes.insert(hash);
      resolve_references(hash, catalogs);
    }
    return catalogs;
  }

  /// The log may lack `damaged_hashes`. A corrupt one regains its own catalog when it is salvaged.
  void check_references(LogCatalogs catalogs, const std::set<CatalogHash>& damaged_hashes) {
    for (const CatalogHash hash : damaged_hashes) {
      resolve_references(hash, catalogs);
    }
    if (!catalogs.log->is_corrupt && !catalogs.is_complete()) {
      add_violation(
          report_, Promise::p7, "the log of {} lacks {} catalogs that masters used, and the names of {} zones",
          analysis_.get_node_name(catalogs.log->node), catalogs.missing_hashes.size(), catalogs.unnamed_zones.size());
    }
  }

 private:
  void resolve_references(CatalogHash hash, LogCatalogs& catalogs) const {
    catalogs.missing_hashes.erase(hash);
    for (const ZoneId zone : catalog_zones_.at(hash)) {
      catalogs.unnamed_zones.erase(zone);
    }
  }

  void check_catalog(NodeId node, CatalogHash hash, const ByteVector& bytes) {
    const auto [entry, is_new] = catalog_zones_.try_emplace(hash);
    if (!is_new) {
      return;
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
  std::vector<LogCatalogs> logs;
  for (const ArchivedLog& archive : analysis.record.archived_logs) {
    logs.push_back(check.read_catalogs(archive.log, archive.at));
  }
  std::ranges::stable_sort(logs, {}, &LogCatalogs::taken_at);
  for (const NodeLog& log : analysis.record.final_logs) {
    logs.push_back(check.read_catalogs(log, kNever));
  }
  const std::vector<DamagedCatalog> damaged_catalogs = find_damaged_catalogs(analysis, logs);
  for (const LogCatalogs& catalogs : logs) {
    std::set<CatalogHash> damaged_hashes;
    for (const DamagedCatalog& damage : damaged_catalogs) {
      if (explains_absence(analysis, damage, catalogs, logs)) {
        damaged_hashes.insert(damage.hash);
      }
    }
    check.check_references(catalogs, damaged_hashes);
  }
}

}  // namespace wabp

#pragma once

#include "node/master/master_status.hpp"
#include "node/substation/substation_status.hpp"
#include "operations/history/decision_record.hpp"

namespace wabp {

inline constexpr const char* kStatusPath = "/api/v1/status";
/// Answers with the encoded Catalog of the running master.
inline constexpr const char* kCatalogPath = "/api/v1/catalog";

inline constexpr std::string_view kHealthy = "healthy";
inline constexpr std::string_view kNoTimelyPath = "no_timely_path";

/// A zone that would not trip at present, as one master sees it.
struct UnprotectedZone {
  const ZoneConfig* zone = nullptr;
  /// Why the zone would not trip even without `inhibition`, or kHealthy.
  std::string_view health = kHealthy;
  /// Those that cause `health` or, if the zone is healthy, that are alone in shadow mode.
  SubstationSet substations;
  /// Alarm::operator_block, or a value of OrderTable::find_zone_inhibition().
  std::optional<Alarm> inhibition;
  /// Each holds whichever `inhibition` is named.
  bool is_blocked = false;
  bool is_in_shadow_mode = false;

  std::string_view get_reason() const { return inhibition ? get_name(*inhibition) : health; }
};

/// Returns whether a zone with `health` at one master still trips if it is healthy at the other.
bool is_path_failure(std::string_view health);

std::vector<UnprotectedZone> find_unprotected_zones(const MasterConfig& config, const MasterStatus& status);
OrderedJson describe_unprotected_zone(const AreaCatalog& catalog, const UnprotectedZone& unprotected);

OrderedJson make_status_json(const AreaCatalog& catalog, const MasterStatus& status);
OrderedJson make_status_json(const SubstationConfig& config, const SubstationStatus& status);

/// True if the log on disk has merged the peer's since the master started, and still takes new entries.
bool is_stored_history_complete(const LogStatus& log);

}  // namespace wabp

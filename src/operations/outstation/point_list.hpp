#pragma once

#include "common/core/alarm.hpp"
#include "operations/history/area_catalog.hpp"

// An address depends only on a permanent id and an enumerator's value, so append new enumerators at the end.

namespace wabp {

/// An information object address, of 24 bits.
using PointAddress = std::uint32_t;

BOOST_DEFINE_FIXED_ENUM_CLASS(AreaSignal, std::uint8_t, area_protected, area_degraded, area_unprotected,
                              primary_is_holder, standby_is_holder, this_master_is_holder, events_lost)
BOOST_DEFINE_FIXED_ENUM_CLASS(SubstationSignal, std::uint8_t, substation_reachable, substation_alarm)
BOOST_DEFINE_FIXED_ENUM_CLASS(ZoneSignal, std::uint8_t, zone_protected, zone_healthy, zone_blocked, zone_in_shadow_mode,
                              tripped, trip_inhibited, trip_missed, fault_refused, cleared_by_main, zone_locked_out)

constexpr PointAddress get_address(AreaSignal signal) { return 1 + to_underlying(signal); }
constexpr PointAddress get_address(Alarm alarm) { return 100 + to_underlying(alarm); }
constexpr PointAddress get_address(NodeId substation, SubstationSignal signal) {
  return 100'000 + 10 * to_underlying(substation) + to_underlying(signal);
}
constexpr PointAddress get_address(ZoneId zone, ZoneSignal signal) {
  return 1'000'000 + 20 * to_underlying(zone) + to_underlying(signal);
}
/// Returns the id from which the addresses of `zone` derive.
inline ZoneId get_point_id(const ZoneConfig& zone) { return ZoneId{zone.point_id.value_or(to_underlying(zone.id))}; }
inline PointAddress get_address(const ZoneConfig& zone, ZoneSignal signal) {
  return get_address(get_point_id(zone), signal);
}

struct PointDescription {
  PointAddress address = 0;
  /// The zone's or substation's name; empty for the area.
  std::string element;
  std::string signal;
  /// The point is only ever on for an instant.
  bool is_pulse = false;
};

/// Returns the area's points in the order of their addresses. Throws InputError if a zone's id is too large for one.
std::vector<PointDescription> list_points(const AreaCatalog& catalog);

std::uint16_t get_common_address(const MasterDaemonConfig& config);

}  // namespace wabp

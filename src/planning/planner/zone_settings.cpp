#include "planning/planner/zone_settings.hpp"

#include <fmt/core.h>
#include <map>
#include <set>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

/// A kind and a base voltage in kV. nullopt matches every value.
using ZoneGroup = std::pair<std::optional<ZoneKind>, std::optional<double>>;

/// Returns the groups that contain `zone`, from the smallest. A breaker-failure zone has a timer of its own, and a bus
/// without terminals never trips, so they are in none.
std::vector<ZoneGroup> get_zone_groups(const Plan& plan, const ZoneConfig& zone) {
  if (zone.kind == ZoneKind::breaker_failure || zone.terminals.empty()) {
    return {};
  }
  double base_kv = 0;
  for (const ZoneTerminal& terminal : zone.terminals) {
    const BusId bus = get_terminal(plan, terminal.terminal).config.bus;
    base_kv = std::max(base_kv, plan.grid.buses[to_underlying(bus)].base_kv);
  }
  return {{zone.kind, base_kv}, {zone.kind, std::nullopt}, {}};
}

}  // namespace

ZoneSettings get_default_settings(const Plan& plan, ZoneKind kind) {
  if (kind == ZoneKind::dead_station) {
    return kDefaultDeadStationSettings;
  }
  ZoneSettings settings = kind == ZoneKind::line          ? kDefaultLineSettings
                          : kind == ZoneKind::transformer ? kDefaultTransformerSettings
                                                          : kDefaultBusSettings;
  if (kind != ZoneKind::breaker_failure) {
    settings.trip_delay = plan.default_trip_delay.value_or(settings.trip_delay);
  }
  return settings;
}

bool has_own_delay(const Plan& plan, const ZoneConfig& zone) {
  return plan.zones_with_own_delay.contains(zone.id) ||
         zone.settings.trip_delay != get_default_settings(plan, zone.kind).trip_delay;
}

bool has_own_alternate_delay(const Plan& plan, const ZoneConfig& zone) {
  return zone.alternate_settings && (plan.zones_with_own_alternate_delay.contains(zone.id) ||
                                     zone.alternate_settings->trip_delay != zone.settings.trip_delay);
}

bool has_override(const Plan& plan, const ZoneConfig& zone) {
  return zone.settings != get_default_settings(plan, zone.kind) || zone.alternate_settings || has_own_delay(plan, zone);
}

void set_default_trip_delay(Plan& plan, std::optional<Duration> trip_delay) {
  if (!trip_delay) {
    return;
  }
  for (ZoneConfig& zone : plan.zones) {
    if (has_own_alternate_delay(plan, zone)) {
      plan.zones_with_own_alternate_delay.insert(zone.id);
    }
    if (has_own_delay(plan, zone)) {
      plan.zones_with_own_delay.insert(zone.id);
    } else if (zone.kind != ZoneKind::breaker_failure && zone.kind != ZoneKind::dead_station) {
      if (zone.alternate_settings && !has_own_alternate_delay(plan, zone)) {
        zone.alternate_settings->trip_delay = *trip_delay;
      }
      zone.settings.trip_delay = *trip_delay;
    }
  }
  plan.default_trip_delay = trip_delay;
}

void check_added_zone_delays(const Plan& previous, const Plan& plan) {
  if (plan.default_trip_delay) {
    return;
  }
  struct ZoneCounts {
    std::size_t total_count = 0;
    std::size_t delayed_count = 0;
  };
  std::map<ZoneGroup, ZoneCounts> counts;
  std::set<ZoneId> previous_ids;
  for (const ZoneConfig& zone : previous.zones) {
    for (const ZoneGroup& group : get_zone_groups(previous, zone)) {
      previous_ids.insert(previous.permanent_ids.get_id(zone.id));
      ++counts[group].total_count;
      counts[group].delayed_count += zone.settings.trip_delay > 0ms ? 1 : 0;
    }
  }
  for (const ZoneConfig& zone : plan.zones) {
    if (previous_ids.contains(plan.permanent_ids.get_id(zone.id)) || has_override(plan, zone)) {
      continue;
    }
    for (const ZoneGroup& group : get_zone_groups(plan, zone)) {
      if (const auto [total_count, delayed_count] = counts[group];
          total_count > 0 && 2 * delayed_count >= total_count) {
        throw InputError(fmt::format(
            R"(the trip delay of the new {} "{}" is unknown: {} of {} comparable zones have a trip_delay_ms in )"
            "zone_overrides, and the plan has no default. Pass --trip-delay-ms MS, which sets the default for new "
            "zones "
            "and for all zones without a delay of their own; 0 leaves those undelayed",
            get_name(zone.kind), zone.name, delayed_count, total_count));
      }
    }
  }
}

}  // namespace wabp

#include "platform/catalog/identity_check.hpp"

#include <fmt/core.h>
#include <algorithm>

namespace wabp {
namespace {

/// True for a zone that was renamed, or that gained or lost terminals. Only release 0.5.0 let a branch do the latter.
bool is_revision(const ZoneConfig& stored, const ZoneConfig& current) {
  if (stored.kind != current.kind) {
    return false;
  }
  if (stored.dead_station && current.dead_station) {
    return stored.dead_station->substation == current.dead_station->substation;
  }
  if (stored.kind == ZoneKind::bus) {
    return get_substations(stored.terminals) == get_substations(current.terminals);
  }
  return std::ranges::find_first_of(stored.terminals, current.terminals) != stored.terminals.end();
}

/// Returns whether `current` is from a diverged copy of the plan in which the plant of `stored` has another id or
/// plant_tag, so that its blocks would lapse. `match` is the zone of `current` with the id of `stored`.
bool has_other_identity(const ZoneConfig& stored, const ZoneConfig& match, const Catalog& current) {
  return match.plant_tag && match.plant_tag != stored.plant_tag &&
         std::ranges::any_of(current.zones, [&](const ZoneConfig& zone) {
           return zone.name == stored.name || (stored.plant_tag && zone.plant_tag == stored.plant_tag);
         });
}

}  // namespace

std::optional<std::string> find_identity_conflict(const Catalog& stored, const Catalog& current) {
  const bool is_same_plan = stored.plan_id == current.plan_id;
  for (const ZoneConfig& zone : stored.zones) {
    const auto match = std::ranges::find(current.zones, zone.id, &ZoneConfig::id);
    const bool is_present = match != current.zones.end();
    if (is_same_plan ? is_present && !is_revision(zone, *match)
                     : !is_present || match->name != zone.name || match->area != zone.area ||
                           match->terminals != zone.terminals) {
      return fmt::format(R"(zone {} is "{}" in this log (plan_id {}), but {} in the configuration (plan_id {}))",
                         to_underlying(zone.id), zone.name, stored.plan_id.value_or("absent"),
                         !is_present                ? "missing"
                         : match->name == zone.name ? "of another area or other terminals"
                                                    : fmt::format(R"("{}")", match->name),
                         current.plan_id.value_or("absent"));
    }
    if (is_present && has_other_identity(zone, *match, current)) {
      return fmt::format(
          R"(zone {} is "{}" in this log, but the configuration gives that plant another id or plant_tag)",
          to_underlying(zone.id), zone.name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_uncataloged_log_conflict(const std::optional<std::string>& plan_id) {
  if (!plan_id) {
    return std::nullopt;
  }
  return fmt::format("this log is from release 0.4.0 or earlier, but the configuration is from a new plan (plan_id {})",
                     *plan_id);
}

}  // namespace wabp

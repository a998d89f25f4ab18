#include "platform/catalog/identity_check.hpp"

#include <fmt/core.h>
#include <algorithm>

namespace wabp {
namespace {

bool have_common_terminal(const ZoneConfig& first, const ZoneConfig& second) {
  return std::ranges::find_first_of(first.terminals, second.terminals) != first.terminals.end();
}

/// True for a zone that was renamed, or whose terminals changed. `match` is the zone of `current` with the id of
/// `stored`.
bool is_revision(const ZoneConfig& stored, const ZoneConfig& match, const Catalog& current) {
  if (stored.kind != match.kind) {
    return false;
  }
  if (stored.dead_station && match.dead_station) {
    return stored.dead_station->substation == match.dead_station->substation;
  }
  const bool has_same_substations = get_substations(stored.terminals) == get_substations(match.terminals);
  if (stored.kind == ZoneKind::bus) {
    return has_same_substations;
  }
  // Revisions can renew the terminals at every end of a branch, but pass none of them to another branch.
  return have_common_terminal(stored, match) ||
         (is_branch_kind(stored.kind) && has_same_substations &&
          std::ranges::none_of(current.zones, [&](const ZoneConfig& zone) {
            return is_branch_kind(zone.kind) && have_common_terminal(stored, zone);
          }));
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
    if (is_same_plan ? is_present && !is_revision(zone, *match, current)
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

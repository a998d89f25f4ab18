#include "platform/config/zone_validation.hpp"

#include <algorithm>
#include <map>

#include "platform/config/sign_validation.hpp"

namespace wabp {
namespace {

/// Checks that ZoneConfig::ends partitions the zone's terminals and breakers.
void validate_ends(const ZoneConfig& zone, const TomlLocation& location) {
  location["ends"].check_condition(
      !zone.ends || (is_branch_kind(zone.kind) && zone.ends->size() >= 2 && zone.ends->size() <= kMaxZoneSubstations),
      "expected 2 to {} ends, and only in a line or transformer", kMaxZoneSubstations);
  location["far_breakers"].check_condition(!zone.far_breakers || zone.kind == ZoneKind::breaker_failure,
                                           "expected only in a breaker_failure zone");
  location["busbar_breakers"].check_condition(
      !zone.busbar_breakers || (!is_branch_kind(zone.kind) && zone.busbar_breakers->size() <= kMaxBusbarBays),
      "expected at most {} elements, and only in a bus or breaker_failure zone", kMaxBusbarBays);
  if (!zone.ends) {
    return;
  }
  const auto validate_partition = [&](const char* key, std::vector<TerminalId> ZoneEnd::*list,
                                      std::vector<ZoneTerminal> remaining) {
    location["ends"].for_each_element(*zone.ends, [&](const ZoneEnd& end, const TomlLocation& end_location) {
      end_location[key].check_condition(!(end.*list).empty(), "expected at least one element");
      std::optional<NodeId> substation;
      end_location[key].for_each_element(end.*list, [&](TerminalId id, const TomlLocation& element) {
        const auto member = std::ranges::find(remaining, id, &ZoneTerminal::terminal);
        element.check_condition(member != remaining.end(), "not among the zone's {}, or listed twice", key);
        element.check_condition(substation.value_or(member->substation) == member->substation,
                                "the {} of an end must be in one substation", key);
        substation = member->substation;
        remaining.erase(member);
      });
    });
    location["ends"].check_condition(remaining.empty(), "{} of the zone's {} are in no end", remaining.size(), key);
  };
  validate_partition("terminals", &ZoneEnd::terminals, zone.terminals);
  validate_partition("breakers", &ZoneEnd::breakers, zone.breakers);
}

/// Also calls `validate_terminal(terminal, location)` for each far terminal.
void validate_dead_station(const ZoneConfig& zone, const TomlLocation& location,
                           const TerminalValidator& validate_terminal) {
  const DeadStationConfig& station = *zone.dead_station;
  location["delay_ms"].check_condition(station.delay >= kMinDeadStationDelay && station.delay <= kMaxDeadStationDelay,
                                       "expected {} to {}", to_milliseconds(kMinDeadStationDelay),
                                       to_milliseconds(kMaxDeadStationDelay));
  location["load_milli_pu"].check_condition(station.load_milli_pu >= 0, "must not be negative");
  location["far_terminals"].check_condition(station.far_terminals.size() <= kMaxZoneTerminals,
                                            "expected at most {} elements", kMaxZoneTerminals);
  std::set<TerminalId> ids;
  std::map<NodeId, std::size_t> terminal_counts;
  location["far_terminals"].for_each_element(station.far_terminals, [&](const FarTerminal& far,
                                                                        const TomlLocation& element) {
    element["terminal"].check_condition(ids.insert(far.terminal).second, "listed twice");
    element["substation"].check_condition(
        far.substation != station.substation &&
            std::ranges::count(zone.breakers, far.substation, &ZoneTerminal::substation) > 0,
        "expected a substation with one of the zone's breakers, other than the dead station");
    element["substation"].check_condition(++terminal_counts[far.substation] <= kMaxFarTerminalsPerSubstation,
                                          "a substation has at most {} far terminals", kMaxFarTerminalsPerSubstation);
    element["clock_number"].check_condition(far.clock_number >= 0 && far.clock_number < 12, "must be from 0 to 11");
    validate_terminal(ZoneTerminal{far.terminal, far.substation}, element);
  });
  location["far_terminals"].check_condition(terminal_counts.size() == get_substations(zone.breakers).size(),
                                            "expected a terminal in each substation with one of the zone's breakers");
}

}  // namespace

void validate_zone_settings(const ZoneSettings& settings, const TomlLocation& location) {
  validate_signs(settings, location);
  location["pickup_milli_pu"].check_condition(settings.pickup_milli_pu > 0, "must be positive");
  location["slope1_percent"].check_condition(settings.slope1_percent <= 100, "expected at most 100");
  location["slope2_percent"].check_condition(settings.slope2_percent <= 100, "expected at most 100");
  location["trip_delay_ms"].check_condition(settings.trip_delay <= kMaxTripDelay, "expected at most {}",
                                            to_milliseconds(kMaxTripDelay));
}

void validate_zone(const ZoneConfig& zone, const TomlLocation& location, const TerminalValidator& validate_terminal) {
  const auto validate_list = [&](const std::vector<ZoneTerminal>& terminals, const TomlLocation& list,
                                 std::size_t limit) {
    list.check_condition(!terminals.empty() && terminals.size() <= limit, "expected 1 to {} elements", limit);
    std::set<TerminalId> ids;
    std::set<NodeId> substations;
    list.for_each_element(terminals, [&](const ZoneTerminal& terminal, const TomlLocation& element) {
      element["terminal"].check_condition(ids.insert(terminal.terminal).second, "listed twice");
      substations.insert(terminal.substation);
      const std::size_t max_count = zone.dead_station ? kMaxTargetSubstations : kMaxZoneSubstations;
      element["substation"].check_condition(substations.size() <= max_count, "a zone spans at most {} substations",
                                            max_count);
      validate_terminal(terminal, element);
    });
  };
  const std::size_t max_end_count =
      zone.kind == ZoneKind::breaker_failure ? 1 : (zone.ends ? kMaxBranchTerminals : kMaxZoneSubstations);
  location["dead_station"].check_condition(zone.dead_station.has_value() == (zone.kind == ZoneKind::dead_station),
                                           "expected exactly in a zone of the kind dead_station");
  if (!zone.dead_station) {
    validate_list(zone.terminals, location["terminals"],
                  zone.kind == ZoneKind::bus ? kMaxZoneTerminals : max_end_count);
  }
  validate_list(zone.breakers, location["breakers"], kMaxZoneBreakers);
  if (zone.dead_station) {
    location["terminals"].check_condition(zone.terminals.empty() && !zone.busbar_breakers,
                                          "a dead_station zone has neither terminals nor busbar_breakers");
    validate_dead_station(zone, location["dead_station"], validate_terminal);
  }
  validate_ends(zone, location);
  const std::size_t max_remote_count = zone.ends ? kMaxRemoteTerminals : kMaxZoneSubstations - 1;
  // A command carries one record of each terminal outside its target's substation.
  location["breakers"].for_each_element(zone.breakers, [&](const ZoneTerminal& breaker, const TomlLocation& element) {
    const std::size_t remote_count =
        zone.terminals.size() - std::ranges::count(zone.terminals, breaker.substation, &ZoneTerminal::substation);
    element["substation"].check_condition(remote_count <= max_remote_count,
                                          "{} terminals of the zone are in other substations; expected at most {}",
                                          remote_count, max_remote_count);
    const Duration trip_delay =
        std::max(zone.settings.trip_delay, zone.alternate_settings.value_or(zone.settings).trip_delay);
    element["substation"].check_condition(
        remote_count < kMaxRemoteTerminals || trip_delay <= kMaxTripDelayOfLargeZone,
        "{} terminals of zone \"{}\" are in other substations, so its trip_delay_ms must be at most {}", remote_count,
        zone.name, to_milliseconds(kMaxTripDelayOfLargeZone));
  });
  location["ownership_id"].check_condition(zone.ownership_id != 0U, "must be positive");
  if (zone.former_areas) {
    location["former_areas"].for_each_element(
        *zone.former_areas, [](const FormerArea& former, const TomlLocation& element) {
          element["until_revision"].check_condition(former.until_revision > 0, "must be positive");
        });
  }
  validate_zone_settings(zone.settings, location["settings"]);
  if (zone.alternate_settings) {
    validate_zone_settings(*zone.alternate_settings, location["alternate_settings"]);
  }
}

}  // namespace wabp

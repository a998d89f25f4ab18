#include "platform/config/station_validation.hpp"

#include <algorithm>

namespace wabp {
namespace {

void validate_terminal(const TerminalConfig& terminal, NodeId substation, const TomlLocation& location) {
  const auto& remotes = terminal.remote_substations;
  const bool is_ascending = std::adjacent_find(remotes.begin(), remotes.end(), std::greater_equal()) == remotes.end();
  location["remote_substations"].check_condition(is_ascending && remotes.size() < kMaxZoneSubstations &&
                                                     std::count(remotes.begin(), remotes.end(), substation) == 0,
                                                 "expected at most {} other substations in ascending order",
                                                 kMaxZoneSubstations - 1);
  location["ratio"].check_condition(terminal.ratio > 0, "must be positive");
  location["ct_rating_a"].check_condition(terminal.ct_rating_a.value_or(1) > 0, "must be positive");
  location["ct_noise_a"].check_condition(terminal.ct_noise_a.value_or(0) >= 0, "must not be negative");
  location["unknown_charging_pu"].check_condition(terminal.unknown_charging_pu.value_or(0) >= 0,
                                                  "must not be negative");
  location["reactor_pu"].check_condition(terminal.reactor_pu.value_or(0) >= 0, "must not be negative");
  const int clock_number = terminal.clock_number.value_or(0);
  location["clock_number"].check_condition(clock_number >= 0 && clock_number < 12, "must be from 0 to 11");
  location["disconnectors"].check_condition(
      !terminal.disconnectors || terminal.disconnectors->size() <= kMaxTerminalDisconnectors,
      "expected at most {} elements", kMaxTerminalDisconnectors);
  if (terminal.impedance) {
    location["impedance"]["share"].check_condition(terminal.impedance->share > 0 && terminal.impedance->share < 1,
                                                   "must be between 0 and 1");
  }
}

}  // namespace

std::set<TerminalId> validate_station_layout(const SubstationConfig& config, const TomlLocation& location) {
  const auto buses = location["buses"].collect_unique_ids(config.buses);
  location["buses"].for_each_element(config.buses, [&](const BusConfig& bus, const TomlLocation& element) {
    const auto main_busbar = std::ranges::find(config.buses, bus.main_busbar, &BusConfig::id);
    element["main_busbar"].check_condition(
        !bus.main_busbar ||
            (bus.is_junction == true && main_busbar != config.buses.end() && main_busbar->is_junction != true),
        "expected is_junction = true, and the id of a bus without that");
    element["base_kv"].check_condition(bus.base_kv > 0, "must be positive");
  });
  location["terminals"].for_each_element(
      config.terminals, [&](const TerminalConfig& terminal, const TomlLocation& element) {
        element["bus"].check_condition(buses.contains(terminal.bus), "no element of substation.buses has this id");
        validate_terminal(terminal, config.id, element);
        if (terminal.opposite_of) {
          const std::size_t index = find_terminal_index(config, *terminal.opposite_of);
          element["opposite_of"].check_condition(
              index < config.terminals.size() && !config.terminals[index].opposite_of &&
                  std::ranges::count(config.terminals, terminal.opposite_of, &TerminalConfig::opposite_of) == 1,
              "expected a terminal of this substation that has no opposite_of, and that no other terminal names");
        }
      });
  return location["terminals"].collect_unique_ids(config.terminals);
}

void validate_local_members(const ZoneConfig& zone, const SubstationConfig& config, const TomlLocation& location) {
  location["breakers"].for_each_element(zone.breakers, [&](const ZoneTerminal& breaker, const TomlLocation& element) {
    const std::size_t index = find_terminal_index(config, breaker.terminal);
    element["terminal"].check_condition(index == config.terminals.size() || !config.terminals[index].opposite_of,
                                        "this terminal has opposite_of, whose value is the id of its breaker");
  });
  location["terminals"].for_each_element(zone.terminals, [&](const ZoneTerminal& member, const TomlLocation& element) {
    const std::size_t index = find_terminal_index(config, member.terminal);
    if (index == config.terminals.size() || zone.kind == ZoneKind::breaker_failure || zone.ends) {
      return;
    }
    const TerminalConfig& terminal = config.terminals[index];
    const bool is_at_junction = std::ranges::find(config.buses, terminal.bus, &BusConfig::id)->is_junction == true;
    element["terminal"].check_condition(!is_at_junction, "its bus is a junction, so only a zone with ends may have it");
    element["terminal"].check_condition(zone.kind == ZoneKind::bus || !terminal.has_line_disconnector(),
                                        "it has disconnectors, so its zone needs ends");
  });
}

}  // namespace wabp

#include "platform/config/config_validation.hpp"

#include <arpa/inet.h>
#include <algorithm>
#include <sstream>

#include "common/core/address_text.hpp"
#include "common/core/errors.hpp"
#include "common/wire/authority_messages.hpp"
#include "platform/config/toml_location.hpp"
#include "platform/config/toml_writer.hpp"

namespace wabp {
namespace {

using NodeSet = std::set<NodeId>;

/// Rejects negative numbers and durations among the members of `settings`.
template <class Settings>
void validate_signs(const Settings& settings, const TomlLocation& location) {
  for_each_toml_member(settings, [&]<class Member>(const std::string& key, const Member& member) {
    if constexpr (std::is_signed_v<Member> || std::is_same_v<Member, Duration>) {
      location[key].check_condition(member >= Member{}, "must not be negative");
    }
  });
}

void validate_timing(const AreaConfig& area, const TomlLocation& location) {
  const TomlLocation timing = location["timing"];
  validate_signs(area.timing, timing);
  timing["command_deadline_ms"].check_condition(area.timing.command_deadline > 0ms, "must be positive");
  timing["retransmit_interval_ms"].check_condition(area.timing.retransmit_interval > 0ms, "must be positive");
  timing["window_length_ms"].check_condition(area.timing.window_length >= area.timing.command_deadline,
                                             "must be at least command_deadline_ms ({})",
                                             to_milliseconds(area.timing.command_deadline));
  const TomlLocation authority = location["authority"];
  validate_signs(area.authority, authority);
  authority["bid_interval_ms"].check_condition(area.authority.bid_interval > 0ms, "must be positive");
  authority["failure_timeout_ms"].check_condition(area.authority.failure_timeout > area.authority.bid_interval,
                                                  "must exceed bid_interval_ms ({})",
                                                  to_milliseconds(area.authority.bid_interval));
}

void validate_operator(const OperatorConfig& config, const TomlLocation& location) {
  constexpr std::size_t kMaxNameSize = decltype(OperatorOrder::operator_name)::static_capacity;
  constexpr std::size_t kDigitCount = 64;
  location["name"].check_condition(!config.name.empty() && config.name.size() <= kMaxNameSize, "expected 1 to {} bytes",
                                   kMaxNameSize);
  location["public_key"].check_condition(is_hexadecimal(config.public_key, kDigitCount),
                                         "expected {} hexadecimal digits", kDigitCount);
}

/// Returns the area's masters, substations and tie substations.
NodeSet validate_area(const AreaConfig& area, const TomlLocation& location) {
  NodeSet nodes;
  const auto add_node = [&](NodeId node, const TomlLocation& element) {
    element.check_condition(nodes.insert(node).second, "area {} lists this node twice", to_underlying(area.id));
  };
  location["substations"].for_each_element(area.substations, add_node);
  location["witnesses"].check_condition(!area.witnesses.empty() && area.witnesses.size() <= kMaxWitnesses,
                                        "expected 1 to {} witnesses", kMaxWitnesses);
  NodeSet candidates = nodes;
  location["witnesses"].for_each_element(area.witnesses, [&](NodeId witness, const TomlLocation& element) {
    element.check_condition(candidates.erase(witness) == 1, "witnesses must be distinct elements of substations");
  });
  location["tie_substations"].for_each_element(area.tie_substations, add_node);
  location["masters"].for_each_element(area.masters, add_node);
  validate_timing(area, location);
  location["operators"].for_each_element(area.operators, validate_operator);
  return nodes;
}

void validate_zone_settings(const ZoneSettings& settings, const TomlLocation& location) {
  validate_signs(settings, location);
  location["pickup_milli_pu"].check_condition(settings.pickup_milli_pu > 0, "must be positive");
  location["slope1_percent"].check_condition(settings.slope1_percent <= 100, "expected at most 100");
  location["slope2_percent"].check_condition(settings.slope2_percent <= 100, "expected at most 100");
  location["trip_delay_ms"].check_condition(settings.trip_delay <= kMaxTripDelay, "expected at most {}",
                                            to_milliseconds(kMaxTripDelay));
}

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
template <class TerminalValidator>
void validate_dead_station(const ZoneConfig& zone, const TomlLocation& location, TerminalValidator validate_terminal) {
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

/// Also calls `validate_terminal(terminal, location)` for each terminal and breaker.
template <class TerminalValidator>
void validate_zone(const ZoneConfig& zone, const TomlLocation& location, TerminalValidator validate_terminal) {
  const auto validate_list = [&](const std::vector<ZoneTerminal>& terminals, const TomlLocation& list,
                                 std::size_t limit) {
    list.check_condition(!terminals.empty() && terminals.size() <= limit, "expected 1 to {} elements", limit);
    std::set<TerminalId> ids;
    NodeSet substations;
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

void validate_address(const std::string& address, const TomlLocation& location) {
  location.check_condition(is_valid_address(address),
                           "expected \"host:port\" with a host name or an IPv4 address without leading zeros");
}

void validate_outstation(const OutstationConfig& outstation, const TomlLocation& location) {
  constexpr std::size_t kMaxClientCount = 16;
  const auto is_ipv4_address = [](const std::string& text) {
    in_addr address{};
    return ::inet_pton(AF_INET, text.c_str(), &address) == 1;
  };
  const std::string& address = outstation.listen_address;
  location["listen_address"].check_condition(
      is_valid_address(address) && is_ipv4_address(address.substr(0, address.rfind(':'))),
      "expected an IPv4 address and a port, such as \"10.0.0.5:2404\"");
  location["allowed_clients"].check_condition(
      !outstation.allowed_clients.empty() && outstation.allowed_clients.size() <= kMaxClientCount,
      "expected 1 to {} IPv4 addresses", kMaxClientCount);
  location["allowed_clients"].for_each_element(
      outstation.allowed_clients, [&](const std::string& client, const TomlLocation& element) {
        element.check_condition(is_ipv4_address(client) && client != "0.0.0.0",
                                "expected the IPv4 address of one host, without a port or a prefix length");
      });
  const int common_address = outstation.common_address.value_or(1);
  location["common_address"].check_condition(common_address > 0 && common_address < UINT16_MAX, "expected 1 to 65534");
}

void validate_runtime(const RuntimeConfig& runtime, const NodeSet& required_peers, const TomlLocation& location) {
  validate_address(runtime.listen_address, location["listen_address"]);
  if (runtime.listen_address_b) {
    validate_address(*runtime.listen_address_b, location["listen_address_b"]);
    location["listen_address_b"].check_condition(runtime.listen_address_b != runtime.listen_address,
                                                 "must differ from listen_address");
  }
  location["data_directory"].check_condition(!runtime.data_directory.empty(), "expected a path");
  location["key_file"].check_condition(!runtime.key_file.empty(), "expected a path");
  location["realtime_priority"].check_condition(runtime.realtime_priority >= 0 && runtime.realtime_priority <= 99,
                                                "expected 0 to 99");
  location["cpu_index"].check_condition(runtime.cpu_index.value_or(0) >= 0, "must not be negative");
  location["replication_mbit_s"].check_condition(runtime.replication_mbit_s.value_or(2) >= 2, "expected at least 2");
  location["min_free_disk_mib"].check_condition(runtime.min_free_disk_mib.value_or(0) >= 0, "must not be negative");
  const NodeSet peers = location["peers"].collect_unique_ids(runtime.peers);
  location["peers"].for_each_element(runtime.peers, [&](const PeerAddress& peer, const TomlLocation& element) {
    validate_address(peer.address, element["address"]);
    if (peer.address_b) {
      validate_address(*peer.address_b, element["address_b"]);
      element["address_b"].check_condition(runtime.listen_address_b.has_value(), "requires runtime.listen_address_b");
    }
  });
  for (const NodeId node : required_peers) {
    location["peers"].check_condition(peers.contains(node), "the address of node {} is missing", to_underlying(node));
  }
}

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

/// Returns the substation's terminals.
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

/// Calls `validate(document)` on the TOML form of `settings`, and puts `origin` in place of the line in an error.
template <class Settings>
void validate_detached(const Settings& settings, const std::string& origin, const auto& validate) {
  try {
    const toml::table document = parse_toml_text(format_toml_table(settings), "settings");
    validate(document);
  } catch (const InputError& error) {
    const std::string_view message = error.what();
    throw InputError(fmt::format("{}: {}", origin, message.substr(message.find(' ') + 1)));
  }
}

}  // namespace

void validate_settings(const ZoneSettings& settings, const std::string& origin) {
  validate_detached(settings, origin,
                    [&](const toml::table& document) { validate_zone_settings(settings, TomlLocation(document)); });
}

void validate_settings(const AreaConfig& area, const std::string& origin) {
  validate_detached(area, origin, [&](const toml::table& document) {
    const TomlLocation location(document);
    validate_timing(area, location);
    location["operators"].for_each_element(area.operators, validate_operator);
  });
}

void validate_settings(const std::variant<MasterDaemonConfig, SubstationDaemonConfig>& config,
                       const std::string& origin) {
  std::visit(
      [&](const auto& node) {
        validate_detached(node, origin, [&](const toml::table& document) { validate_config(node, document); });
      },
      config);
}

bool is_hexadecimal(std::string_view text, std::size_t digit_count) {
  return text.size() == digit_count && text.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
}

bool is_valid_address(const std::string& address) {
  if (!parse_address_port(address)) {
    return false;
  }
  const std::string host = address.substr(0, address.rfind(':'));
  if (host.find_first_not_of("0123456789.") != std::string::npos) {
    return host.find_first_of(" \t:/,;@[]") == std::string::npos && host.find("\u00A0") == std::string::npos;
  }
  std::istringstream stream(host);
  for (std::string number; std::getline(stream, number, '.');) {
    // The resolver reads "010" as octal, which is 8.
    if (number.starts_with('0') && number.find_first_not_of('0') < number.size() - 1) {
      return false;
    }
  }
  in_addr native{};
  return ::inet_aton(host.c_str(), &native) != 0;
}

void validate_config(const MasterDaemonConfig& config, const toml::table& document) {
  const MasterConfig& master = config.master;
  const TomlLocation location = TomlLocation(document)["master"];
  location["area"].check_condition(!master.area.substations.empty(), "expected an area with substations");
  NodeSet nodes = validate_area(master.area, location["area"]);
  location["id"].check_condition(is_master(master.area, master.id), "not an element of master.area.masters");
  location["zones"].collect_unique_ids(master.zones);
  location["zones"].for_each_element(master.zones, [&](const ZoneConfig& zone, const TomlLocation& zone_location) {
    zone_location["area"].check_condition(zone.area == master.area.id, "differs from master.area.id");
    validate_zone(zone, zone_location, [&](const ZoneTerminal& terminal, const TomlLocation& element) {
      element["substation"].check_condition(
          nodes.contains(terminal.substation) && !is_master(master.area, terminal.substation),
          "not an element of master.area.substations or master.area.tie_substations");
    });
    if (const std::optional<DeadStationConfig>& station = zone.dead_station) {
      zone_location["dead_station"]["substation"].check_condition(
          nodes.contains(station->substation) && !is_master(master.area, station->substation),
          "not an element of master.area.substations or master.area.tie_substations");
    }
  });
  nodes.erase(master.id);
  validate_runtime(config.runtime, nodes, TomlLocation(document)["runtime"]);
  validate_address(config.admin.listen_address, TomlLocation(document)["admin"]["listen_address"]);
  if (config.outstation) {
    validate_outstation(*config.outstation, TomlLocation(document)["outstation"]);
  }
}

void validate_config(const SubstationDaemonConfig& config, const toml::table& document) {
  const SubstationConfig& substation = config.substation;
  const TomlLocation location = TomlLocation(document)["substation"];
  location["frequency_hz"].check_condition(substation.frequency_hz > 0, "must be positive");
  validate_signs(substation.measurement, location["measurement"]);
  // A shorter time would end the lockout before the tripped breaker has opened.
  constexpr Duration kMinLockoutReset = 200ms;
  location["measurement"]["lockout_reset_ms"].check_condition(
      substation.measurement.lockout_reset.value_or(kMinLockoutReset) >= kMinLockoutReset, "expected at least {}",
      to_milliseconds(kMinLockoutReset));
  location["areas"].check_condition(!substation.areas.empty(), "expected at least the substation's own area");
  const auto areas = location["areas"].collect_unique_ids(substation.areas);
  NodeSet masters;
  location["areas"].for_each_element(substation.areas, [&](const AreaConfig& area, const TomlLocation& element) {
    element["substations"].check_condition(
        validate_area(area, element).contains(substation.id) && !is_master(area, substation.id),
        "neither substations nor tie_substations contains substation.id ({})", to_underlying(substation.id));
    masters.insert(area.masters.begin(), area.masters.end());
  });
  const auto terminals = validate_station_layout(substation, location);
  location["zones"].collect_unique_ids(substation.zones);
  location["zones"].for_each_element(substation.zones, [&](const ZoneConfig& zone, const TomlLocation& zone_location) {
    zone_location["area"].check_condition(areas.contains(zone.area), "no element of substation.areas has this id");
    validate_zone(zone, zone_location, [&](const ZoneTerminal& terminal, const TomlLocation& element) {
      element["terminal"].check_condition(
          terminals.contains(terminal.terminal) == (terminal.substation == substation.id),
          "substation.terminals must list exactly the terminals of substation {}", to_underlying(substation.id));
    });
    validate_local_members(zone, substation, zone_location);
    zone_location["breakers"].check_condition(
        !zone.dead_station || std::ranges::count(zone.breakers, substation.id, &ZoneTerminal::substation) > 0,
        "expected a breaker of substation {}; only the far ends list a dead_station zone",
        to_underlying(substation.id));
  });
  validate_runtime(config.runtime, masters, TomlLocation(document)["runtime"]);
  if (config.admin) {
    validate_address(config.admin->listen_address, TomlLocation(document)["admin"]["listen_address"]);
  }
  if (config.equipment.simulated) {
    validate_address(config.equipment.simulated->distributor_address,
                     TomlLocation(document)["equipment"]["simulated"]["distributor_address"]);
  }
}

}  // namespace wabp

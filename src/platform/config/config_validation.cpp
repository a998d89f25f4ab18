#include "platform/config/config_validation.hpp"

#include <arpa/inet.h>
#include <algorithm>
#include <sstream>

#include "common/core/address_text.hpp"
#include "common/core/errors.hpp"
#include "common/wire/authority_messages.hpp"
#include "platform/config/sign_validation.hpp"
#include "platform/config/station_validation.hpp"
#include "platform/config/toml_location.hpp"
#include "platform/config/toml_writer.hpp"
#include "platform/config/zone_validation.hpp"

namespace wabp {
namespace {

using NodeSet = std::set<NodeId>;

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
  // A master without authority bids at a quarter of the rate, and from 7 ms on no master gains authority.
  constexpr Duration kMaxBidInterval = 5ms;
  authority["bid_interval_ms"].check_condition(area.authority.bid_interval <= kMaxBidInterval, "expected at most {}",
                                               to_milliseconds(kMaxBidInterval));
  // The holder gives up this much at each end of a grant, which lasts little longer than its margin.
  const Duration max_error_bound = std::min<Duration>(5ms, (area.authority.grant_margin + 1ms) / 2);
  authority["clock_error_bound_ms"].check_condition(
      area.authority.clock_error_bound <= max_error_bound, "expected at most {} with grant_margin_ms = {}",
      to_milliseconds(max_error_bound), to_milliseconds(area.authority.grant_margin));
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
  // With a shorter time, a sound breaker counts as failed before its current has ended.
  constexpr Duration kMinBreakerFailureTimeout = 60ms;
  location["measurement"]["breaker_failure_timeout_ms"].check_condition(
      substation.measurement.breaker_failure_timeout >= kMinBreakerFailureTimeout,
      "expected the breaker's interrupting time plus {}", to_milliseconds(kMinBreakerFailureTimeout));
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

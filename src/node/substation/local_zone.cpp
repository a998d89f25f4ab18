#include "node/substation/local_zone.hpp"

#include <algorithm>

#include "protection/rule/config_hash.hpp"

namespace wabp {

const ZoneSettings* LocalZone::find_settings(ConfigHash config_hash) const {
  if (config_hash == hash) {
    return &config->settings;
  }
  return config_hash == alternate_hash ? &*config->alternate_settings : nullptr;
}

bool LocalZone::is_listed(std::span<const std::uint32_t> zone_hashes) const {
  return std::ranges::any_of(zone_hashes, [this](std::uint32_t listed_hash) {
    return listed_hash == static_cast<std::uint32_t>(hash) || listed_hash == static_cast<std::uint32_t>(alternate_hash);
  });
}

std::array<std::uint64_t, 2> compute_zone_digests(const std::vector<LocalZone>& zones) {
  std::array<std::uint64_t, 2> digests{};
  for (const LocalZone& zone : zones) {
    digests[0] ^= to_underlying(zone.hash);
    digests[1] ^= to_underlying(zone.alternate_hash);
  }
  return digests;
}

AlternateHashList list_alternate_hashes(const std::vector<LocalZone>& zones) {
  AlternateHashList hashes;
  for (const LocalZone& zone : zones) {
    if (zone.hash != zone.alternate_hash && hashes.size() < AlternateHashList::static_capacity) {
      hashes.push_back({zone.hash, zone.alternate_hash});
    }
  }
  return hashes;
}

std::vector<LocalZone> make_local_zones(const SubstationConfig& config, AreaId area) {
  std::vector<LocalZone> zones;
  for (const ZoneConfig& zone : config.zones) {
    if (zone.area != area) {
      continue;
    }
    LocalZone local{.config = &zone,
                    .hash = compute_config_hash(zone, zone.settings),
                    .alternate_hash = compute_config_hash(zone, zone.alternate_settings.value_or(zone.settings))};
    for (const ZoneTerminal& required : zone.terminals) {
      const auto terminal = std::ranges::find(config.terminals, required.terminal, &TerminalConfig::id);
      std::optional<std::size_t>& index = local.terminal_indices.emplace_back();
      if (terminal != config.terminals.end()) {
        index = terminal - config.terminals.begin();
      }
    }
    zones.push_back(std::move(local));
  }
  return zones;
}

}  // namespace wabp

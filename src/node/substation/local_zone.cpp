#include "node/substation/local_zone.hpp"

#include <algorithm>
#include <utility>

#include "protection/rule/config_hash.hpp"

namespace wabp {

const ZoneSettings* LocalZone::find_settings(ConfigHash config_hash) const {
  if (config_hash == hash) {
    return &config->settings;
  }
  return config_hash == alternate_hash ? &*config->alternate_settings : nullptr;
}

ZoneListing::ZoneListing(const std::vector<LocalZone>& zones)
    : zones_(zones), own_digests_(compute_zone_digests(zones)), is_listed_(zones.size()) {}

void ZoneListing::add_page(std::uint64_t zone_digest, const ZoneHashList& page) {
  if (std::exchange(zone_digest_, zone_digest) != zone_digest) {
    std::ranges::fill(is_listed_, std::array<bool, 2>{});
  }
  for (std::size_t index = 0; !has_all_zones() && index < zones_.size(); ++index) {
    for (const bool is_alternate : {false, true}) {
      const auto key = static_cast<std::uint32_t>(zones_[index].get_listed_hash(is_alternate));
      if (is_key_in_page_range(page, key)) {
        is_listed_[index][is_alternate ? 1 : 0] = std::ranges::count(as_span(page), key) > 0;
      }
    }
  }
}

std::array<std::uint64_t, 2> compute_zone_digests(const std::vector<LocalZone>& zones) {
  std::array<std::uint64_t, 2> digests{};
  for (const LocalZone& zone : zones) {
    digests[0] ^= zone.get_listed_hash(false);
    digests[1] ^= zone.get_listed_hash(true);
  }
  return digests;
}

std::vector<AlternateHashes> list_alternate_hashes(const std::vector<LocalZone>& zones) {
  std::vector<AlternateHashes> hashes;
  for (const LocalZone& zone : zones) {
    if (zone.hash != zone.alternate_hash) {
      hashes.push_back({static_cast<std::uint32_t>(zone.get_listed_hash(true)),
                        to_underlying(zone.hash) ^ to_underlying(zone.alternate_hash)});
    }
  }
  std::ranges::sort(hashes, {}, &AlternateHashes::alternate_hash);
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
                    .alternate_hash = compute_config_hash(zone, zone.alternate_settings.value_or(zone.settings)),
                    .breaker_mask = compute_breaker_mask(zone, config.id)};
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

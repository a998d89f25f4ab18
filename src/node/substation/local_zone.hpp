#pragma once

#include <optional>
#include <vector>

#include "common/core/config.hpp"
#include "common/wire/protection_messages.hpp"

namespace wabp {

/// A zone as one of its substations sees it.
struct LocalZone {
  const ZoneConfig* config = nullptr;
  ConfigHash hash{};
  /// Equal to `hash` if the zone has no alternate settings.
  ConfigHash alternate_hash{};
  /// For each of ZoneConfig::terminals, its index in SubstationConfig::terminals, or nullopt if it is remote.
  std::vector<std::optional<std::size_t>> terminal_indices;

  /// Returns the settings that have `config_hash`, or nullptr.
  const ZoneSettings* find_settings(ConfigHash config_hash) const;
  /// Returns whether `zone_hashes`, as in MasterHeartbeat, has this zone with either of its settings.
  bool is_listed(std::span<const std::uint32_t> zone_hashes) const;
};

/// Returns SubstationHeartbeat::zone_digests.
std::array<std::uint64_t, 2> compute_zone_digests(const std::vector<LocalZone>& zones);
/// Returns SubstationHeartbeat::alternate_hashes, for as many zones as it holds.
AlternateHashList list_alternate_hashes(const std::vector<LocalZone>& zones);

/// Returns the zones of `config` that `area` owns.
std::vector<LocalZone> make_local_zones(const SubstationConfig& config, AreaId area);

}  // namespace wabp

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
  /// See compute_breaker_mask().
  std::uint64_t breaker_mask = 0;
  /// For each of ZoneConfig::terminals, its index in SubstationConfig::terminals, or nullopt if it is remote.
  std::vector<std::optional<std::size_t>> terminal_indices;

  /// Returns the settings that have `config_hash`, or nullptr.
  const ZoneSettings* find_settings(ConfigHash config_hash) const;
  /// Returns what stands for the zone in the digests and lists of heartbeats and dry runs.
  std::uint64_t get_listed_hash(bool is_alternate) const {
    return to_underlying(is_alternate ? alternate_hash : hash) ^ breaker_mask;
  }
};

/// Which of a substation's zones one master has, with either of their settings.
class ZoneListing {
 public:
  /// `zones` must outlive the listing.
  explicit ZoneListing(const std::vector<LocalZone>& zones);

  /// The arguments are as in MasterHeartbeat.
  void add_page(std::uint64_t zone_digest, const ZoneHashList& page);
  /// Returns whether the master has exactly these zones.
  bool has_all_zones() const { return std::ranges::count(own_digests_, zone_digest_) > 0; }
  bool is_shared(std::size_t zone_index) const {
    return has_all_zones() || is_listed_[zone_index][0] || is_listed_[zone_index][1];
  }

 private:
  const std::vector<LocalZone>& zones_;
  std::array<std::uint64_t, 2> own_digests_;
  std::uint64_t zone_digest_ = 0;
  /// For each zone, with its settings and with its alternate settings.
  std::vector<std::array<bool, 2>> is_listed_;
};

/// Returns SubstationHeartbeat::zone_digests.
std::array<std::uint64_t, 2> compute_zone_digests(const std::vector<LocalZone>& zones);
/// Returns the list of SubstationHeartbeat::alternate_hashes.
std::vector<AlternateHashes> list_alternate_hashes(const std::vector<LocalZone>& zones);

/// Returns the zones of `config` that `area` owns.
std::vector<LocalZone> make_local_zones(const SubstationConfig& config, AreaId area);

}  // namespace wabp

#pragma once

#include <boost/container/flat_map.hpp>

#include "core/config.hpp"
#include "wire/key_fingerprint.hpp"

namespace wabp {

/// Finds the zones in which a substation cannot verify another's records, because their keys differ. It does not
/// allocate after construction.
class KeyComparison {
 public:
  explicit KeyComparison(const std::vector<ZoneConfig>& zones);

  void on_fingerprints(NodeId substation, const KeyFingerprintList& fingerprints);
  /// Sets, for each zone, such a substation or nullopt. Allocates only on the first call for each `verifiers`.
  void find_mismatches(std::vector<std::optional<NodeId>>& verifiers) const;

 private:
  /// `verifier` has a breaker of the zone, and needs the records of `author`.
  struct Dependency {
    std::size_t zone_index = 0;
    NodeId author{};
    NodeId verifier{};
  };

  std::size_t zone_count_;
  std::vector<Dependency> dependencies_;
  /// By the reporting substation and its peer; nullopt until it is reported.
  boost::container::flat_map<std::pair<NodeId, NodeId>, std::optional<KeyFingerprint>> fingerprints_;
};

}  // namespace wabp

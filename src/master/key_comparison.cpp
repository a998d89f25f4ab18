#include "master/key_comparison.hpp"

namespace wabp {

KeyComparison::KeyComparison(const std::vector<ZoneConfig>& zones) : zone_count_(zones.size()) {
  for (std::size_t index = 0; index < zones.size(); ++index) {
    for (const NodeId author : get_substations(zones[index].terminals)) {
      for (const NodeId verifier : get_substations(zones[index].breakers)) {
        if (author != verifier) {
          dependencies_.push_back({index, author, verifier});
          fingerprints_.try_emplace({author, verifier});
          fingerprints_.try_emplace({verifier, author});
        }
      }
    }
  }
}

void KeyComparison::on_fingerprints(NodeId substation, const KeyFingerprintList& fingerprints) {
  for (const KeyFingerprint& fingerprint : fingerprints) {
    if (const auto entry = fingerprints_.find({substation, fingerprint.peer}); entry != fingerprints_.end()) {
      entry->second = fingerprint;
    }
  }
}

void KeyComparison::find_mismatches(std::vector<std::optional<NodeId>>& verifiers) const {
  verifiers.assign(zone_count_, std::nullopt);
  for (const auto& [zone_index, author, verifier] : dependencies_) {
    const std::optional<KeyFingerprint>& sent = fingerprints_.at({author, verifier});
    const std::optional<KeyFingerprint>& accepted = fingerprints_.at({verifier, author});
    if (sent && accepted && !accepted->accepts_key_of(*sent)) {
      verifiers[zone_index] = verifier;
    }
  }
}

}  // namespace wabp

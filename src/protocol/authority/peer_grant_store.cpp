#include "protocol/authority/peer_grant_store.hpp"

#include <boost/range/join.hpp>

#include "protocol/authority/proof_store.hpp"

namespace wabp {

PeerGrantStore::PeerGrantStore(const AreaConfig& area) : area_(area) {
  for (const NodeId substation : boost::join(area.substations, area.tie_substations)) {
    tags_.try_emplace(substation);
  }
}

void PeerGrantStore::add_grant(const Envelope& envelope, const PeerGrant& grant) {
  if (!lease_.accept_grant(area_, envelope, grant)) {
    return;
  }
  for (const VerifierTag& tag : grant.tags) {
    if (const auto entry = tags_.find(tag.verifier); entry != tags_.end()) {
      entry->second = {envelope.sender, grant.from, grant.until, tag.tag};
    }
  }
}

void PeerGrantStore::clear_grants() {
  lease_ = {};
  for (auto& entry : tags_) {
    entry.second = {};
  }
}

void PeerGrantStore::append_tag(NodeId substation, Timestamp now, EpochProof& proof) const {
  if (now >= lease_.until + kProofRenewalInterval) {
    return;
  }
  if (const auto entry = tags_.find(substation); entry != tags_.end() && entry->second.until > lease_.from) {
    find_or_replace_entry(proof.grants, entry->second.witness) = entry->second;
  }
}

}  // namespace wabp

#include "protocol/authority/proof_store.hpp"

#include <boost/range/join.hpp>

namespace wabp {

ProofStore::ProofStore(const AreaConfig& area) {
  for (const NodeId substation : boost::join(area.substations, area.tie_substations)) {
    proofs_.try_emplace(substation);
  }
}

void ProofStore::clear_proofs() {
  for (auto& entry : proofs_) {
    entry.second.grants.clear();
  }
  transfers_.clear();
  proven_instant_ = {};
}

void ProofStore::add_tags(NodeId witness, const GrantTags& message) {
  Transfer& transfer = find_or_replace_entry(transfers_, witness);
  if (message.until < transfer.until) {
    return;
  }
  transfer.received_part_count = message.until == transfer.until ? transfer.received_part_count + 1 : 1;
  transfer.until = message.until;
  if (transfer.received_part_count >= message.part_count) {
    transfer.complete_until = message.until;
  }
  // A witness that has returned covers only later instants, so the others must renew their tags.
  if (proven_instant_ != Timestamp{}) {
    proven_instant_ = std::clamp(message.from, proven_instant_, proven_instant_ + kProofRenewalInterval);
  }
  for (const VerifierTag& tag : message.tags) {
    if (const auto proof = proofs_.find(tag.verifier); proof != proofs_.end()) {
      find_or_replace_entry(proof->second.grants, witness) = {witness, message.from, message.until, tag.tag};
    }
  }
}

void ProofStore::renew_proofs(Timestamp now) {
  if (proven_instant_ == Timestamp{} || now >= proven_instant_ + kProofRenewalInterval) {
    proven_instant_ = now;
  }
}

bool ProofStore::needs_tags(NodeId witness) const {
  return std::none_of(transfers_.begin(), transfers_.end(), [&](const Transfer& transfer) {
    return transfer.witness == witness && transfer.complete_until > proven_instant_;
  });
}

EpochProof ProofStore::get_proof(NodeId substation) const {
  const auto proof = proofs_.find(substation);
  return proof == proofs_.end() ? EpochProof{} : proof->second;
}

}  // namespace wabp

#include "protocol/authority/peer_grant.hpp"

#include <boost/range/join.hpp>

#include "protocol/authority/serial.hpp"

namespace wabp {

bool PeerLease::accept_grant(const AreaConfig& area, const Envelope& envelope, const PeerGrant& grant) {
  // A later end comes from a wrong clock. The granter would not wait for it after a restart or a correction.
  if (get_epoch_master(area, grant.retired_epoch) != envelope.sender || grant.from >= grant.until ||
      grant.until < until || grant.until > envelope.received_at + get_peer_grant_horizon(area)) {
    return false;
  }
  *this = {grant.retired_epoch, grant.from, grant.until};
  return true;
}

bool is_superseded(const PeerGrant& grant, Epoch started_epoch) {
  return started_epoch > grant.retired_epoch &&
         get_master_index(started_epoch) == get_master_index(grant.retired_epoch);
}

void send_tagged_peer_grant(const AreaConfig& area, PeerGrant grant, const TagAuthenticator& authenticator,
                            MessageSender& sender, Timestamp now) {
  const NodeId grantee = get_peer_master(area, get_epoch_master(area, grant.retired_epoch));
  std::size_t remaining_count = area.substations.size() + area.tie_substations.size();
  for (const NodeId verifier : boost::join(area.substations, area.tie_substations)) {
    grant.tags.push_back(
        {verifier, authenticator.compute_tag(TagDomain::peer_grant, verifier, area.id, grant.from, grant.until)});
    if (--remaining_count == 0 || grant.tags.size() == kMaxTagsPerMessage) {
      sender.send_message(grantee, grant, now);
      grant.tags.clear();
    }
  }
}

bool is_authentic_peer_grant(const AreaConfig& area, Epoch epoch, Duration epoch_lead, const TaggedGrant& grant,
                             const TagAuthenticator& authenticator) {
  return grant.witness == get_peer_master(area, get_epoch_master(area, epoch)) &&
         epoch <= make_serial<Epoch>(grant.until + epoch_lead, 1) &&
         authenticator.verify_tag(grant.tag, TagDomain::peer_grant, grant.witness, area.id, grant.from, grant.until);
}

}  // namespace wabp

#include "testbed/record/authority_recorder.hpp"

#include <algorithm>

namespace wabp {

void AuthorityRecorder::record_bid(const DatagramHeader& header, Timestamp sent_at, const Bid& bid) {
  MasterState& master = masters_[header.sender];
  master.activity.bid_at = sent_at;
  AuthorityClaim*& claim = master.open_claim;
  if (claim != nullptr && (!bid.holds_authority || bid.epoch != claim->epoch || header.sent_at < claim->from ||
                           header.sent_at > claim->until)) {
    // After a backward step of its clock, the master has still held authority until its previous bid.
    claim->until = std::clamp(header.sent_at, master.claim_confirmed_at, claim->until);
    claim = nullptr;
  }
  if (!bid.holds_authority) {
    return;
  }
  master.activity.claimed_at = sent_at;
  master.activity.claimed_epoch = bid.epoch;
  if (claim == nullptr) {
    claim = &record_.claims.emplace_back(AuthorityClaim{.area = bid.area,
                                                        .master = header.sender,
                                                        .epoch = bid.epoch,
                                                        .from = header.sent_at,
                                                        .first_sent_at = sent_at});
  }
  claim->until = std::max(bid.held_until, header.sent_at);
  claim->last_sent_at = sent_at;
  master.claim_confirmed_at = header.sent_at;
}

void AuthorityRecorder::record_grant(const DatagramHeader& header, Timestamp sent_at, const Grant& grant) {
  if (grant.from >= grant.until) {
    return;
  }
  GrantInterval*& interval = open_grants_[{grant.epoch, header.sender, grant.area}];
  if (interval == nullptr || grant.from > interval->until || grant.until < interval->from ||
      grant.witnesses != interval->witnesses) {
    interval = &record_.grants.emplace_back(GrantInterval{grant.area, header.sender, grant.witnesses, grant.epoch,
                                                          grant.from, grant.until, sent_at, grant.cause});
  }
  interval->from = std::min(interval->from, grant.from);
  interval->until = std::max(interval->until, grant.until);
}

void AuthorityRecorder::record_peer_grant(const DatagramHeader& header, Timestamp sent_at, const PeerGrant& grant) {
  PeerGrantInterval*& interval = masters_[header.sender].open_peer_grant;
  if (interval == nullptr || grant.retired_epoch != interval->retired_epoch || grant.from != interval->from) {
    interval = &record_.peer_grants.emplace_back(PeerGrantInterval{
        grant.area, header.sender, grant.retired_epoch, grant.from, grant.until, sent_at, sent_at, grant.cause});
  }
  interval->until = std::max(interval->until, grant.until);
  interval->last_sent_at = sent_at;
}

AreaActivity::MasterActivity AuthorityRecorder::get_activity(NodeId master) const {
  const auto state = masters_.find(master);
  return state == masters_.end() ? AreaActivity::MasterActivity{} : state->second.activity;
}

}  // namespace wabp

#pragma once

#include <map>

#include "common/wire/datagram.hpp"
#include "testbed/record/traffic_recorder.hpp"

namespace wabp {

/// The part of a TrafficRecorder that compresses bids and grants into intervals.
class AuthorityRecorder {
 public:
  explicit AuthorityRecorder(TrafficRecord& record) : record_(record) {}

  void record_bid(const DatagramHeader& header, Timestamp sent_at, const Bid& bid);
  void record_grant(const DatagramHeader& header, Timestamp sent_at, const Grant& grant);
  void record_peer_grant(const DatagramHeader& header, Timestamp sent_at, const PeerGrant& grant);

  AreaActivity::MasterActivity get_activity(NodeId master) const;

 private:
  struct MasterState {
    AreaActivity::MasterActivity activity;
    AuthorityClaim* open_claim = nullptr;
    /// The time of the latest bid of `open_claim`, on the master's clock.
    Timestamp claim_confirmed_at;
    PeerGrantInterval* open_peer_grant = nullptr;
  };

  TrafficRecord& record_;
  std::map<NodeId, MasterState> masters_;
  std::map<std::tuple<Epoch, NodeId, AreaId>, GrantInterval*> open_grants_;
};

}  // namespace wabp

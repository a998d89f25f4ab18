#pragma once

#include <array>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"

namespace wabp {

/// A witness's unbroken sequence of grants for one epoch.
struct GrantRun {
  Grant grant;
  /// When the witness switched to this master, possibly under an earlier epoch.
  Timestamp switched_at;
  /// The master has claimed authority since `switched_at`.
  bool is_claimed = false;
  /// The master has held the epoch after `grant.from`, so this witness's earlier grants started no higher epoch.
  bool is_confirmed = false;
};

/// Keeps the latest bid of each master, and selects the master that a witness grants next.
class BidArbiter {
 public:
  struct Bidder {
    Bid bid;
    Timestamp sent_at;
    Timestamp received_at;
    /// The receive time of the latest bid that claimed authority.
    Timestamp claimed_at;
    /// Bids received since the other master's latest.
    std::int64_t unopposed_bid_count = 0;
    /// The earliest `staged_until` of its bids that a switch can still serve.
    Timestamp first_staged_until;
  };

  struct Selection {
    std::size_t master_index = 0;
    /// Applies if the selection starts a run.
    HandoverCause cause = HandoverCause::lease_lapsed;
  };

  explicit BidArbiter(const AreaConfig& area) : area_(area) {}

  void record_bid(const Envelope& envelope, const Bid& bid);
  /// Notes that the substation's own measurements suggest a new fault in the area.
  void record_disturbance(Timestamp now);
  void clear_bids();

  const Bidder& get_bidder(std::size_t master_index) const { return bidders_[master_index]; }
  bool is_bidding(std::size_t master_index, Timestamp drained_until) const;
  /// Returns when the answer to the latest bid reaches `bidder`.
  Timestamp get_answer_arrival(const Bidder& bidder) const;
  /// Returns the end of the grant for the master's latest bid. Its margin shrinks, down to the failure timeout,
  /// where that lets the other master's decision meet its deadline.
  Timestamp compute_grant_end(std::size_t master_index) const;
  Selection select_master(const GrantRun& run, Timestamp drained_until) const;
  /// Returns when the master of `run` loses this witness under its failure timeout, or kNever.
  Timestamp get_failure_deadline(const GrantRun& run) const;

 private:
  Duration get_timeout(const Bidder& bidder) const;
  bool has_idle_timeout_expired(const GrantRun& run, Timestamp drained_until) const;

  const AreaConfig& area_;
  std::array<Bidder, 2> bidders_;
  Timestamp disturbed_at_;
};

}  // namespace wabp

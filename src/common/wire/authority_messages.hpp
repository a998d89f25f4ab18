#pragma once

#include <optional>
#include <variant>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/keys.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/time.hpp"
#include "common/wire/epoch_knowledge.hpp"

namespace wabp {

// Type codes 32 to 63. docs/internals/authority.md describes the protocol.

inline constexpr std::size_t kMaxWitnesses = 5;
inline constexpr std::size_t kMaxStagedTargets = 64;
inline constexpr std::size_t kMaxTagsPerMessage = 110;

using WitnessList = StaticVector<NodeId, kMaxWitnesses>;

/// Orders the witness sets of one area. 0 is AreaConfig::witnesses.
enum class Generation : std::uint64_t {};

/// A quorum is a majority of `members` and, unless that list is empty, also a majority of `previous_members`.
struct WitnessSet {
  Generation generation{};
  WitnessList members;
  WitnessList previous_members;

  bool operator==(const WitnessSet&) const = default;
};

/// Why an epoch started.
enum class HandoverCause : std::uint8_t { startup, holder_silent, no_holder, planned, lease_lapsed, witnesses_lost };
BOOST_DESCRIBE_ENUM(HandoverCause, startup, holder_silent, no_holder, planned, lease_lapsed, witnesses_lost)

/// The substations that exchange messages with one master, and their one-way delays.
struct Connectivity {
  /// Those that its commands reach within the deadline.
  std::uint16_t substation_count = 0;
  /// To the master.
  Duration mean_delay{};
  /// In either direction.
  Duration max_delay{};
  Duration mean_outbound_delay{};
  /// The part of `substation_count` that its commands reach with a margin for jitter.
  std::uint16_t count_with_margin = 0;
  /// The part of `substation_count` that has other settings, and therefore rejects its commands.
  std::uint16_t mismatch_count = 0;
  /// The part of `substation_count` that received its latest commands late.
  std::uint16_t late_count = 0;
  /// The share of the last second in which the master was late with its bids.
  std::uint16_t stall_percent = 0;
};

/// From a fit master to each witness: it requests `epoch` from the datagram's send time to `until`.
struct Bid {
  static constexpr std::uint8_t kTypeCode = 32;
  static constexpr bool kIsCompact = true;
  AreaId area{};
  Epoch epoch{};
  Timestamp until;
  /// True if the sender held `epoch` when it sent the datagram.
  bool holds_authority = false;
  /// With `holds_authority`: the end of the sender's authority if no further grant reaches it.
  Timestamp held_until;
  /// The sender hands over to its peer at `until`.
  bool is_final = false;
  /// The sender gave up authority on an operator's order. Shorter delays are no reason to return it.
  bool has_stepped_down = false;
  /// Requests GrantTags.
  bool needs_tags = false;
  /// From the receiver to the sender.
  Duration witness_delay{};
  Connectivity connectivity;
  /// The sender has membership leases for this set up to `until`.
  WitnessSet witnesses;
  /// The substations at which a staged decision of the sender awaits release.
  StaticVector<NodeId, kMaxStagedTargets> staged_targets;
  /// The latest deadline of those decisions.
  Timestamp staged_until;
  /// The failure timeout that the sender's delays need. It also lengthens the grant margin and the idle timeout.
  Duration requested_timeout{};
};

/// What a witness tells one master of the other's current bid.
struct PeerBid {
  Duration witness_delay{};
  Connectivity connectivity;
  bool has_stepped_down = false;
};

/// From a witness to a master or a substation: the master of `epoch` may hold it in [from, until), which can be empty.
struct Grant {
  static constexpr std::uint8_t kTypeCode = 33;
  static constexpr bool kIsCompact = true;
  AreaId area{};
  /// Copied from the bid.
  WitnessSet witnesses;
  Epoch epoch{};
  Timestamp from;
  Timestamp until;
  HandoverCause cause = HandoverCause::startup;
  /// The witness has granted no epoch above this one; in a grant to a substation, none that can have started.
  Epoch highest_epoch{};
  /// Present in an answer to a master whose peer is bidding.
  std::optional<PeerBid> peer_bid;
  /// In an answer: the time since the oldest message that it answers was sent, including the clocks' offset.
  std::optional<Duration> request_age;
};

/// From a master that cannot bid. A witness answers with its latest Grant.
struct Probe {
  static constexpr std::uint8_t kTypeCode = 34;
  AreaId area{};
};

struct VerifierTag {
  NodeId verifier{};
  Tag tag{};
};

/// From a witness to the master of `epoch`: one tag on (area, epoch, from, until) for each substation.
struct GrantTags {
  static constexpr std::uint8_t kTypeCode = 35;
  AreaId area{};
  Epoch epoch{};
  Timestamp from;
  Timestamp until;
  /// The number of messages with this interval.
  std::uint16_t part_count = 0;
  StaticVector<VerifierTag, kMaxTagsPerMessage> tags;
};

struct TaggedGrant {
  /// For a PeerGrant, the granting master.
  NodeId witness{};
  Timestamp from;
  Timestamp until;
  Tag tag{};
};

/// Tells one process of a substation from its earlier ones, also if the clocks have stepped back. 0 is no process.
using SubstationProcessId = std::uint32_t;

/// Shows one substation that an epoch has started.
struct EpochProof {
  StaticVector<TaggedGrant, kMaxWitnesses> grants;
  /// From the substation's latest MembershipLease.
  SubstationProcessId receiver_process = 0;
};

/// Why a substation would execute no command of a master.
BOOST_DEFINE_FIXED_ENUM_CLASS(CommandObstacle, std::uint8_t, none, no_timely_path, config_mismatch)

/// From a master to each substation and to its peer: it proposes a witness set and requests an MembershipLease.
struct MembershipProposal {
  static constexpr std::uint8_t kTypeCode = 36;
  AreaId area{};
  Generation generation{};
  WitnessList members;
  Timestamp until;
  /// The epoch that the sender holds, or 0.
  Epoch held_epoch{};
  /// Has no grants if the receiver's frames report `held_epoch`.
  EpochProof proof;
  /// The delay within which the sender's commands reach most of the area's own substations, if it meets the deadline.
  /// A holder also counts the detour through its peer.
  std::optional<Duration> majority_delay;
  /// Between the sender and a receiving substation.
  CommandObstacle obstacle = CommandObstacle::none;
  /// The latest epoch that the sender knows to have started.
  Epoch started_epoch{};
  /// The substations that have a vote in the sender's configuration.
  std::uint16_t voter_count = 0;

  /// Returns whether the sender may change the witnesses of a holder, because only the sender can protect the area.
  bool overrides_holder(bool does_holder_reach_majority) const { return majority_delay && !does_holder_reach_majority; }
};

/// Up to `until`, the voter supports authority only with a majority of `witnesses.members`, and up to
/// `previous_until` only with a majority of `witnesses.previous_members` as well.
struct WitnessLease {
  WitnessSet witnesses;
  Timestamp previous_until;
  Timestamp until;
};

/// The answer to a MembershipProposal.
struct MembershipLease {
  static constexpr std::uint8_t kTypeCode = 37;
  static constexpr bool kIsCompact = true;
  AreaId area{};
  WitnessLease lease;
  /// The receiver's peer has recently claimed authority, and with it the choice of witnesses.
  bool is_peer_holding = false;
  /// The membership proposal's receive time minus its send time. Like a command's deadline, it includes the clocks'
  /// offset.
  Duration membership_proposal_delay{};
  /// From the latest membership proposal of the receiver's peer; CommandObstacle::no_timely_path if none is recent.
  CommandObstacle peer_obstacle = CommandObstacle::no_timely_path;
  SubstationProcessId sender_process = 0;
};

/// From a fit master that hears no quorum of witnesses to its peer, which may answer with a PeerGrant.
struct PeerGrantRequest {
  static constexpr std::uint8_t kTypeCode = 38;
  AreaId area{};
  /// The highest epoch that the sender knows to have started.
  Epoch started_epoch{};
  /// The sender's commands reach most of the area's own substations within the deadline.
  bool reaches_majority = false;
};

/// A master's promise that none of its commands is issued in [from, until). In that interval its peer may hold any
/// epoch above `retired_epoch` without a witness.
struct PeerGrant {
  static constexpr std::uint8_t kTypeCode = 39;
  AreaId area{};
  /// The sender has used no higher epoch, and from `from` on uses only higher ones.
  Epoch retired_epoch{};
  Timestamp from;
  Timestamp until;
  HandoverCause cause = HandoverCause::witnesses_lost;
  /// For the peer's proofs: tags on (area, from, until). A large area needs several messages.
  StaticVector<VerifierTag, kMaxTagsPerMessage> tags;
};

/// Periodic, from each master to its peer, also while its clock is distrusted.
struct EpochReport {
  static constexpr std::uint8_t kTypeCode = 40;
  AreaId area{};
  EpochKnowledge knowledge;
};

/// Every alternative has the field `area`.
using AuthorityMessage = std::variant<Bid, Grant, Probe, GrantTags, MembershipProposal, MembershipLease,
                                      PeerGrantRequest, PeerGrant, EpochReport>;

}  // namespace wabp

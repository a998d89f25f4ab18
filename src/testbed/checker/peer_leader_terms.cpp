#include "testbed/checker/peer_leader_terms.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// A peer grant does not apply to an epoch that first appears this much later. That matters only if epochs have fallen.
constexpr Duration kMaxEpochAppearanceDelay = 500ms;
constexpr std::uint64_t kMaxMicroseconds = Duration::max() / 2us;

struct EpochUse {
  /// True time.
  Timestamp first_seen_at = kNever;
  /// A reading of its master's clock from after its selection: that of its first claim or decision.
  Timestamp first_used_at = kNever;
};

/// Returns the latest reading at which the master can have selected `epoch`, whose lead is whole seconds.
Timestamp find_selection_time(Epoch epoch, Timestamp first_used_at) {
  const Timestamp time{static_cast<std::int64_t>(std::min(to_underlying(epoch) / 2, kMaxMicroseconds)) * 1us};
  return time > first_used_at ? time - std::chrono::ceil<std::chrono::seconds>(time - first_used_at) : time;
}

std::map<std::pair<AreaId, Epoch>, EpochUse> find_epoch_uses(const TrafficRecord& traffic,
                                                             std::span<const AreaConfig> areas) {
  std::map<std::pair<AreaId, Epoch>, EpochUse> uses;
  const auto add_use = [&](AreaId area, Epoch epoch, Timestamp time, Timestamp used_at) {
    EpochUse& use = uses[{area, epoch}];
    use = {std::min(use.first_seen_at, time), std::min(use.first_used_at, used_at)};
  };
  for (const GrantInterval& grant : traffic.grants) {
    add_use(grant.area, grant.epoch, grant.first_sent_at, kNever);
  }
  for (const AuthorityClaim& claim : traffic.claims) {
    add_use(claim.area, claim.epoch, claim.first_sent_at, claim.from);
  }
  for (const CommandTraffic& command : traffic.commands) {
    for (const AreaConfig& area : areas) {
      if (is_master(area, command.master)) {
        // A master that resumes from a pause stages expired decisions under its new epoch.
        add_use(area.id, command.epoch, command.first_sent_at, std::max(command.deadline, command.first_issued_at));
      }
    }
  }
  return uses;
}

void extend_leader_term(LeaderTerm& leader_term, TimeSpan span, const PeerGrantInterval& grant) {
  std::vector spans{span};
  leader_term.granted.append_spans_to(spans);
  leader_term.granted = TimeSet(spans);
  if (const Timestamp start = std::max(span.from, grant.first_sent_at); start < leader_term.started_at) {
    leader_term.started_at = start;
    leader_term.cause = grant.cause;
  }
}

}  // namespace

void apply_peer_grants(const TrafficRecord& traffic, std::span<const AreaConfig> areas, LeaderTermIndex& leader_terms) {
  for (const auto& [key, use] : find_epoch_uses(traffic, areas)) {
    const auto [area, epoch] = key;
    const Timestamp selected_at = find_selection_time(epoch, use.first_used_at);
    Timestamp retired_at = kNever;
    for (const PeerGrantInterval& grant : traffic.peer_grants) {
      if (grant.area != area || use.first_seen_at > grant.last_sent_at + kMaxEpochAppearanceDelay) {
        continue;
      }
      const AreaConfig& config = areas[to_underlying(area)];
      const NodeId master = get_epoch_master(config, epoch);
      if (grant.granter == master && epoch <= grant.retired_epoch) {
        // After a backward step, a grant can end before every reading at which the epoch was used. It covers none.
        const bool precedes_epoch = grant.until < selected_at && grant.first_sent_at > use.first_seen_at;
        retired_at = precedes_epoch ? retired_at : std::min(retired_at, grant.from);
      } else if (grant.granter == get_peer_master(config, master) && epoch > grant.retired_epoch &&
                 use.first_used_at != kNever && std::max(grant.from, selected_at) < grant.until) {
        extend_leader_term(leader_terms[key], {std::max(grant.from, selected_at), grant.until}, grant);
      }
    }
    if (const auto leader_term = leader_terms.find(key); leader_term != leader_terms.end()) {
      leader_term->second.held =
          leader_term->second.granted.compute_intersection(TimeSet({{Timestamp::min(), retired_at}}));
    }
  }
}

}  // namespace wabp

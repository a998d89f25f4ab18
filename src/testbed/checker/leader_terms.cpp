#include "testbed/checker/leader_terms.hpp"

#include <algorithm>
#include <set>

#include "testbed/checker/peer_leader_terms.hpp"

namespace wabp {
namespace {

/// A handover this soon after the start or the end of an injected event is attributed to it.
constexpr Duration kEventEffectTime = 1s;

TimeSet compute_majority_times(const std::vector<const GrantInterval*>& grants, const WitnessList& members) {
  std::vector<TimeSpan> spans;
  for (const NodeId witness : members) {
    std::vector<TimeSpan> witness_spans;
    for (const GrantInterval* grant : grants) {
      if (grant->witness == witness) {
        witness_spans.push_back({grant->from, grant->until});
      }
    }
    TimeSet(witness_spans).append_spans_to(spans);
  }
  return TimeSet(spans, members.size() / 2 + 1);
}

/// A witness set counts from its first grant until the last grant that names it expires.
TimeSet compute_quorum_times(const std::vector<const GrantInterval*>& grants, const GrantInterval& first_of_set) {
  const WitnessSet& witnesses = first_of_set.witnesses;
  TimeSpan validity{&first_of_set == grants.front() ? Timestamp{} : first_of_set.first_sent_at, Timestamp{}};
  for (const GrantInterval* grant : grants) {
    if (grant->witnesses == witnesses) {
      validity.until = std::max(validity.until, grant->until);
    }
  }
  const TimeSet times = compute_majority_times(grants, witnesses.members).compute_intersection(TimeSet({validity}));
  return witnesses.previous_members.empty()
             ? times
             : times.compute_intersection(compute_majority_times(grants, witnesses.previous_members));
}

/// `grants` are those of one epoch.
std::optional<LeaderTerm> compute_leader_term(std::vector<const GrantInterval*> grants) {
  std::ranges::sort(grants, {}, &GrantInterval::first_sent_at);
  LeaderTerm leader_term;
  std::vector<TimeSpan> spans;
  std::vector<WitnessSet> witness_sets;
  std::set<NodeId> witnesses;
  for (const GrantInterval* grant : grants) {
    if (std::ranges::count(witness_sets, grant->witnesses) == 0) {
      witness_sets.push_back(grant->witnesses);
      compute_quorum_times(grants, *grant).append_spans_to(spans);
    }
    if (witnesses.insert(grant->witness).second && witnesses.size() <= grant->witnesses.members.size() / 2 + 1) {
      leader_term.started_at = grant->first_sent_at;
      leader_term.cause = grant->cause;
    }
  }
  if (spans.empty()) {
    return std::nullopt;
  }
  leader_term.granted = TimeSet(spans);
  leader_term.started_at = std::max(leader_term.started_at, leader_term.granted.get_spans().front().from);
  return leader_term;
}

/// Returns, for each area, when an injected event could cause a handover.
std::map<AreaId, TimeSet> find_event_effects(const RunRecord& record) {
  std::map<AreaId, std::vector<TimeSpan>> area_spans;
  for (const InjectedEvent& event : record.events) {
    const bool is_instantaneous = event.action == InjectedAction::kill || event.action == InjectedAction::restart ||
                                  event.action == InjectedAction::clock_step ||
                                  event.action == InjectedAction::handover;
    const Timestamp until = event.until.value_or(is_instantaneous ? event.at : kNever - kEventEffectTime);
    area_spans[event.area].push_back({event.at, until + kEventEffectTime});
  }
  for (const Outage& outage : record.failures.outages) {
    const HostEntry& source = record.failures.hosts.at(outage.peer_index.value_or(outage.host_index));
    for (const AreaConfig& area : record.description->topology.areas) {
      const auto is_member = [&](NodeId node) {
        return is_master(area, node) || std::ranges::count(area.substations, node) > 0;
      };
      if (outage.kind != OutageKind::feed && std::ranges::any_of(outage.nodes, is_member) &&
          std::ranges::any_of(source.nodes, is_member)) {
        // Like a kill and a restart, a host's loss acts only at its two ends.
        const Timestamp until = std::min(outage.until, kNever - kEventEffectTime);
        const bool is_loss = outage.kind == OutageKind::host_loss;
        area_spans[area.id].push_back({outage.from, (is_loss ? outage.from : until) + kEventEffectTime});
        area_spans[area.id].push_back({until, until + kEventEffectTime});
      }
    }
  }
  std::map<AreaId, TimeSet> effects;
  for (const auto& [area, spans] : area_spans) {
    effects.emplace(area, spans);
  }
  return effects;
}

}  // namespace

LeaderTermIndex build_leader_term_index(const TrafficRecord& traffic, std::span<const AreaConfig> areas) {
  std::map<std::pair<AreaId, Epoch>, std::vector<const GrantInterval*>> epoch_grants;
  for (const GrantInterval& grant : traffic.grants) {
    epoch_grants[{grant.area, grant.epoch}].push_back(&grant);
  }
  LeaderTermIndex leader_terms;
  for (const auto& [key, grants] : epoch_grants) {
    if (std::optional<LeaderTerm> leader_term = compute_leader_term(grants)) {
      leader_terms.emplace(key, std::move(*leader_term));
    }
  }
  apply_peer_grants(traffic, areas, leader_terms);
  for (const AuthorityClaim& claim : traffic.claims) {
    if (const auto leader_term = leader_terms.find({claim.area, claim.epoch}); leader_term != leader_terms.end()) {
      leader_term->second.is_claimed = true;
    }
  }
  return leader_terms;
}

std::map<NodeId, TimeSet> compute_held_times(const RunFacts& facts, const LeaderTermIndex& leader_terms) {
  std::map<NodeId, std::vector<TimeSpan>> master_spans;
  for (const auto& [key, leader_term] : leader_terms) {
    leader_term.held.append_spans_to(master_spans[get_epoch_master(facts.get_area(key.first), key.second)]);
  }
  std::map<NodeId, TimeSet> held_times;
  for (const AreaConfig& area : facts.description.topology.areas) {
    for (const NodeId master : area.masters) {
      held_times.emplace(master, master_spans[master]);
    }
  }
  return held_times;
}

std::vector<Handover> find_handovers(const RunFacts& facts, const LeaderTermIndex& leader_terms) {
  std::map<AreaId, TimeSet> event_effects = find_event_effects(facts.record);
  const TimeSpan scenario{facts.description.started_at, facts.description.ended_at};
  std::map<AreaId, Timestamp> held_until;
  std::vector<Handover> handovers;
  for (const auto& [key, leader_term] : leader_terms) {
    const auto [area, epoch] = key;
    const NodeId master = get_epoch_master(facts.get_area(area), epoch);
    if ((!leader_term.is_claimed && facts.is_observed(master, {leader_term.started_at, leader_term.started_at})) ||
        leader_term.held.get_spans().empty()) {
      continue;
    }
    const Timestamp at = leader_term.started_at;
    if (held_until.contains(area) && scenario.contains(at)) {
      handovers.push_back({area, at, epoch, std::max(at - held_until[area], Duration{}), leader_term.cause,
                           !event_effects[area].intersects({at, at})});
    }
    // A killed master holds nothing, although its grants have not expired.
    const TimeSpan granted{at, std::max(at, leader_term.held.get_spans().back().until)};
    const Timestamp killed_at = facts.get_timeline(master).find_kill(granted).value_or(granted.until);
    // The instant at which a host was lost is unknown.
    const bool is_exact = !facts.get_timeline(master).get_unobserved_times().intersects({killed_at, killed_at});
    held_until[area] = is_exact ? killed_at : granted.until;
  }
  std::ranges::sort(handovers, {}, [](const Handover& handover) { return std::pair(handover.at, handover.area); });
  return handovers;
}

}  // namespace wabp

#include "checker/tenures.hpp"

#include <algorithm>

namespace wabp {
namespace {

/// A handover this soon after the start or the end of an injected event is attributed to it.
constexpr Duration kEventEffectTime = 1s;

/// `grants` are those of one epoch and one witness set.
Tenure compute_tenure(std::vector<const GrantInterval*> grants) {
  std::ranges::sort(grants, {}, &GrantInterval::first_sent_at);
  const std::size_t majority = grants.front()->witnesses.members.size() / 2 + 1;
  Tenure tenure;
  std::map<NodeId, std::vector<TimeSpan>> witness_spans;
  for (const GrantInterval* grant : grants) {
    const auto& members = grant->witnesses.members;
    if (std::find(members.begin(), members.end(), grant->witness) != members.end()) {
      witness_spans[grant->witness].push_back({grant->from, grant->until});
    }
    if (witness_spans.size() == majority && tenure.started_at == kNever) {
      tenure.started_at = grant->first_sent_at;
      tenure.cause = grant->cause;
    }
  }
  std::vector<TimeSpan> spans;
  for (const auto& [witness, own_spans] : witness_spans) {
    const TimeSet granted(own_spans);
    spans.insert(spans.end(), granted.get_spans().begin(), granted.get_spans().end());
  }
  tenure.granted = TimeSet(spans, majority);
  return tenure;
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
  std::map<AreaId, TimeSet> effects;
  for (const auto& [area, spans] : area_spans) {
    effects.emplace(area, spans);
  }
  return effects;
}

}  // namespace

TenureIndex build_tenure_index(const TrafficRecord& traffic) {
  std::map<std::tuple<AreaId, Epoch, Generation>, std::vector<const GrantInterval*>> groups;
  for (const GrantInterval& grant : traffic.grants) {
    groups[{grant.area, grant.epoch, grant.witnesses.generation}].push_back(&grant);
  }
  TenureIndex tenures;
  for (const auto& [key, grants] : groups) {
    const Tenure part = compute_tenure(grants);
    std::vector<TimeSpan> spans = part.granted.get_spans();
    if (spans.empty()) {
      continue;
    }
    Tenure& tenure = tenures[{std::get<AreaId>(key), std::get<Epoch>(key)}];
    if (const Timestamp started_at = std::max(part.started_at, spans.front().from); started_at < tenure.started_at) {
      tenure.started_at = started_at;
      tenure.cause = part.cause;
    }
    spans.insert(spans.end(), tenure.granted.get_spans().begin(), tenure.granted.get_spans().end());
    tenure.granted = TimeSet(spans);
  }
  return tenures;
}

std::map<NodeId, TimeSet> compute_held_times(const RunFacts& facts, const TenureIndex& tenures) {
  std::map<NodeId, std::vector<TimeSpan>> master_spans;
  for (const auto& [key, tenure] : tenures) {
    std::vector<TimeSpan>& spans = master_spans[get_epoch_master(facts.get_area(key.first), key.second)];
    spans.insert(spans.end(), tenure.granted.get_spans().begin(), tenure.granted.get_spans().end());
  }
  std::map<NodeId, TimeSet> held_times;
  for (const AreaConfig& area : facts.description.topology.areas) {
    for (const NodeId master : area.masters) {
      held_times.emplace(master, master_spans[master]);
    }
  }
  return held_times;
}

std::vector<Handover> find_handovers(const RunFacts& facts, const TenureIndex& tenures) {
  std::map<AreaId, TimeSet> event_effects = find_event_effects(facts.record);
  const TimeSpan scenario{facts.description.started_at, facts.description.ended_at};
  std::map<AreaId, Timestamp> held_until;
  std::vector<Handover> handovers;
  for (const auto& [key, tenure] : tenures) {
    const auto [area, epoch] = key;
    const Timestamp at = tenure.started_at;
    if (held_until.contains(area) && scenario.contains(at)) {
      handovers.push_back({area, at, epoch, std::max(at - held_until[area], Duration{}), tenure.cause,
                           !event_effects[area].intersects({at, at})});
    }
    // A killed master holds nothing, although its grants have not expired.
    const TimeSpan granted{at, std::max(at, tenure.granted.get_spans().back().until)};
    const NodeTimeline& holder = facts.get_timeline(get_epoch_master(facts.get_area(area), epoch));
    held_until[area] = holder.find_kill(granted).value_or(granted.until);
  }
  std::ranges::sort(handovers, {}, [](const Handover& handover) { return std::pair(handover.at, handover.area); });
  return handovers;
}

}  // namespace wabp

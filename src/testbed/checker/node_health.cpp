#include "testbed/checker/node_health.hpp"

#include "testbed/checker/feasibility.hpp"

namespace wabp {
namespace {

constexpr double kMaxSoundLossPercent = 1;
constexpr Duration kMaxSoundDelay = 30ms;

bool has_sound_references(const RunFacts& facts, const AreaConfig& area, TimeSpan span) {
  const auto is_sound_reference = [&](NodeId substation) { return has_sound_clock(facts, substation, area, span); };
  return 2 * (std::ranges::count_if(area.substations, is_sound_reference) +
              std::ranges::count_if(area.tie_substations, is_sound_reference)) >
         std::ssize(area.substations) + std::ssize(area.tie_substations);
}

}  // namespace

bool has_sound_clock(const RunFacts& facts, NodeId node, const AreaConfig& area, TimeSpan span) {
  const NodeTimeline& timeline = facts.get_timeline(node);
  return timeline.get_clock_error(span) <= area.authority.clock_error_bound / 2 && !timeline.has_clock_step(span);
}

bool is_sound(const RunFacts& facts, NodeId node, const AreaConfig& area, TimeSpan span) {
  span.from -= kRecoveryTime;
  return facts.is_observed(node) && !facts.get_timeline(node).is_disrupted(span) &&
         has_sound_clock(facts, node, area, span) &&
         (!is_master(area, node) || has_sound_references(facts, area, span));
}

bool may_lose_unsynced_entries(const RunFacts& facts, NodeId node, TimeSpan span) {
  const NodeTimeline& timeline = facts.get_timeline(node);
  const Timestamp end = facts.description.ended_at;
  return timeline.is_disk_impaired(span) &&
         (timeline.is_down({span.from, end}) || timeline.is_disk_impaired({end - kRecoveryTime, end}));
}

bool has_sound_path(const RunFacts& facts, NodeId first, NodeId second, TimeSpan span) {
  const auto is_sound_direction = [&](NodeId source, NodeId destination) {
    const InjectedConditions conditions = facts.get_worst_conditions(source, destination, span);
    return !conditions.is_cut && conditions.loss_percent < kMaxSoundLossPercent &&
           conditions.delay + conditions.jitter < kMaxSoundDelay;
  };
  return is_sound_direction(first, second) && is_sound_direction(second, first);
}

}  // namespace wabp

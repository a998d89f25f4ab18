#include <algorithm>

#include "testbed/checker/feasibility.hpp"
#include "testbed/checker/node_health.hpp"
#include "testbed/checker/promise_checks.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxOutage = 1s;
constexpr Duration kOutageSampleInterval = 50ms;
/// A path with less slack before the command deadline need not be used.
constexpr Duration kRequiredPathSlack = 1500us;

bool is_timely_path(const RunFacts& facts, NodeId source, NodeId destination, TimeSpan span, Duration max_delay) {
  const InjectedConditions conditions = facts.get_worst_conditions(source, destination, span);
  return is_usable(conditions) && conditions.delay + conditions.jitter <= max_delay;
}

/// Returns the least delay, directly or through a running `relay`; Duration::max() if there is no path.
Duration compute_least_route_delay(const RunFacts& facts, NodeId source, NodeId relay, NodeId destination,
                                   TimeSpan span) {
  const Duration direct = facts.find_least_delay(source, destination, span).value_or(Duration::max());
  const std::optional<Duration> first_hop = facts.find_least_delay(source, relay, span);
  const std::optional<Duration> second_hop = facts.find_least_delay(relay, destination, span);
  const bool has_detour = first_hop && second_hop && !facts.get_timeline(relay).is_down_throughout(span);
  return has_detour ? std::min(direct, *first_hop + *second_hop) : direct;
}

template <class Predicate>
bool holds_for_most_substations(const AreaConfig& area, Predicate predicate) {
  return 2 * std::ranges::count_if(area.substations, predicate) > std::ssize(area.substations);
}

/// Returns whether the testbed left `master`, most substations and the paths between them fit throughout `span`.
bool could_protect(const RunFacts& facts, NodeId master, const AreaConfig& area, TimeSpan span) {
  const Duration max_delay = area.timing.command_deadline - kRequiredPathSlack;
  return is_sound(facts, master, area, span) && holds_for_most_substations(area, [&](NodeId substation) {
           return is_sound(facts, substation, area, span) && facts.is_used_throughout(substation, master, span) &&
                  is_timely_path(facts, master, substation, span, max_delay) &&
                  is_timely_path(facts, substation, master, span, max_delay);
         });
}

/// Returns whether a master claimed authority in `span`, and its commands could reach most substations in time.
bool has_effective_holder(const RunFacts& facts, const AreaConfig& area, TimeSpan span) {
  return std::ranges::any_of(facts.record.traffic.claims, [&](const AuthorityClaim& claim) {
    return claim.area == area.id && claim.first_sent_at <= span.until &&
           claim.first_sent_at + (claim.until - claim.from) >= span.from &&
           holds_for_most_substations(area, [&](NodeId substation) {
             const NodeId peer = get_peer_master(area, claim.master);
             const Duration outbound = compute_least_route_delay(facts, claim.master, peer, substation, span);
             const Duration inbound = compute_least_route_delay(facts, substation, peer, claim.master, span);
             return outbound < area.timing.command_deadline && inbound < area.timing.window_length - outbound;
           });
  });
}

void check_area_availability(const RunFacts& facts, const AreaConfig& area, Report& report) {
  Timestamp outage_from = facts.description.started_at;
  for (Timestamp time = outage_from + kOutageSampleInterval; time <= facts.description.ended_at;
       time += kOutageSampleInterval) {
    const bool is_testbed_stalled = facts.get_latest_arrival(time) > time + kOutageSampleInterval;
    if (is_testbed_stalled || has_effective_holder(facts, area, {time - kOutageSampleInterval, time})) {
      outage_from = time;
    }
    for (const NodeId master : area.masters) {
      if (time - outage_from >= kMaxOutage && could_protect(facts, master, area, {time - kMaxOutage, time})) {
        add_violation(
            report, Promise::p4,
            "area {} had no holder that could trip from {} to {}, although {} reached most substations in time",
            to_underlying(area.id), facts.format_time(time - kMaxOutage), facts.format_time(time),
            facts.get_node_name(master));
        return;
      }
    }
  }
}

}  // namespace

void check_availability(const RunAnalysis& analysis, Report& report) {
  for (const AreaConfig& area : analysis.description.topology.areas) {
    if (std::ranges::all_of(area.masters, [&](NodeId master) { return analysis.is_observed(master); })) {
      check_area_availability(analysis, area, report);
    }
  }
}

}  // namespace wabp

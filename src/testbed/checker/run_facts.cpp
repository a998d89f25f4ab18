#include "testbed/checker/run_facts.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <boost/range/join.hpp>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

/// Frame traces have a resolution of 1 us.
constexpr Duration kTraceResolution = 1us;
/// Covers the emulator's send call, which its lateness does not include.
constexpr Duration kSendTolerance = 5ms;
constexpr InjectedConditions kUnusedPath{.is_cut = true};

const RunDescription& get_description(const RunRecord& record) {
  if (!record.description) {
    throw InputError("the run record has no description");
  }
  return *record.description;
}

/// A host stops its nodes soon after a step of its clock, and rejoins only with a correct one.
std::vector<InjectedEvent> make_clock_steps(const RunRecord& record) {
  std::vector<InjectedEvent> steps;
  for (const Outage& outage : record.failures.outages) {
    if (outage.clock_step != Duration{}) {
      for (const auto& [at, offset] :
           {std::pair(outage.from, outage.clock_step),
            std::pair(std::min(outage.unobserved_until, outage.until), -outage.clock_step)}) {
        steps.push_back(
            {.action = InjectedAction::clock_step, .targets = outage.nodes, .at = at, .clock_offset = offset});
      }
    }
  }
  return steps;
}

std::vector<NodeTimeline> make_timelines(const RunRecord& record, const std::vector<InjectedEvent>& clock_steps,
                                         std::size_t node_count) {
  std::vector<std::vector<const InjectedEvent*>> node_events(node_count);
  for (const auto* events : {&record.events, &clock_steps}) {
    for (const InjectedEvent& event : *events) {
      for (const NodeId target : event.targets) {
        node_events.at(to_underlying(target)).push_back(&event);
      }
    }
  }
  std::vector<std::vector<const Outage*>> node_outages(node_count);
  for (const Outage& outage : record.failures.outages) {
    for (const NodeId node : outage.nodes) {
      node_outages.at(to_underlying(node)).push_back(&outage);
    }
  }
  std::vector<NodeTimeline> timelines;
  timelines.reserve(node_count);
  for (std::size_t index = 0; index < node_count; ++index) {
    timelines.emplace_back(node_events[index], node_outages[index]);
  }
  return timelines;
}

/// Returns `segments` with `cut` in place of their parts that it overlaps.
std::vector<PathSegment> insert_cut_segment(const std::vector<PathSegment>& segments, const PathSegment& cut) {
  std::vector<PathSegment> result;
  for (const PathSegment& segment : segments) {
    if (segment.first_at < cut.first_at) {
      result.push_back({segment.first_at, std::min(segment.last_at, cut.first_at - 1ns), segment.conditions});
    }
  }
  result.push_back(cut);
  for (const PathSegment& segment : segments) {
    if (segment.last_at > cut.last_at) {
      result.push_back({std::max(segment.first_at, cut.last_at + 1ns), segment.last_at, segment.conditions});
    }
  }
  return result;
}

Duration get_max_lateness(const HostRecord& host) {
  Duration lateness{};
  for (const LatenessSummary& summary : host.lateness) {
    lateness = std::max(lateness, summary.max);
  }
  for (const HostStall& stall : host.stalls) {
    lateness = std::max(lateness, stall.duration);
  }
  return lateness;
}

}  // namespace

RunFacts::RunFacts(const RunRecord& run_record)
    : record(run_record),
      description(get_description(run_record)),
      clock_steps_(make_clock_steps(record)),
      timelines_(make_timelines(record, clock_steps_, description.topology.node_names.size())),
      is_observed_(timelines_.size()),
      terminal_substations_(description.topology.terminal_names.size()),
      host_clock_errors_(timelines_.size()) {
  for (const ZoneConfig& zone : description.topology.zones) {
    for (const ZoneTerminal& terminal : zone.terminals) {
      terminal_substations_.at(to_underlying(terminal.terminal)) = terminal.substation;
    }
  }
  Duration lateness{};
  std::vector<TimeSpan> stalls;
  for (const HostRecord& host : record.hosts) {
    for (const HostStall& stall : host.stalls) {
      stalls.push_back(TimeSpan{stall.at, stall.at + stall.duration}.widen_by(kSendTolerance, kSendTolerance));
    }
    for (const NodeId node : host.nodes) {
      is_observed_.at(to_underlying(node)) = true;
      host_clock_errors_.at(to_underlying(node)) = host.clock_error.value_or(Duration{});
    }
    lateness = std::max(lateness, get_max_lateness(host));
  }
  for (const AreaConfig& area : description.topology.areas) {
    Duration& tolerance = host_clock_tolerances_.emplace_back();
    for (const NodeId node : boost::join(area.masters, boost::join(area.substations, area.tie_substations))) {
      tolerance = std::max(tolerance, 2 * get_host_clock_error(node));
    }
  }
  stalls_ = TimeSet(stalls);
  delivery_tolerance_ = description.is_virtual_time ? kTraceResolution : lateness + kSendTolerance;
  for (const PathTraffic& path : record.traffic.paths) {
    std::vector<PathSegment>& segments = path_segments_[{path.source, path.destination}];
    segments.insert(segments.end(), path.segments.begin(), path.segments.end());
    std::ranges::sort(segments, {}, &PathSegment::last_at);
  }
  for (const Outage& outage : record.failures.outages) {
    if (outage.kind == OutageKind::network) {
      add_network_outage(outage);
    }
  }
}

void RunFacts::add_network_outage(const Outage& outage) {
  for (const NodeId source : record.failures.hosts.at(outage.peer_index.value()).nodes) {
    for (const NodeId destination : outage.nodes) {
      if (const auto path = path_segments_.find({source, destination}); path != path_segments_.end()) {
        PathSegment cut{outage.from, std::min(outage.until, description.ended_at),
                        get_conditions(source, destination, outage.from)};
        cut.conditions.is_cut = true;
        path->second = insert_cut_segment(path->second, cut);
      }
    }
  }
}

Timestamp RunFacts::get_latest_arrival(Timestamp scheduled_at) const {
  const Timestamp arrival = scheduled_at + (description.is_virtual_time ? kTraceResolution : kSendTolerance);
  const auto stall = std::ranges::upper_bound(stalls_.get_spans(), arrival, {}, &TimeSpan::until);
  return stall != stalls_.get_spans().end() && stall->from <= scheduled_at ? stall->until : arrival;
}

TimeSet RunFacts::find_unobserved_grant_times(const AreaConfig& area, NodeId master) const {
  std::vector<TimeSpan> spans = get_timeline(get_peer_master(area, master)).get_unobserved_times().get_spans();
  for (const NodeId substation : area.substations) {
    get_timeline(substation).get_unobserved_times().append_spans_to(spans);
    if (!is_observed(substation)) {
      spans.push_back({Timestamp::min(), kNever});
    }
  }
  return TimeSet(spans);
}

bool RunFacts::is_any_master(NodeId node) const {
  return std::ranges::any_of(description.topology.areas, [&](const AreaConfig& area) { return is_master(area, node); });
}

InjectedConditions RunFacts::get_conditions(NodeId source, NodeId destination, Timestamp time) const {
  const auto path = path_segments_.find({source, destination});
  if (path == path_segments_.end() || path->second.empty()) {
    return kUnusedPath;
  }
  const auto segment = std::ranges::lower_bound(path->second, time, {}, &PathSegment::last_at);
  return (segment == path->second.end() ? path->second.back() : *segment).conditions;
}

std::span<const PathSegment> RunFacts::find_segments(NodeId source, NodeId destination, TimeSpan span) const {
  const auto path = path_segments_.find({source, destination});
  if (path == path_segments_.end()) {
    return {};
  }
  // Between two segments the conditions were those of either one.
  const std::vector<PathSegment>& segments = path->second;
  auto first = std::ranges::upper_bound(segments, span.from, {}, &PathSegment::first_at);
  first -= first == segments.begin() ? 0 : 1;
  const auto last =
      std::find_if(first, segments.end(), [&](const PathSegment& segment) { return segment.last_at >= span.until; });
  return {first, last == segments.end() ? last : last + 1};
}

InjectedConditions RunFacts::get_worst_conditions(NodeId source, NodeId destination, TimeSpan span) const {
  InjectedConditions worst = path_segments_.contains({source, destination}) ? InjectedConditions{} : kUnusedPath;
  for (const PathSegment& segment : find_segments(source, destination, span)) {
    const InjectedConditions& conditions = segment.conditions;
    worst = {std::max(worst.delay, conditions.delay), std::max(worst.jitter, conditions.jitter),
             std::max(worst.loss_percent, conditions.loss_percent), worst.is_cut || conditions.is_cut};
  }
  return worst;
}

std::optional<Duration> RunFacts::find_least_delay(NodeId source, NodeId destination, TimeSpan span) const {
  std::optional<Duration> least_delay;
  for (const PathSegment& segment : find_segments(source, destination, span)) {
    if (!segment.conditions.is_cut) {
      least_delay = std::min(least_delay.value_or(Duration::max()), segment.conditions.delay);
    }
  }
  return least_delay;
}

bool RunFacts::is_used_throughout(NodeId source, NodeId destination, TimeSpan span) const {
  const std::span<const PathSegment> segments = find_segments(source, destination, span);
  return !segments.empty() && segments.front().first_at <= span.from && segments.back().last_at >= span.until;
}

bool RunFacts::is_cut_throughout(NodeId source, NodeId destination, TimeSpan span) const {
  const std::span<const PathSegment> segments = find_segments(source, destination, span);
  return !segments.empty() &&
         std::ranges::all_of(segments, [](const PathSegment& segment) { return segment.conditions.is_cut; });
}

std::string RunFacts::format_time(Timestamp time) const { return fmt::format("{:.3f} ms", to_scenario_ms(time)); }

std::string RunFacts::format_order_target(const OperatorOrder& order) const {
  if (order.scope == OrderScope::area) {
    return fmt::format("area {}", to_underlying(order.area));
  }
  return order.scope == OrderScope::zone ? get_zone(ZoneId{order.target}).name
                                         : get_terminal_name(TerminalId{order.target});
}

std::string RunFacts::format_window(const Window& window) const {
  return fmt::format("{} (stage {}, start {:.0f} ms)", get_zone(window.zone).name, window.stage,
                     to_scenario_ms(window.start));
}

}  // namespace wabp

#pragma once

#include <map>

#include "testbed/checker/node_timeline.hpp"

namespace wabp {

/// Lookups into a run record: names, node timelines and path conditions. A real outage appears as the injected
/// failure that has the same effect.
class RunFacts {
 public:
  /// `run_record` must outlive the object. Throws InputError if it has no description.
  explicit RunFacts(const RunRecord& run_record);

  const ZoneConfig& get_zone(ZoneId zone) const { return description.topology.zones.at(to_underlying(zone)); }
  const AreaConfig& get_area(AreaId area) const { return description.topology.areas.at(to_underlying(area)); }
  const AreaConfig& get_area(ZoneId zone) const { return get_area(get_zone(zone).area); }
  const NodeTimeline& get_timeline(NodeId node) const { return timelines_.at(to_underlying(node)); }
  const std::string& get_node_name(NodeId node) const {
    return description.topology.node_names.at(to_underlying(node));
  }
  const std::string& get_terminal_name(TerminalId terminal) const {
    return description.topology.terminal_names.at(to_underlying(terminal));
  }
  /// Returns the breaker at the CT of `terminal`.
  TerminalId get_breaker(TerminalId terminal) const {
    const std::vector<TerminalId>& breakers = description.topology.terminal_breakers;
    return breakers.empty() ? terminal : breakers.at(to_underlying(terminal));
  }
  /// Returns the breaker whose failure is the subject of `zone`.
  TerminalId get_failed_breaker(const ZoneConfig& zone) const { return get_breaker(zone.terminals.at(0).terminal); }
  /// Returns the substation of a breaker.
  NodeId get_substation(TerminalId terminal) const { return terminal_substations_.at(to_underlying(terminal)); }
  /// False if the record of the node's host is missing, and with it the node's log and everything that it sent.
  bool is_observed(NodeId node) const { return is_observed_.at(to_underlying(node)); }
  /// Also false if the record may lack what the node did in `span`, because its host's record ends before.
  bool is_observed(NodeId node, TimeSpan span) const {
    return is_observed(node) && !get_timeline(node).get_unobserved_times().intersects(span);
  }
  /// Returns when the record may lack a grant of a witness or of the peer to `master`.
  TimeSet find_unobserved_grant_times(const AreaConfig& area, NodeId master) const;
  bool is_any_master(NodeId node) const;

  /// Returns the conditions that the next datagram from `time` on met. A path that carried nothing counts as cut.
  InjectedConditions get_conditions(NodeId source, NodeId destination, Timestamp time) const;
  /// Returns the worst value of each condition that may have applied in `span`.
  InjectedConditions get_worst_conditions(NodeId source, NodeId destination, TimeSpan span) const;
  /// Returns the least delay that may have applied in `span`; nullopt if the path was cut throughout or never used.
  std::optional<Duration> find_least_delay(NodeId source, NodeId destination, TimeSpan span) const;
  /// Returns whether the path carried a datagram both before and after `span`.
  bool is_used_throughout(NodeId source, NodeId destination, TimeSpan span) const;
  /// Returns false for a path that carried nothing.
  bool is_cut_throughout(NodeId source, NodeId destination, TimeSpan span) const;

  /// Returns the measured bound on the clock error of the node's host.
  Duration get_host_clock_error(NodeId node) const { return host_clock_errors_.at(to_underlying(node)); }
  /// Largest difference between the clocks of two hosts that serve the area of `zone`.
  Duration get_host_clock_tolerance(ZoneId zone) const {
    return host_clock_tolerances_.at(to_underlying(get_zone(zone).area));
  }
  /// How much earlier than its cause an effect in the area of `zone` may appear in the record.
  Duration get_ordering_tolerance(ZoneId zone) const {
    return get_host_clock_tolerance(zone) + (description.is_virtual_time ? 1us : 500us);
  }
  /// How long after its scheduled delivery a datagram may have reached the receiver's kernel.
  Duration get_delivery_tolerance() const { return delivery_tolerance_; }
  /// The same as an instant, counting only the stalls that can have delayed a delivery at `scheduled_at`.
  Timestamp get_latest_arrival(Timestamp scheduled_at) const;

  double to_scenario_ms(Timestamp time) const { return to_milliseconds(time - description.started_at); }
  std::string format_time(Timestamp time) const;
  std::string format_window(const Window& window) const;
  std::string format_order_target(const OperatorOrder& order) const;

  const RunRecord& record;
  const RunDescription& description;

 private:
  std::span<const PathSegment> find_segments(NodeId source, NodeId destination, TimeSpan span) const;
  void add_network_outage(const Outage& outage);

  /// The real steps of hosts' clocks.
  std::vector<InjectedEvent> clock_steps_;
  std::vector<NodeTimeline> timelines_;
  std::vector<bool> is_observed_;
  std::vector<NodeId> terminal_substations_;
  std::map<std::pair<NodeId, NodeId>, std::vector<PathSegment>> path_segments_;
  /// By node, and by area.
  std::vector<Duration> host_clock_errors_;
  std::vector<Duration> host_clock_tolerances_;
  Duration delivery_tolerance_{};
  /// Each stall of the testbed, widened by the send tolerance.
  TimeSet stalls_;
};

}  // namespace wabp

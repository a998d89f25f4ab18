#include <set>

#include "testbed/checker/evidence_times.hpp"
#include "testbed/checker/node_health.hpp"
#include "testbed/checker/promise_checks.hpp"

// Judges the dead-station stage. It takes only the station and the delay from a zone; the far ends and the faults
// inside them follow from the node-breaker model.

namespace wabp {
namespace {

/// A window starts at most this long before, or after, the end of the delay that began with its fault.
constexpr Duration kMaxStartOffset = 64ms;

class DeadStationCheck {
 public:
  DeadStationCheck(const RunAnalysis& analysis, const DeadStationZone& station, Report& report)
      : analysis_(analysis), zone_(analysis.get_zone(station.zone)), station_(station), report_(report) {
    const auto end = analysis.windows.upper_bound({zone_.id, kDeadStationStage, Tick::max()});
    for (auto window = analysis.windows.lower_bound({zone_.id, 0, Tick::min()}); window != end; ++window) {
      windows_.push_back(&*window);
    }
  }

  void check_zone() {
    const NodeTimeline& timeline = analysis_.get_timeline(station_.substation);
    if (windows_.empty() && !timeline.is_down({Timestamp{}, kNever})) {
      return;
    }
    find_station_plant();
    std::vector<TimeSpan> fault_spans;
    for (const Demand& demand : analysis_.demands) {
      if (demand.kind != DemandKind::breaker_failure && is_inside(demand)) {
        fault_spans.push_back(demand.span);
        report_stage(demand);
      }
    }
    for (const IndexedWindow* window : windows_) {
      for (const CommandResult& execution : window->second.executions) {
        check_justification(window->first, execution, fault_spans);
        check_evidence(window->first, execution);
      }
    }
    for (const TimeSpan& span : fault_spans) {
      check_single_window(span);
    }
  }

 private:
  const InjectedFault& get_fault(const Demand& demand) const {
    return analysis_.record.grid.faults[demand.fault_index];
  }
  bool is_in_station(TerminalId breaker) const { return analysis_.get_substation(breaker) == station_.substation; }

  /// Returns whether `region` has a line or transformer of the station, whatever the station's own switches are.
  bool has_station_element(const Region& region) const {
    return std::ranges::any_of(region.vertices, [this](VertexIndex vertex) { return elements_.contains(vertex); });
  }

  bool is_inside(const Demand& demand) const {
    const Region region = analysis_.plant.find_region(get_fault(demand).element.value(), demand.span.from);
    return has_station_element(region) ||
           std::ranges::any_of(region.breakers, [this](TerminalId breaker) { return is_in_station(breaker); });
  }

  /// Returns whether no open disconnector separates the far `breaker` from the station's lines at `time`.
  bool leads_to_station(TerminalId breaker, Timestamp time) const {
    return has_station_element(analysis_.plant.find_failure_region(breaker, time));
  }

  /// Returns the breakers of other substations that are reached from `breakers` through those of the station. With a
  /// `time`, all of them and the disconnectors between must be closed then.
  std::set<TerminalId> find_far_breakers(std::vector<TerminalId> breakers, std::optional<Timestamp> time) const {
    std::set<TerminalId> visited;
    std::set<TerminalId> far_breakers;
    for (std::size_t index = 0; index < breakers.size(); ++index) {
      const TerminalId breaker = breakers[index];
      if (!visited.insert(breaker).second || (time && !analysis_.plant.is_breaker_closed(breaker, *time))) {
        continue;
      }
      if (!is_in_station(breaker)) {
        far_breakers.insert(breaker);
        continue;
      }
      const Region region = analysis_.plant.find_failure_region(breaker, time);
      std::ranges::copy(region.breakers, std::back_inserter(breakers));
    }
    return far_breakers;
  }

  /// Sets `elements_` and `all_far_breakers_`, with every disconnector taken as closed.
  void find_station_plant() {
    const NodeBreakerModel& model = analysis_.description.topology.plant;
    for (std::uint32_t id = 0; id < analysis_.description.topology.terminal_names.size(); ++id) {
      if (const TerminalId breaker{id}; analysis_.get_breaker(breaker) == breaker && is_in_station(breaker)) {
        const Region region = analysis_.plant.find_failure_region(breaker, std::nullopt);
        all_far_breakers_.insert(region.breakers.begin(), region.breakers.end());
        all_far_breakers_.insert(region.inner_breakers.begin(), region.inner_breakers.end());
        std::ranges::copy_if(region.vertices, std::inserter(elements_, elements_.end()),
                             [&](VertexIndex vertex) { return vertex >= model.node_count; });
      }
    }
    std::erase_if(all_far_breakers_, [this](TerminalId breaker) { return is_in_station(breaker); });
  }

  bool belongs_to(const Window& window, TimeSpan span) const {
    return span.widen_by(kMaxStartOffset, kMaxStartOffset).contains(window.start - station_.delay);
  }

  void check_justification(const Window& window, const CommandResult& execution,
                           const std::vector<TimeSpan>& fault_spans) {
    const Timestamp time = execution.true_time;
    // Faults that overlap do not add up. The evidence may be as old as the window's start.
    const bool has_outlasted_delay = std::ranges::any_of(fault_spans, [&](const TimeSpan& span) {
      return std::min(span.until, time) > span.from + station_.delay && belongs_to(window, span) &&
             span.until + analysis_.get_host_clock_tolerance(zone_.id) >= window.start;
    });
    if (!has_outlasted_delay) {
      add_violation(report_, Promise::p6, "{}, but no fault of that station had lasted for {:g} ms",
                    analysis_.format_execution(window, execution), to_milliseconds(station_.delay));
    }
    const AreaConfig& area = analysis_.get_area(zone_.area);
    const TimeSpan span{time - station_.delay, time};
    for (const NodeId node : {area.masters[0], area.masters[1], execution.result.substation}) {
      if (is_sound(analysis_, station_.substation, area, span) && is_sound(analysis_, node, area, span) &&
          has_sound_path(analysis_, station_.substation, node, span) &&
          (node == execution.result.substation || has_sound_path(analysis_, node, execution.result.substation, span))) {
        add_violation(report_, Promise::p6, "{}, although {} heard that station",
                      analysis_.format_execution(window, execution), analysis_.get_node_name(node));
      }
    }
  }

  void check_evidence(const Window& window, const CommandResult& execution) {
    if (!execution.logged) {
      return;
    }
    const LoggedCommand& command = *execution.logged;
    const Timestamp onset = execution.true_time - station_.delay;
    for (const TerminalId breaker : command.breakers) {
      if (!all_far_breakers_.contains(breaker)) {
        add_violation(report_, Promise::p6, "{} with breaker {}, which is at no far end of that station",
                      analysis_.format_execution(window, execution), analysis_.get_terminal_name(breaker));
      } else if (!leads_to_station(breaker, onset) && !leads_to_station(breaker, execution.true_time) &&
                 !analysis_.plant.is_out_of_service(breaker, execution.true_time)) {
        add_violation(report_, Promise::p6, "{} with breaker {}, whose line to that station is isolated",
                      analysis_.format_execution(window, execution), analysis_.get_terminal_name(breaker));
      }
    }
    for (const TerminalId breaker : all_far_breakers_) {
      const auto is_record = [&](const TerminalRecord& record) {
        return analysis_.get_breaker(record.terminal) == breaker;
      };
      const NodeId far_end = analysis_.get_substation(breaker);
      const TimeSpan span{command.evidence_tick, execution.true_time};
      if (std::ranges::none_of(command.records, is_record) ||
          (analysis_.get_timeline(far_end).is_down_throughout(span) && analysis_.is_observed(far_end, span))) {
        add_violation(report_, Promise::p1, "{} without a record of {}", analysis_.format_execution(window, execution),
                      analysis_.get_terminal_name(breaker));
      }
      if (!std::ranges::binary_search(command.breakers, breaker) && leads_to_station(breaker, execution.true_time) &&
          analysis_.plant.is_breaker_closed(breaker, execution.true_time)) {
        add_violation(report_, Promise::p4, "{} without breaker {}, which is at a far end of that station",
                      analysis_.format_execution(window, execution), analysis_.get_terminal_name(breaker));
      }
    }
  }

  void check_single_window(TimeSpan span) {
    const auto is_executed = [&](const IndexedWindow* window) {
      return !window->second.executions.empty() &&
             belongs_to(window->first, {span.from, std::max(span.from, span.until - station_.delay)});
    };
    if (std::ranges::count_if(windows_, is_executed) > 1) {
      add_violation(report_, Promise::p2, "breakers executed two windows of {} for the fault at {}", zone_.name,
                    analysis_.format_time(span.from));
    }
  }

  void add_decision(const Demand& demand, const IndexedWindow& window, StageReport& stage) {
    const WindowHistory& history = window.second;
    std::vector<TerminalId>& tripped_breakers = report_.faults[demand.fault_index].tripped_breakers;
    for (const CommandResult& execution : history.executions) {
      for (const ZoneTerminal& breaker : zone_.breakers) {
        if (breaker.substation == execution.result.substation && execution.result.verdict == Verdict::executed &&
            (!execution.logged || std::ranges::binary_search(execution.logged->breakers, breaker.terminal)) &&
            std::ranges::count(tripped_breakers, breaker.terminal) == 0) {
          tripped_breakers.push_back(breaker.terminal);
        }
      }
    }
    stage.outcome = FaultOutcome::on_time;
    const Region region = analysis_.plant.find_region(get_fault(demand).element.value(), demand.span.from);
    for (const TerminalId breaker : find_far_breakers(region.breakers, demand.span.from)) {
      const NodeId far_end = analysis_.get_substation(breaker);
      const CommandResult* execution = history.find_execution(far_end);
      if (execution != nullptr && execution->result.verdict == Verdict::executed) {
        const NodeId master = get_epoch_master(analysis_.get_area(zone_.area), execution->result.epoch);
        const Timestamp evidence_at = find_stated_evidence_time(analysis_, window, master).value_or(window.first.start);
        stage.latency = std::max(stage.latency.value_or(Duration{}), execution->true_time - evidence_at);
      } else if (const std::optional<Verdict> inhibition = find_inhibition(history, far_end)) {
        stage.inhibition = inhibition;
      } else {
        stage.outcome = FaultOutcome::late;
      }
    }
    if (stage.outcome == FaultOutcome::late || stage.latency > analysis_.get_area(zone_.area).timing.command_deadline) {
      stage = {.kind = stage.kind, .outcome = FaultOutcome::late};
    } else if (stage.inhibition) {
      stage.outcome = FaultOutcome::refused;
      stage.latency.reset();
    }
  }

  static std::optional<Verdict> find_inhibition(const WindowHistory& history, NodeId substation) {
    for (const auto* results : {&history.executions, &history.rejections}) {
      for (const CommandResult& answer : *results) {
        if (answer.result.substation == substation && is_inhibited(answer.result.verdict)) {
          return answer.result.verdict;
        }
      }
    }
    return std::nullopt;
  }

  /// Lists the stage if it decided, or if the fault outlasted its delay and it refused or the station was down.
  void report_stage(const Demand& demand) {
    FaultReport& fault = report_.faults[demand.fault_index];
    StageReport stage{.kind = DemandKind::dead_station, .outcome = FaultOutcome::refused};
    const IndexedWindow* decided_window = nullptr;
    for (const IndexedWindow* window : windows_) {
      if (!belongs_to(window->first,
                      {demand.span.from, std::max(demand.span.from, demand.span.until - station_.delay)})) {
        continue;
      }
      if (window->second.get_first_evidence_tick() && decided_window == nullptr) {
        decided_window = window;
      } else if (!window->second.refusals.empty() && !stage.refusal_reason) {
        stage.refusal_reason = window->second.refusals.front().refusal.reason;
      }
    }
    const Timestamp due_at = demand.span.from + station_.delay + kMaxStartOffset;
    if (decided_window != nullptr) {
      stage.refusal_reason.reset();
      add_decision(demand, *decided_window, stage);
    } else if (demand.span.until <= due_at) {
      return;
    } else if (!stage.refusal_reason) {
      if (!analysis_.get_timeline(station_.substation).is_down_throughout({demand.span.from, due_at})) {
        return;
      }
      // The fault's own report, which P4 requires, is then the only one.
      stage.outcome = fault.outcome == FaultOutcome::on_time ? FaultOutcome::refused : fault.outcome;
      stage.refusal_reason = fault.refusal_reason;
    }
    fault.later_stages.push_back(stage);
  }

  const RunAnalysis& analysis_;
  const ZoneConfig& zone_;
  const DeadStationZone& station_;
  Report& report_;
  /// In ascending order.
  std::vector<const IndexedWindow*> windows_;
  /// The lines, transformers and feeders that end in the station.
  std::set<VertexIndex> elements_;
  /// Also has those that lie between two of the station's lines.
  std::set<TerminalId> all_far_breakers_;
};

}  // namespace

void check_dead_stations(const RunAnalysis& analysis, Report& report) {
  for (const DeadStationZone& station : analysis.description.topology.dead_stations) {
    DeadStationCheck(analysis, station, report).check_zone();
  }
}

}  // namespace wabp

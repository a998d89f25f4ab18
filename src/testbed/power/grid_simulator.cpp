#include "testbed/power/grid_simulator.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "testbed/power/disturbances.hpp"
#include "testbed/power/fault_injector.hpp"
#include "testbed/power/fault_schedule.hpp"

namespace wabp {
namespace {

/// Larger changes are sent on their own tick. The error that this leaves is a tenth of the line pickup.
constexpr ChangeTolerance kImmediateTolerance{.voltage_pu = 0.002, .current_pu = 0.02, .current_fraction = 0.01};
/// Larger changes are sent within kRefreshInterval.
constexpr ChangeTolerance kRefreshTolerance{.voltage_pu = 0.0002, .current_pu = 0.002};
constexpr Duration kRefreshInterval = 20ms;

/// Returns one tick, unless a solution for each change would take most of a core in real time
/// (journal/grid-solver.md). The steps are odd, so that faults still fall on every phase of a power-of-two period.
std::chrono::milliseconds select_time_step(const GridModel& grid, const std::vector<PlannedFault>& faults) {
  std::ptrdiff_t peak_faults_per_second = 0;
  for (auto first = faults.begin(); first != faults.end(); ++first) {
    const auto last = std::ranges::lower_bound(faults, first->at + 1s, {}, &PlannedFault::at);
    peak_faults_per_second = std::max(peak_faults_per_second, last - first);
  }
  const std::ptrdiff_t load = peak_faults_per_second * std::ssize(grid.buses);
  if (load <= 100'000) {
    return 1ms;
  }
  return load <= 250'000 ? 5ms : Switchgear::kMaxOpeningStep;
}

/// The cost of a solution grows with the square of the number of faults. 200 faults a second that are tripped on time
/// keep about 12 active, and about 70 if the backup relays must clear them.
std::chrono::milliseconds select_adaptive_step(std::chrono::milliseconds base_step, std::size_t active_fault_count) {
  if (active_fault_count <= 24) {
    return base_step;
  }
  if (active_fault_count <= 32) {
    return std::max(base_step, 5ms);
  }
  // Under the largest loads, a simulator that is behind causes no trips, and must still be faster than real time.
  const bool is_untripped = base_step == Switchgear::kMaxOpeningStep && active_fault_count > 56;
  return (is_untripped ? 3 : 1) * Switchgear::kMaxOpeningStep;
}

std::string describe_missing_element(const PlannedFault& fault) {
  const FaultAction& action = fault.action;
  if (!action.relative_to.empty()) {
    return fmt::format("no {} has the relation '{}' to fault '{}'", get_name(action.element), get_name(action.relation),
                       action.relative_to);
  }
  if (action.has_named_plant()) {
    return fmt::format("another fault strikes {} within 400 ms", action.element_name.empty()
                                                                     ? "the element at " + action.stuck_breaker_name
                                                                     : action.element_name);
  }
  return fmt::format("area {} has no energized, unfaulted {}", to_underlying(fault.area), get_name(action.element));
}

}  // namespace

class GridSimulator::Implementation {
 public:
  Implementation(const Plan& plan, std::vector<GridEvent> events, std::uint64_t seed, Duration lookahead)
      : events_(std::move(events)),
        lookahead_(lookahead),
        system_(plan, seed),
        elements_(plan, system_.circuit, system_.random.draw_bits()),
        schedule_(events_, elements_, system_.random),
        injector_(system_),
        base_step_(select_time_step(plan.grid, schedule_.get_faults())) {
    system_.timeline.set_step(base_step_);
  }

 private:
  friend class GridSimulator;

  struct EventProgress {
    std::size_t pending_count = 0;
    std::size_t unplaced_count = 0;
    std::string first_cause;
  };

  void schedule_occurrence(std::size_t event_index, Timestamp at, Timeline::Action action) {
    ++progress_[event_index].pending_count;
    system_.timeline.schedule_at(at, [this, event_index, handler = std::move(action)] {
      if (is_cancelled_) {
        return;
      }
      --progress_[event_index].pending_count;
      if (system_.timeline.is_present_on_step()) {
        handler();
      } else {
        schedule_occurrence(event_index, system_.timeline.get_present(), handler);  // The step has grown.
      }
    });
  }

  void report_unplaced(std::size_t event_index, Duration at, const std::string& cause) {
    EventProgress& progress = progress_[event_index];
    if (progress.unplaced_count++ == 0) {
      progress.first_cause = fmt::format("at {} ms, {}", to_milliseconds(at), cause);
    }
  }

  std::optional<FaultPlacement> draw_settled_placement(const PlannedFault& fault) {
    return schedule_.draw_placement(fault, [this](TerminalId end) { return system_.switchgear.is_settled(end); });
  }

  bool is_every_breaker_tripped(VertexIndex element) const {
    return std::ranges::all_of(elements_.find_breakers(element), [this](TerminalId breaker) {
      return system_.switchgear.is_opening_or_stuck(breaker) || !system_.solver.is_breaker_closed(breaker);
    });
  }

  void start_fault(const PlannedFault& fault) {
    const auto placement = fault.is_placed_in_advance() ? fault.placement : draw_settled_placement(fault);
    const auto is_closed = [this](TerminalId end) { return system_.solver.is_breaker_closed(end); };
    if (!placement) {
      report_unplaced(fault.event_index, fault.at, describe_missing_element(fault));
    } else if (!elements_.find_supply_path(placement->element, is_closed)) {
      report_unplaced(fault.event_index, fault.at, elements_.get_zone(placement->zone).name + " is de-energized");
    } else if (!fault.repeats_element() && injector_.is_faulted(placement->zone)) {
      report_unplaced(fault.event_index, fault.at, elements_.get_zone(placement->zone).name + " is still faulted");
    } else if (!injector_.is_faulted(placement->zone) && is_every_breaker_tripped(placement->element)) {
      report_unplaced(fault.event_index, fault.at, elements_.get_zone(placement->zone).name + " is already tripped");
    } else {
      injector_.inject_fault(fault, *placement);
    }
  }

  std::optional<TerminalId> find_terminal(const GridEvent& event, const std::string& target) {
    if (target.starts_with(kFaultTerminalPrefix)) {
      return schedule_.find_fault_terminal(target.substr(kFaultTerminalPrefix.size()), event.at);
    }
    if (target.empty()) {
      const auto placement = draw_settled_placement({.at = event.at, .area = event.area});
      return placement ? std::optional(placement->terminal) : std::nullopt;
    }
    const std::optional<NodeId> substation = find_node(system_.plan, target);
    std::vector<TerminalId> matches;
    for (const PlanTerminal& terminal : system_.plan.terminals) {
      if (terminal.config.name == target ||
          (terminal.substation == substation && !is_feeder(terminal) && !terminal.config.opposite_of)) {
        matches.push_back(terminal.config.get_breaker());
      }
    }
    return matches.empty() ? std::nullopt : std::optional(matches[system_.random.draw_index(matches.size())]);
  }

  std::optional<TerminalId> resolve_target(const GridEvent& event, const std::string& target) {
    const std::optional<TerminalId> terminal = find_terminal(event, target);
    if (!terminal) {
      report_unplaced(event.event_index, event.at, fmt::format("target '{}' denotes no terminal", target));
    }
    return terminal;
  }

  void start_disturbance(const GridEvent& event) {
    if (const auto* swing = std::get_if<PowerSwingAction>(&event.action)) {
      start_power_swing(system_, event.area, swing->duration);
    } else if (const auto* overload = std::get_if<OverloadAction>(&event.action)) {
      start_overload(system_, event.area, overload->duration);
    } else if (const auto* failure = std::get_if<InstrumentFailureAction>(&event.action)) {
      if (is_position_failure(failure->kind)) {
        start_position_failure(system_, *failure);
      } else if (const std::optional<TerminalId> terminal = resolve_target(event, failure->target)) {
        start_instrument_failure(system_, *terminal, *failure);
      }
    } else if (const auto* open_end = std::get_if<OpenEndAction>(&event.action)) {
      if (const std::optional<TerminalId> terminal = resolve_target(event, open_end->target)) {
        start_open_end(system_, *terminal, open_end->duration);
      }
    } else if (const auto* switching = std::get_if<SwitchAction>(&event.action)) {
      operate_switch(system_, *switching);
    } else if (const auto* loss = std::get_if<DcLossAction>(&event.action)) {
      if (!loss->target.starts_with(kFaultTerminalPrefix)) {
        start_dc_loss(system_, find_node(system_.plan, loss->target).value(), loss->duration);
      } else if (const std::optional<TerminalId> terminal = resolve_target(event, loss->target)) {
        start_dc_loss(system_, get_terminal(system_.plan, *terminal).substation, loss->duration);
      }
    }
  }

  void simulate_tick(Tick tick, const UpdateHandler& handle_update) {
    system_.timeline.advance_to(tick);
    const std::uint64_t solution_count = system_.solver.get_solution_count();
    if (system_.timeline.is_present_on_step() || system_.solver.has_network_changed()) {
      injector_.solve_network();
    }
    if (is_step_adaptive_) {
      system_.timeline.set_step(select_adaptive_step(base_step_, injector_.get_active_fault_count()));
    }
    const bool has_new_solution = system_.solver.get_solution_count() != solution_count;
    if (has_new_solution) {
      boost::hash_combine(digest_, tick.time_since_epoch().count());
      boost::hash_combine(digest_, system_.solver.hash_voltages());
    }
    if (tick == refresh_tick_) {
      system_.publisher.publish_changes(tick, kRefreshTolerance, handle_update);
    } else if (has_new_solution || system_.publisher.has_forced_update()) {
      system_.publisher.publish_changes(tick, kImmediateTolerance, handle_update);
    }
    if (has_new_solution && tick > refresh_tick_) {
      refresh_tick_ = system_.timeline.schedule_at(tick + kRefreshInterval, [] {});
    }
  }

  void simulate_actions(Tick horizon, const UpdateHandler& handle_update) {
    if (system_.timeline.get_present() == Tick{}) {
      simulate_tick(Tick{}, handle_update);
    }
    while (system_.timeline.get_next_tick() <= horizon) {
      simulate_tick(system_.timeline.get_next_tick(), handle_update);
    }
  }

  std::vector<GridEvent> events_;
  Duration lookahead_;
  PowerSystem system_;
  ElementIndex elements_;
  FaultSchedule schedule_;
  FaultInjector injector_;
  std::chrono::milliseconds base_step_;
  std::map<std::size_t, EventProgress> progress_;
  Tick refresh_tick_;
  std::size_t digest_ = system_.solver.hash_voltages();
  bool is_started_ = false;
  bool is_cancelled_ = false;
  bool is_step_adaptive_ = false;
};

GridSimulator::GridSimulator(const Plan& plan, const std::vector<GridEvent>& events, std::uint64_t seed,
                             Duration lookahead)
    : implementation_(std::make_unique<Implementation>(plan, events, seed, lookahead)) {}

GridSimulator::~GridSimulator() = default;

void GridSimulator::start_scenario(Timestamp time_zero) {
  Implementation& self = *implementation_;
  self.is_started_ = true;
  for (const GridEvent& event : self.events_) {
    if (!std::holds_alternative<FaultAction>(event.action) && !std::holds_alternative<StormAction>(event.action)) {
      self.schedule_occurrence(event.event_index, time_zero + event.at, [&] { self.start_disturbance(event); });
    }
  }
  for (const PlannedFault& fault : self.schedule_.get_faults()) {
    self.schedule_occurrence(fault.event_index, time_zero + fault.at, [&] { self.start_fault(fault); });
  }
}

void GridSimulator::enable_adaptive_step() { implementation_->is_step_adaptive_ = true; }

void GridSimulator::restrict_updates(std::optional<AreaId> area) {
  implementation_->system_.publisher.restrict_updates(area);
}

void GridSimulator::cancel_pending_events() { implementation_->is_cancelled_ = true; }

void GridSimulator::advance_to(Timestamp now, const UpdateHandler& handle_update) {
  Implementation& self = *implementation_;
  self.simulate_actions(to_tick(now + self.lookahead_), handle_update);
  const Tick idle_horizon = std::min(to_tick(now + kIdleLookahead), find_idle_end(now).value_or(Tick{}));
  simulate_to(std::max(to_tick(now + self.lookahead_), idle_horizon), handle_update);
}

void GridSimulator::simulate_to(Tick horizon, const UpdateHandler& handle_update) {
  Implementation& self = *implementation_;
  Timeline& timeline = self.system_.timeline;
  self.simulate_actions(horizon, handle_update);
  timeline.advance_to(std::max(horizon, timeline.get_present()));
  if (self.system_.publisher.has_forced_update()) {
    self.system_.publisher.publish_changes(timeline.get_present() + 1ms, kImmediateTolerance, handle_update);
  }
}

std::optional<Tick> GridSimulator::find_idle_end(Timestamp now) const {
  const Implementation& self = *implementation_;
  if (!self.is_started_ || self.injector_.get_active_fault_count() > 0 || now <= self.refresh_tick_ + kIdleLookahead) {
    return std::nullopt;
  }
  return std::min(to_tick(now + 2 * kIdleLookahead), self.system_.timeline.get_next_tick() - 1ms);
}

std::uint64_t GridSimulator::get_digest() const { return implementation_->digest_; }

Tick GridSimulator::get_horizon() const { return implementation_->system_.timeline.get_present(); }

bool GridSimulator::is_breaker_closed(TerminalId breaker) const {
  return implementation_->system_.solver.is_breaker_closed(breaker);
}

void GridSimulator::trip_breaker(TerminalId breaker, Timestamp now) {
  implementation_->system_.switchgear.trip_breaker(breaker, TripOrigin::wabp, now);
}

void GridSimulator::lock_out_breaker(TerminalId breaker) {
  implementation_->system_.switchgear.lock_out_breaker(breaker);
}

void GridSimulator::set_clock_offset(NodeId substation, Duration offset) {
  implementation_->system_.publisher.set_clock_offset(substation, offset);
}

std::optional<TerminalId> GridSimulator::find_fault_terminal(std::string_view fault_name, Duration at) const {
  return implementation_->schedule_.find_fault_terminal(fault_name, at);
}

const GridRecord& GridSimulator::get_record() const { return implementation_->system_.record; }

std::vector<std::string> GridSimulator::get_invalid_reasons() const {
  std::vector<std::string> reasons;
  for (const auto& [event_index, progress] : implementation_->progress_) {
    if (progress.unplaced_count > 0) {
      reasons.push_back(fmt::format("event {}: {} occurrence(s) could not be placed; {}", event_index,
                                    progress.unplaced_count, progress.first_cause));
    }
    if (progress.pending_count > 0) {
      reasons.push_back(
          fmt::format("event {}: {} occurrence(s) did not fire before the end", event_index, progress.pending_count));
    }
  }
  return reasons;
}

}  // namespace wabp

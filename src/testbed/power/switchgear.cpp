#include "testbed/power/switchgear.hpp"

#include <algorithm>

#include "planning/grid/sort_unique.hpp"

namespace wabp {
namespace {

/// Elements return to service on multiples of this interval, so that one solution covers several.
using ReturnInterval = std::chrono::duration<std::int64_t, std::ratio<1, 20>>;

}  // namespace

Switchgear::Switchgear(const Plan& plan, Circuit& circuit, Timeline& timeline, NetworkSolver& solver,
                       std::vector<BreakerOperation>& operations, std::vector<GridDisturbance>& disturbances,
                       Random& random)
    : plan_(plan),
      circuit_(circuit),
      timeline_(timeline),
      solver_(solver),
      operations_(operations),
      disturbances_(disturbances),
      breakers_(plan.terminals.size()) {
  for (Breaker& breaker : breakers_) {
    breaker.opening_time_quantile = random.draw_uniform();
  }
  for (SwitchIndex index = 0; index < plan.grid.switches.size(); ++index) {
    if (circuit.is_switched_open(index)) {
      const std::optional<TerminalId> breaker = circuit.get_connection(index).breaker;
      disturbances_.push_back({{}, {}, breaker, breaker ? std::nullopt : std::optional(index)});
    }
  }
}

Duration Switchgear::get_opening_time(TerminalId terminal) const {
  // The timeline delays the opening by up to one step.
  const double range_ms = to_milliseconds(kMaxOpeningTime - kMinOpeningTime - get_opening_step());
  return kMinOpeningTime + from_milliseconds(range_ms * breakers_[to_underlying(terminal)].opening_time_quantile);
}

void Switchgear::trip_breaker(TerminalId terminal, TripOrigin origin, Timestamp now,
                              std::optional<Duration> opening_time, bool is_single_pole) {
  if (origin != TripOrigin::wabp && is_unpowered(terminal)) {
    return;
  }
  const std::size_t operation_index = operations_.size();
  operations_.push_back({terminal, origin, now});
  Breaker& breaker = breakers_[to_underlying(terminal)];
  if (!solver_.is_breaker_closed(terminal) || breaker.has_condition(BreakerCondition::stuck) ||
      is_unpowered(terminal)) {
    return;
  }
  breaker.is_opening = true;
  timeline_.schedule_at(now + opening_time.value_or(get_opening_time(terminal)),
                        origin == TripOrigin::backup_relay ? timeline_.get_step() : get_opening_step(),
                        [this, &breaker, operation_index, is_single_pole, change_count = breaker.change_count] {
                          if (breaker.change_count == change_count) {
                            complete_trip(operation_index, is_single_pole);
                          }
                        });
}

void Switchgear::complete_trip(std::size_t operation_index, bool is_single_pole) {
  BreakerOperation& operation = operations_[operation_index];
  operation.opened_at = timeline_.get_present();
  std::erase_if(last_openings_, [&](const auto& opening) { return opening.opened_at != operation.opened_at; });
  last_openings_.push_back(operation);
  if (is_single_pole) {
    breakers_[to_underlying(operation.breaker)].is_opening = false;
    disturbances_.push_back({*operation.opened_at, *operation.opened_at});
    solver_.open_pole(operation.breaker);
  } else {
    open_breaker(operation.breaker);
  }
}

void Switchgear::open_breaker(TerminalId terminal) {
  if (solver_.is_breaker_closed(terminal)) {
    move_breaker(terminal, false);
    schedule_return(terminal, kDeadTime);
  }
}

void Switchgear::close_breaker(TerminalId terminal) {
  if (solver_.has_open_pole(terminal)) {
    breakers_[to_underlying(terminal)].changed_at = timeline_.get_present();
    disturbances_.push_back({timeline_.get_present(), timeline_.get_present()});
    solver_.set_breaker_closed(terminal, true);
  } else if (!solver_.is_breaker_closed(terminal) && !circuit_.is_switched_open(terminal) &&
             !breakers_[to_underlying(terminal)].has_condition(BreakerCondition::locked_open)) {
    move_breaker(terminal, true);
  }
}

bool Switchgear::operate_switch(ConnectionIndex connection, bool is_closed) {
  const bool has_changed = circuit_.is_switched_open(connection) == is_closed;
  circuit_.set_switched_open(connection, !is_closed);
  if (const std::optional<TerminalId> breaker = circuit_.get_connection(connection).breaker) {
    if (!is_closed) {
      open_breaker(*breaker);
    } else if (breakers_[to_underlying(*breaker)].has_condition(BreakerCondition::isolating)) {
      schedule_return(*breaker, 1ms);
    } else {
      close_breaker(*breaker);
    }
  } else if (has_changed) {
    disturbances_.push_back({timeline_.get_present(), timeline_.get_present(), std::nullopt, connection});
    solver_.set_switch_closed(connection, is_closed);
  }
  return has_changed;
}

void Switchgear::move_breaker(TerminalId terminal, bool is_closed) {
  Breaker& breaker = breakers_[to_underlying(terminal)];
  breaker.changed_at = timeline_.get_present();
  disturbances_.push_back({breaker.changed_at, breaker.changed_at, terminal});
  breaker.is_opening = false;
  breaker.is_locked_out &= !is_closed;
  ++breaker.change_count;
  solver_.set_breaker_closed(terminal, is_closed);
}

void Switchgear::set_condition(TerminalId terminal, BreakerCondition condition, bool is_present) {
  breakers_[to_underlying(terminal)].condition_counts[to_underlying(condition)] += is_present ? 1 : -1;
  if (condition == BreakerCondition::locked_open && !is_present) {
    return_to_service(terminal);
  }
}

bool Switchgear::is_settled(TerminalId terminal) const {
  const Breaker& breaker = breakers_[to_underlying(terminal)];
  return solver_.is_breaker_closed(terminal) && !breaker.is_opening &&
         !breaker.has_condition(BreakerCondition::isolating) &&
         (breaker.changed_at == Tick{} || breaker.changed_at + kSettlingTime <= timeline_.get_present());
}

TripOrigin Switchgear::find_opening_origin(const std::vector<TerminalId>& preferred_breakers) const {
  if (last_openings_.empty() || last_openings_.front().opened_at != timeline_.get_present()) {
    return TripOrigin::none;
  }
  const auto preferred = std::ranges::find_first_of(last_openings_, preferred_breakers, {}, &BreakerOperation::breaker);
  return preferred != last_openings_.end() ? preferred->origin : last_openings_.front().origin;
}

void Switchgear::schedule_return(TerminalId terminal, Duration delay) {
  timeline_.schedule_at(std::chrono::ceil<ReturnInterval>(timeline_.get_present() + delay),
                        [this, terminal] { return_to_service(terminal); });
}

std::vector<TerminalId> Switchgear::find_return_group(TerminalId breaker) const {
  const auto is_branch = [this](VertexIndex vertex) {
    return vertex >= plan_.grid.buses.size() && vertex < plan_.grid.buses.size() + plan_.grid.branches.size();
  };
  std::vector<TerminalId> group{breaker};
  for (const VertexIndex side : circuit_.get_connection(circuit_.get_breaker_index(breaker)).vertices) {
    if (const Region region = circuit_.find_present_region(side); std::ranges::any_of(region.vertices, is_branch)) {
      group.insert(group.end(), region.breakers.begin(), region.breakers.end());
    }
  }
  sort_unique(group);
  std::erase_if(group, [this](TerminalId member) { return circuit_.is_switched_open(member); });
  return group;
}

void Switchgear::return_to_service(TerminalId terminal) {
  const std::vector<TerminalId> group = find_return_group(terminal);
  const bool is_blocked = std::ranges::any_of(group, [this](TerminalId member) {
    const Breaker& breaker = breakers_[to_underlying(member)];
    return !solver_.is_breaker_closed(member) && (breaker.has_condition(BreakerCondition::isolating) ||
                                                  breaker.changed_at + kDeadTime > timeline_.get_present());
  });
  if (is_blocked) {
    schedule_return(terminal, 1ms);
    return;
  }
  for (const TerminalId member : group) {
    // The recloser ends a single-pole dead time.
    if (!solver_.has_open_pole(member)) {
      close_breaker(member);
    }
  }
}

}  // namespace wabp

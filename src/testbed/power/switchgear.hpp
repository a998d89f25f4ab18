#pragma once

#include <vector>

#include "common/core/random.hpp"
#include "testbed/power/circuit.hpp"
#include "testbed/power/network_solver.hpp"
#include "testbed/power/timeline.hpp"
#include "testbed/record/grid_record.hpp"

namespace wabp {

/// A condition that the scenario puts on a breaker. Conditions are counted, so they may overlap.
enum class BreakerCondition : std::uint8_t {
  /// Ignores trips.
  stuck,
  /// Isolates a fault, so its element does not return to service.
  isolating,
  /// Stays open while the other ends of its element return to service.
  locked_open,
  /// Its substation has no DC supply, so it ignores trips and has no relay.
  unpowered
};

/// The switches of a grid: the breakers' opening times, and the return of tripped elements to service.
class Switchgear {
 public:
  static constexpr Duration kMinOpeningTime = 33ms;
  static constexpr Duration kMaxOpeningTime = 50ms;
  /// With a longer step, an opening could not keep to that range. Only backup relays follow a longer one.
  static constexpr std::chrono::milliseconds kMaxOpeningStep = 15ms;
  static constexpr Duration kDeadTime = 250ms;
  /// Time after closing until an element may be drawn for a fault.
  static constexpr Duration kSettlingTime = 100ms;

  Switchgear(const Plan& plan, Circuit& circuit, Timeline& timeline, NetworkSolver& solver,
             std::vector<BreakerOperation>& operations, std::vector<GridDisturbance>& disturbances, Random& random);

  /// Records the trip signal, and opens the breaker after `opening_time`, which defaults to its own. With
  /// `is_single_pole`, only phase A opens, until close_breaker().
  void trip_breaker(TerminalId terminal, TripOrigin origin, Timestamp now,
                    std::optional<Duration> opening_time = std::nullopt, bool is_single_pole = false);
  void open_breaker(TerminalId terminal);
  /// Has no effect on a breaker that is locked or switched open.
  void close_breaker(TerminalId terminal);
  /// Opens a breaker or disconnector until further notice, or closes it. A breaker that isolates a fault closes when
  /// its element returns to service. Returns whether the switch had been in the other state.
  bool operate_switch(ConnectionIndex connection, bool is_closed);
  /// It lasts until the breaker next closes.
  void lock_out_breaker(TerminalId terminal) { breakers_[to_underlying(terminal)].is_locked_out = true; }
  bool is_locked_out(TerminalId terminal) const { return breakers_[to_underlying(terminal)].is_locked_out; }
  void set_condition(TerminalId terminal, BreakerCondition condition, bool is_present);

  /// Returns whether the breaker has been closed for kSettlingTime, and is neither opening nor next to a fault.
  bool is_settled(TerminalId terminal) const;
  bool is_opening_or_stuck(TerminalId terminal) const {
    const Breaker& breaker = breakers_[to_underlying(terminal)];
    return breaker.is_opening || breaker.has_condition(BreakerCondition::stuck);
  }
  bool is_unpowered(TerminalId terminal) const {
    return breakers_[to_underlying(terminal)].has_condition(BreakerCondition::unpowered);
  }
  Duration get_opening_time(TerminalId terminal) const;
  /// Returns what tripped a breaker that opened on the present tick, preferring one of `preferred_breakers`.
  TripOrigin find_opening_origin(const std::vector<TerminalId>& preferred_breakers) const;

 private:
  struct Breaker {
    /// From 0 for the shortest opening time to 1 for the longest.
    double opening_time_quantile = 0;
    Tick changed_at;
    /// Invalidates a trip that was pending when the breaker last moved.
    std::uint32_t change_count = 0;
    bool is_opening = false;
    bool is_locked_out = false;
    std::array<int, 4> condition_counts{};

    bool has_condition(BreakerCondition condition) const { return condition_counts[to_underlying(condition)] > 0; }
  };

  Tick::duration get_opening_step() const { return std::min(timeline_.get_step(), kMaxOpeningStep); }
  void complete_trip(std::size_t operation_index, bool is_single_pole);
  void move_breaker(TerminalId terminal, bool is_closed);
  void schedule_return(TerminalId terminal, Duration delay);
  /// Returns `breaker`, and all breakers of the lines and transformers on its two sides.
  std::vector<TerminalId> find_return_group(TerminalId breaker) const;
  void return_to_service(TerminalId terminal);

  const Plan& plan_;
  Circuit& circuit_;
  Timeline& timeline_;
  NetworkSolver& solver_;
  std::vector<BreakerOperation>& operations_;
  std::vector<GridDisturbance>& disturbances_;
  std::vector<Breaker> breakers_;
  /// The trips that opened a breaker on the last tick on which any did.
  std::vector<BreakerOperation> last_openings_;
};

}  // namespace wabp

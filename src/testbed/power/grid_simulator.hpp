#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "planning/planner/plan.hpp"
#include "platform/adapters/simulated/station_update.hpp"
#include "testbed/power/grid_events.hpp"
#include "testbed/record/grid_record.hpp"

namespace wabp {

using UpdateHandler = std::function<void(const StationUpdate&)>;

/// One tick less than the shortest breaker opening time. A longer lookahead delays the fastest breakers.
inline constexpr Duration kDefaultLookahead = 32ms;
/// After this long without a fault or a change, the horizon runs this far ahead, up to the next scheduled change.
inline constexpr Duration kIdleLookahead = 150ms;

/// The closed-loop power system of a scenario. Does no I/O and is deterministic. All times are true times.
class GridSimulator {
 public:
  /// `plan` must outlive the simulator. Throws InputError if a substation has more than kMaxChannelCount channels.
  GridSimulator(const Plan& plan, const std::vector<GridEvent>& events, std::uint64_t seed,
                Duration lookahead = kDefaultLookahead);
  ~GridSimulator();

  /// Schedules the events. Before this call the grid is in its steady state. An event that falls inside the lookahead
  /// strikes just after it.
  void start_scenario(Timestamp time_zero);
  /// Lengthens the time step while so many faults are active that their solutions would not fit into real time.
  void enable_adaptive_step();
  /// Emits only the updates of the substations of `area`, or none. They equal those of an unrestricted simulator.
  void restrict_updates(std::optional<AreaId> area);
  /// No further fault or disturbance starts. Those in progress continue.
  void cancel_pending_events();

  /// Simulates to at least `now` plus the lookahead. The first call emits the state of every substation.
  void advance_to(Timestamp now, const UpdateHandler& handle_update);
  /// Simulates to `horizon`, unless that has passed. The solutions depend on the horizons at which the other functions
  /// are called, but not on how often this one is.
  void simulate_to(Tick horizon, const UpdateHandler& handle_update);
  /// If the grid has been quiet for kIdleLookahead, returns a tick up to which it stays so unless a breaker is tripped.
  std::optional<Tick> find_idle_end(Timestamp now) const;
  /// Returns a hash of the tick and of every bit of the bus voltages of each solution so far.
  std::uint64_t get_digest() const;
  /// Returns the last tick whose updates have been emitted.
  Tick get_horizon() const;

  bool is_breaker_closed(TerminalId breaker) const;
  void trip_breaker(TerminalId breaker, Timestamp now);
  /// Drives the breaker's recloser to lockout, until the breaker next closes.
  void lock_out_breaker(TerminalId breaker);
  /// Makes the next advance_to() emit an update that carries `offset`, the total error of the substation's clock.
  void set_clock_offset(NodeId substation, Duration offset);

  /// Resolves `terminal:NAME` for an event at scenario time `at`. Depends only on the constructor's arguments. Of a
  /// repeated fault it takes the occurrence that is in progress or next, or else the last.
  std::optional<TerminalId> find_fault_terminal(std::string_view fault_name, Duration at) const;

  /// A fault is appended one lookahead before its inception.
  const GridRecord& get_record() const;
  /// Names each event that could not be placed or has not fired.
  std::vector<std::string> get_invalid_reasons() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wabp

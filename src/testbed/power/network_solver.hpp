#pragma once

#include <array>
#include <vector>

#include "common/core/phasor_math.hpp"
#include "testbed/power/grid_events.hpp"
#include "testbed/power/operating_point.hpp"
#include "testbed/power/sequence_networks.hpp"

namespace wabp {

ThreePhase to_phase_values(const SequenceValues& values);

struct ShortCircuit {
  FaultSite site;
  FaultType type = FaultType::abc;
  /// In each phase for `abc`, between the phases for `bc`, and to ground for `ag` and `bcg`.
  double resistance_pu = 0;

  bool operator==(const ShortCircuit&) const = default;
};

struct ShortCircuitResult {
  /// Into the fault.
  ThreePhase current{};
  /// Whether a source is connected to the site.
  bool is_energized = false;
};

/// Returns the site at `position`, from 0 at the end `end_index` to 1 at the next end. In a three-winding transformer,
/// whose star equivalent has no physical points, it is the nearer of those ends.
FaultSite make_branch_site(const GridModel& grid, BranchIndex branch, std::size_t end_index, double position);
/// The same from `terminal`, which is a branch's own.
FaultSite make_branch_site(const Plan& plan, TerminalId terminal, double position);

/// Returns the sites on both sides of `breaker`, in the direction of SequenceNetworks::get_current.
std::array<FaultSite, 2> find_breaker_sites(const Plan& plan, TerminalId breaker);

ShortCircuit make_short_circuit(const GridModel& grid, const FaultSite& site, FaultType type, double resistance_ohm);

/// Solves a grid's steady state with any number of simultaneous short circuits and open switches.
class NetworkSolver {
 public:
  /// `plan` must outlive the solver. The switches start in their normal states.
  NetworkSolver(const Plan& plan, OperatingPoint operating_point);

  void set_breaker_closed(TerminalId terminal, bool is_closed);
  bool is_breaker_closed(TerminalId terminal) const { return is_closed_[to_underlying(terminal)]; }
  /// Opens phase A of a closed breaker that is not a feeder's, until the next set_breaker_closed(). The breaker still
  /// counts as closed.
  void open_pole(TerminalId breaker);
  bool has_open_pole(TerminalId breaker) const { return std::ranges::count(open_pole_breakers_, breaker) > 0; }
  void set_switch_closed(SwitchIndex index, bool is_closed);
  bool is_switch_closed(SwitchIndex index) const { return is_switch_closed_[index]; }
  /// Advances the source at `bus` by `angle` radians from its operating point.
  void set_source_angle(BusIndex bus, double angle);
  void set_load_scale(BusIndex bus, double scale);

  /// Reuses the last solution if neither the network nor `short_circuits` has changed.
  const std::vector<ShortCircuitResult>& solve_network(const std::vector<ShortCircuit>& short_circuits);
  bool has_network_changed() const { return !solved_short_circuits_; }
  std::uint64_t get_solution_count() const { return solution_count_; }
  std::size_t hash_voltages() const;

  SequenceValues get_voltage(BusIndex bus) const { return networks_.get_voltages()[bus].unpack_values(); }
  /// In the terminal's orientation.
  SequenceValues get_current(TerminalId terminal) const {
    const double sign = current_signs_[to_underlying(terminal)];
    const SequenceValues current = networks_.get_current(terminal).unpack_values();
    return {sign * current[0], sign * current[1], sign * current[2]};
  }
  double get_max_phase_current(TerminalId terminal) const {
    return get_max_magnitude(to_phase_values(get_current(terminal)));
  }

 private:
  struct Feeder {
    std::optional<TerminalId> terminal;
    std::optional<std::size_t> source_index;
    double source_angle = 0;
    double load_scale = 1;
  };

  void update_feeder(BusIndex bus);
  /// Returns the terminals that measure the current of `breaker`.
  StaticVector<TerminalId, 2> list_terminals(TerminalId breaker) const;
  std::vector<ShortCircuitResult> compute_solution(const std::vector<ShortCircuit>& short_circuits);

  const Plan& plan_;
  OperatingPoint operating_point_;
  SequenceNetworks networks_;
  std::vector<Feeder> feeders_;
  /// For each terminal.
  std::vector<bool> is_closed_;
  std::vector<double> current_signs_;
  /// Open in `networks_`. Their two closed poles are solved like short circuits across them.
  std::vector<TerminalId> open_pole_breakers_;
  /// For each switch.
  std::vector<bool> is_switch_closed_;
  std::vector<StaticVector<TerminalId, 2>> switch_terminals_;
  /// The input of `results_`; empty after a change of the network.
  std::optional<std::vector<ShortCircuit>> solved_short_circuits_;
  std::vector<ShortCircuitResult> results_;
  std::uint64_t solution_count_ = 0;
};

}  // namespace wabp

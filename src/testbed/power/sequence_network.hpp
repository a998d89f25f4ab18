#pragma once

#include <optional>
#include <vector>

#include "planning/planner/plan.hpp"
#include "testbed/power/branch_model.hpp"

namespace wabp {

/// The location of a fault: a point of `branch` if that is set, and `bus` otherwise.
struct FaultSite {
  BusIndex bus = 0;
  std::optional<BranchIndex> branch;
  BranchPoint point;

  bool operator==(const FaultSite&) const = default;
};

/// The Norton equivalent of everything behind a feeder terminal.
struct FeederModel {
  Complex admittance;
  Complex injection;
};

/// One of the three sequence networks of a grid. A solution takes two steps: reduce_to_sites() finds the Thevenin
/// equivalent at the fault sites, and apply_fault_currents() finds all voltages and currents.
class SequenceNetwork {
 public:
  /// `plan` must outlive the network. All branches start connected, all switches open, and all feeders empty.
  SequenceNetwork(const Plan& plan, Sequence sequence);

  void set_end_closed(BranchIndex branch, std::size_t end_index, bool is_closed);
  /// The switch must be in the other state.
  void set_switch_closed(SwitchIndex index, bool is_closed);
  void set_feeder(TerminalId terminal, const FeederModel& feeder);

  void reduce_to_sites(const std::vector<FaultSite>& sites);
  Complex compute_open_circuit_voltage(std::size_t site_index) const;
  /// Returns the voltage drop at site `row` for a unit current drawn at site `column`.
  Complex compute_transfer_impedance(std::size_t row, std::size_t column) const;
  /// `currents` holds the current drawn at each site.
  void apply_fault_currents(const std::vector<Complex>& currents);
  /// Adds to get_current() a current that bypasses the terminal's open breaker.
  void add_current(TerminalId terminal, Complex current) { currents_[to_underlying(terminal)] += current; }

  Complex get_voltage(BusIndex bus) const { return voltages_[bus]; }
  std::span<const Complex> get_voltages() const { return voltages_; }
  /// Positive from the bus into the branch or feeder, or from the first bus of a switch to the second.
  Complex get_current(TerminalId terminal) const { return currents_[to_underlying(terminal)]; }

 private:
  struct ReducedSite {
    FaultSite site;
    BusTerms current_shares;
    PathVector row_path;
    PathVector column_path;
  };
  /// The part of a terminal's current that is proportional to one bus voltage.
  struct CurrentTerm {
    TerminalId terminal{};
    BusIndex bus = 0;
    Complex admittance;
  };

  void add_branch(BranchIndex branch);

  const Plan& plan_;
  SparseLdu matrix_;
  std::vector<BranchModel> branches_;
  /// For each branch, the terminal at each end that has one.
  std::vector<std::array<std::optional<TerminalId>, kMaxBranchEndCount>> end_terminals_;
  std::vector<StaticVector<TerminalId, 2>> switch_terminals_;
  std::vector<CurrentTerm> current_terms_;
  /// For each terminal, the index of its first element of `current_terms_`.
  std::vector<std::size_t> first_term_indices_;
  /// For each terminal, its current when all bus voltages are zero and there is no fault.
  std::vector<Complex> source_currents_;
  std::vector<Complex> injections_;
  std::vector<ReducedSite> sites_;
  std::vector<Complex> intermediate_;
  std::vector<Complex> voltages_;
  std::vector<Complex> currents_;
};

}  // namespace wabp

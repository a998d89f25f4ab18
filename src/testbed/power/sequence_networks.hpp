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
  Complex zero_sequence_admittance;
  /// Also that of the negative sequence.
  Complex admittance;
  Complex injection;
};

/// The three sequence networks of a grid. A solution takes two steps: reduce_to_sites() finds the Thevenin equivalent
/// at the fault sites, and apply_fault_currents() finds all voltages and currents.
class SequenceNetworks {
 public:
  /// `plan` must outlive the networks. All branches start connected, all switches open, and all feeders empty.
  explicit SequenceNetworks(const Plan& plan);

  void set_end_closed(BranchIndex branch, std::size_t end_index, bool is_closed);
  /// The switch must be in the other state.
  void set_switch_closed(SwitchIndex index, bool is_closed);
  void set_feeder(TerminalId terminal, const FeederModel& feeder);

  void reduce_to_sites(const std::vector<FaultSite>& sites);
  /// Of the positive sequence; the others have no source.
  Complex get_open_circuit_voltage(std::size_t site_index) const { return sites_[site_index].open_circuit_voltage; }
  /// Returns the voltage drop at site `row` for a unit current drawn at site `column`.
  SequenceVector compute_transfer_impedance(std::size_t row, std::size_t column) const;
  /// `currents` holds the current drawn at each site.
  void apply_fault_currents(const std::vector<SequenceVector>& currents);
  /// Adds to get_current() a current that bypasses the terminal's open breaker.
  void add_current(TerminalId terminal, const SequenceVector& current) {
    currents_[to_underlying(terminal)] += current;
  }

  std::span<const SequenceVector> get_voltages() const { return voltages_; }
  /// Positive from the bus into the branch or feeder, or from the first bus of a switch to the second.
  const SequenceVector& get_current(TerminalId terminal) const { return currents_[to_underlying(terminal)]; }

 private:
  struct ReducedSite {
    FaultSite site;
    StaticVector<SparseTerm, kMaxBranchEndCount> current_shares;
    TreePath path;
    Complex open_circuit_voltage;
  };
  /// The part of a terminal's current that is proportional to one bus voltage.
  struct CurrentTerm {
    TerminalId terminal{};
    BusIndex bus = 0;
    SequenceVector admittance;
  };

  void add_branch(BranchIndex branch);
  void reduce_to_site(const FaultSite& site, ReducedSite& reduced);

  const Plan& plan_;
  SparseLdu matrix_;
  std::vector<BranchModels> branches_;
  /// For each branch, the terminal at each end that has one.
  std::vector<std::array<std::optional<TerminalId>, kMaxBranchEndCount>> end_terminals_;
  std::vector<StaticVector<TerminalId, 2>> switch_terminals_;
  std::vector<CurrentTerm> current_terms_;
  /// For each terminal, the index of its first element of `current_terms_`.
  std::vector<std::size_t> first_term_indices_;
  /// For each terminal, its current when all bus voltages are zero and there is no fault.
  std::vector<SequenceVector> source_currents_;
  std::vector<Complex> injections_;
  std::vector<ReducedSite> sites_;
  std::vector<SequenceVector> intermediate_;
  std::vector<SequenceVector> voltages_;
  std::vector<SequenceVector> currents_;
};

}  // namespace wabp

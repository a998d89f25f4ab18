#include "testbed/power/sequence_network.hpp"

namespace wabp {

SequenceNetwork::SequenceNetwork(const Plan& plan, Sequence sequence)
    : plan_(plan),
      matrix_(make_bus_matrix(plan.grid)),
      end_terminals_(plan.grid.branches.size()),
      switch_terminals_(plan.grid.switches.size()),
      source_currents_(plan.terminals.size()),
      injections_(plan.grid.buses.size()) {
  for (const PlanTerminal& terminal : plan.terminals) {
    first_term_indices_.push_back(current_terms_.size());
    const auto add_terms = [&](const auto& buses) {
      for (const BusIndex bus : buses) {
        current_terms_.push_back({terminal.config.id, bus});
      }
    };
    if (terminal.switch_index) {
      switch_terminals_[*terminal.switch_index].push_back(terminal.config.id);
      add_terms(plan.grid.switches[*terminal.switch_index].buses);
    } else if (terminal.branch) {
      end_terminals_[*terminal.branch][terminal.end_index] = terminal.config.id;
      add_terms(plan.grid.branches[*terminal.branch].buses);
    } else {
      add_terms(std::array{terminal.node});
    }
  }
  for (BusIndex bus = 0; bus < plan.grid.buses.size(); ++bus) {
    matrix_.add_to_entry(bus, bus, kLeakagePu);
  }
  for (BranchIndex branch = 0; branch < plan.grid.branches.size(); ++branch) {
    branches_.emplace_back(plan.grid.branches[branch], sequence);
    add_branch(branch);
  }
}

void SequenceNetwork::add_branch(BranchIndex branch) {
  branches_[branch].add_to_matrix(matrix_, 1);
  const std::size_t end_count = plan_.grid.branches[branch].buses.size();
  for (std::size_t row = 0; row < end_count; ++row) {
    const std::optional<TerminalId> terminal = end_terminals_[branch][row];
    for (std::size_t column = 0; terminal && column < end_count; ++column) {
      current_terms_[first_term_indices_[to_underlying(*terminal)] + column].admittance =
          branches_[branch].compute_admittance(row, column);
    }
  }
}

void SequenceNetwork::set_switch_closed(SwitchIndex index, bool is_closed) {
  add_switch_to_matrix(plan_.grid.switches[index], is_closed ? kSwitchAdmittancePu : -kSwitchAdmittancePu, matrix_);
  for (const TerminalId terminal : switch_terminals_[index]) {
    const std::size_t first_index = first_term_indices_[to_underlying(terminal)];
    current_terms_[first_index].admittance = is_closed ? kSwitchAdmittancePu : 0;
    current_terms_[first_index + 1].admittance = is_closed ? -kSwitchAdmittancePu : 0;
  }
}

void SequenceNetwork::set_end_closed(BranchIndex branch, std::size_t end_index, bool is_closed) {
  branches_[branch].add_to_matrix(matrix_, -1);
  branches_[branch].set_end_closed(end_index, is_closed);
  add_branch(branch);
}

void SequenceNetwork::set_feeder(TerminalId terminal, const FeederModel& feeder) {
  CurrentTerm& term = current_terms_[first_term_indices_[to_underlying(terminal)]];
  if (feeder.admittance != term.admittance) {
    matrix_.add_to_entry(term.bus, term.bus, feeder.admittance - term.admittance);
    term.admittance = feeder.admittance;
  }
  injections_[term.bus] = feeder.injection;
  source_currents_[to_underlying(terminal)] = -feeder.injection;
}

void SequenceNetwork::reduce_to_sites(const std::vector<FaultSite>& sites) {
  matrix_.refactor_columns();
  intermediate_ = matrix_.solve_forward(injections_);
  sites_.clear();
  for (const FaultSite& site : sites) {
    BusTerms weights{{site.bus, 1.0}};
    BusTerms shares = weights;
    if (site.branch) {
      weights = branches_[*site.branch].compute_voltage_weights(site.point);
      shares = branches_[*site.branch].compute_current_shares(site.point);
    }
    sites_.push_back(
        {site, shares, matrix_.solve_row_path(as_span(weights)), matrix_.solve_column_path(as_span(shares))});
  }
}

Complex SequenceNetwork::compute_open_circuit_voltage(std::size_t site_index) const {
  Complex voltage;
  for (const SparseTerm& term : sites_[site_index].row_path) {
    voltage += term.value * intermediate_[term.index];
  }
  return voltage;
}

Complex SequenceNetwork::compute_transfer_impedance(std::size_t row, std::size_t column) const {
  Complex impedance = compute_dot_product(sites_[row].row_path, sites_[column].column_path);
  const FaultSite& first = sites_[row].site;
  const FaultSite& second = sites_[column].site;
  if (first.branch && first.branch == second.branch) {
    impedance += branches_[*first.branch].compute_internal_impedance(first.point, second.point);
  }
  return impedance;
}

void SequenceNetwork::apply_fault_currents(const std::vector<Complex>& currents) {
  currents_ = source_currents_;
  for (std::size_t site_index = 0; site_index < sites_.size(); ++site_index) {
    const ReducedSite& reduced = sites_[site_index];
    for (const SparseTerm& term : reduced.column_path) {
      intermediate_[term.index] -= term.value * currents[site_index];
    }
    if (!reduced.site.branch) {
      continue;
    }
    for (std::size_t end_index = 0; end_index < reduced.current_shares.size(); ++end_index) {
      if (const std::optional<TerminalId> terminal = end_terminals_[*reduced.site.branch][end_index]) {
        currents_[to_underlying(*terminal)] += reduced.current_shares[end_index].value * currents[site_index];
      }
    }
  }
  voltages_ = matrix_.solve_backward(intermediate_);
  for (const CurrentTerm& term : current_terms_) {
    currents_[to_underlying(term.terminal)] += term.admittance * voltages_[term.bus];
  }
}

}  // namespace wabp

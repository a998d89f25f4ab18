#include "testbed/power/sequence_networks.hpp"

namespace wabp {

SequenceNetworks::SequenceNetworks(const Plan& plan)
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
    branches_.push_back(make_branch_models(plan.grid.branches[branch]));
    add_branch(branch);
  }
}

void SequenceNetworks::add_branch(BranchIndex branch) {
  add_branch_to_matrix(plan_.grid.branches[branch], branches_[branch], 1, matrix_);
  const std::size_t end_count = plan_.grid.branches[branch].buses.size();
  for (std::size_t row = 0; row < end_count; ++row) {
    const std::optional<TerminalId> terminal = end_terminals_[branch][row];
    for (std::size_t column = 0; terminal && column < end_count; ++column) {
      current_terms_[first_term_indices_[to_underlying(*terminal)] + column].admittance = make_sequence_vector(
          [&](std::size_t sequence) { return branches_[branch][sequence].compute_admittance(row, column); });
    }
  }
}

void SequenceNetworks::set_switch_closed(SwitchIndex index, bool is_closed) {
  add_switch_to_matrix(plan_.grid.switches[index], is_closed ? kSwitchAdmittancePu : -kSwitchAdmittancePu, matrix_);
  const Complex admittance = is_closed ? kSwitchAdmittancePu : 0;
  for (const TerminalId terminal : switch_terminals_[index]) {
    const std::size_t first_index = first_term_indices_[to_underlying(terminal)];
    current_terms_[first_index].admittance = SequenceVector::fill_values(admittance);
    current_terms_[first_index + 1].admittance = SequenceVector::fill_values(-admittance);
  }
}

void SequenceNetworks::set_end_closed(BranchIndex branch, std::size_t end_index, bool is_closed) {
  add_branch_to_matrix(plan_.grid.branches[branch], branches_[branch], -1, matrix_);
  for (BranchModel& model : branches_[branch]) {
    model.set_end_closed(end_index, is_closed);
  }
  add_branch(branch);
}

void SequenceNetworks::set_feeder(TerminalId terminal, const FeederModel& feeder) {
  CurrentTerm& term = current_terms_[first_term_indices_[to_underlying(terminal)]];
  const SequenceValues admittances{feeder.zero_sequence_admittance, feeder.admittance, feeder.admittance};
  if (admittances != term.admittance.unpack_values()) {
    SequenceVector change = SequenceVector::pack_values(admittances);
    change -= std::exchange(term.admittance, change);
    matrix_.add_to_entry(term.bus, term.bus, change);
  }
  injections_[term.bus] = feeder.injection;
  source_currents_[to_underlying(terminal)] = SequenceVector::pack_values({0, -feeder.injection, 0});
}

void SequenceNetworks::reduce_to_sites(const std::vector<FaultSite>& sites) {
  matrix_.refactor_columns();
  intermediate_ = matrix_.solve_forward(injections_);
  sites_.resize(sites.size());
  for (std::size_t index = 0; index < sites.size(); ++index) {
    reduce_to_site(sites[index], sites_[index]);
  }
}

void SequenceNetworks::reduce_to_site(const FaultSite& site, ReducedSite& reduced) {
  reduced.site = site;
  reduced.current_shares.clear();
  if (site.branch) {
    std::array<EndValues, 3> shares;
    std::ranges::transform(branches_[*site.branch], shares.begin(),
                           [&](const BranchModel& model) { return model.compute_current_shares(site.point); });
    for (const BusIndex bus : plan_.grid.branches[*site.branch].buses) {
      const auto get_share = [&](std::size_t sequence) { return shares[sequence][reduced.current_shares.size()]; };
      reduced.current_shares.push_back({bus, make_sequence_vector(get_share)});
    }
  } else {
    reduced.current_shares.push_back({site.bus, SequenceVector::fill_values(1)});
  }
  matrix_.solve_path(as_span(reduced.current_shares), reduced.path);
  SequenceVector voltage;
  for (std::size_t index = 0; index < reduced.path.ranks.size(); ++index) {
    voltage += reduced.path.row[index] * intermediate_[reduced.path.ranks[index]];
  }
  reduced.open_circuit_voltage = voltage.unpack_values()[to_underlying(Sequence::positive)];
}

SequenceVector SequenceNetworks::compute_transfer_impedance(std::size_t row, std::size_t column) const {
  SequenceVector impedance = compute_dot_product(sites_[row].path, sites_[column].path);
  const FaultSite& first = sites_[row].site;
  const FaultSite& second = sites_[column].site;
  if (first.branch && first.branch == second.branch) {
    impedance += make_sequence_vector([&](std::size_t sequence) {
      return branches_[*first.branch][sequence].compute_internal_impedance(first.point, second.point);
    });
  }
  return impedance;
}

void SequenceNetworks::apply_fault_currents(const std::vector<SequenceVector>& currents) {
  currents_ = source_currents_;
  for (std::size_t site_index = 0; site_index < sites_.size(); ++site_index) {
    const ReducedSite& reduced = sites_[site_index];
    for (std::size_t index = 0; index < reduced.path.ranks.size(); ++index) {
      intermediate_[reduced.path.ranks[index]] -= reduced.path.column[index] * currents[site_index];
    }
    if (!reduced.site.branch) {
      continue;
    }
    for (std::size_t end_index = 0; end_index < reduced.current_shares.size(); ++end_index) {
      if (const std::optional<TerminalId> terminal = end_terminals_[*reduced.site.branch][end_index]) {
        add_current(*terminal, reduced.current_shares[end_index].value * currents[site_index]);
      }
    }
  }
  voltages_ = matrix_.solve_backward(intermediate_);
  for (const CurrentTerm& term : current_terms_) {
    add_current(term.terminal, term.admittance * voltages_[term.bus]);
  }
}

}  // namespace wabp

#include "testbed/power/network_solver.hpp"

#include <Eigen/LU>
#include <mutex>
#include <numbers>

#include "testbed/power/circuit.hpp"
#include "testbed/power/portable_math.hpp"

namespace wabp {
namespace {

/// Keeps two bolted faults at one site solvable.
constexpr double kMinFaultResistancePu = 1e-7;
/// The closed poles of a breaker keep a fault energized if they feed it more than this.
constexpr double kMinArcCurrentPu = 0.05;

/// One unknown of the fault equations: a current that is distributed over the phases in fixed proportions.
struct FaultLoop {
  std::size_t site_index = 0;
  /// The loop's voltage as weights of the sequence voltages. A unit loop current has the sequence components
  /// conj(weight) / 3.
  SequenceValues weights{};
  double resistance_pu = 0;
  /// The current returns at the next site instead of through the ground or another phase.
  bool is_series = false;

  /// Returns the value of the loop's site, less that of its return site.
  auto sum_sites(const auto& get_value) const {
    auto sum = get_value(site_index);
    if (is_series) {
      sum -= get_value(site_index + 1);
    }
    return sum;
  }
  SequenceVector compute_current(Complex loop_current) const {
    return make_sequence_vector(
        [&](std::size_t sequence) { return loop_current * std::conj(weights[sequence]) / 3.0; });
  }
};

std::vector<FaultLoop> make_fault_loops(const std::vector<ShortCircuit>& short_circuits) {
  std::vector<FaultLoop> loops;
  for (std::size_t site_index = 0; site_index < short_circuits.size(); ++site_index) {
    // The symmetrical-component matrix is symmetric, so it also maps phase weights to sequence weights.
    const auto add_loop = [&](const ThreePhase& phase_weights, double resistance_pu) {
      loops.push_back({site_index, to_phase_values(phase_weights), resistance_pu + kMinFaultResistancePu});
    };
    const double resistance = short_circuits[site_index].resistance_pu;
    switch (short_circuits[site_index].type) {
      case FaultType::abc:
        add_loop({0, 1, 0}, resistance);
        add_loop({0, 0, 1}, resistance);
        [[fallthrough]];
      case FaultType::ag:
        add_loop({1, 0, 0}, resistance);
        break;
      case FaultType::bc:
        add_loop({0, 1, -1}, resistance);
        break;
      case FaultType::bcg:
        add_loop({0, 1, -1}, 0);
        add_loop({0, 0.5, 0.5}, resistance);
        break;
    }
  }
  return loops;
}

/// By default Eigen divides a product into blocks by the processor's cache sizes, which changes the order of its sums.
void fix_eigen_block_sizes() {
  static std::once_flag flag;
  std::call_once(flag, [] { Eigen::setCpuCacheSizes(32 << 10, 512 << 10, 8 << 20); });
}

Eigen::VectorXcd solve_loop_currents(const SequenceNetworks& networks, const std::vector<FaultLoop>& loops,
                                     std::size_t site_count) {
  std::vector<SequenceVector> site_impedances(site_count * site_count);
  for (std::size_t row = 0; row < site_count; ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      const SequenceVector impedance = networks.compute_transfer_impedance(row, column);
      site_impedances[column * site_count + row] = impedance.transpose();
      site_impedances[row * site_count + column] = impedance;
    }
  }
  const auto loop_count = std::ssize(loops);
  Eigen::MatrixXcd impedances(loop_count, loop_count);
  Eigen::VectorXcd voltages(loop_count);
  for (Eigen::Index column = 0; column < loop_count; ++column) {
    const FaultLoop& loop = loops[column];
    const SequenceVector unit_current = loop.compute_current(1);
    for (Eigen::Index row = 0; row < loop_count; ++row) {
      const SequenceVector impedance = loops[row].sum_sites([&](std::size_t row_site) {
        return loop.sum_sites([&](std::size_t site) { return site_impedances[row_site * site_count + site]; });
      });
      const SequenceValues terms =
          (SequenceVector::pack_values(loops[row].weights) * impedance * unit_current).unpack_values();
      impedances(row, column) = terms[0] + terms[1] + terms[2];
    }
    impedances(column, column) += loop.resistance_pu;
    voltages(column) = loop.weights[to_underlying(Sequence::positive)] *
                       loop.sum_sites([&](std::size_t site) { return networks.get_open_circuit_voltage(site); });
  }
  return loops.empty() ? voltages : impedances.partialPivLu().solve(voltages).eval();
}

/// Returns whether the terminal's orientation opposes that of SequenceNetworks::get_current. A feeder inside the zone
/// of a branch points into that zone.
bool is_reversed(const PlanTerminal& terminal) {
  return terminal.switch_index ? terminal.end_index == 1 : is_feeder(terminal) && terminal.element.has_value();
}

}  // namespace

ThreePhase to_phase_values(const SequenceValues& values) {
  const Complex sum = values[1] + values[2];
  const Complex difference = (values[1] - values[2]) * (std::numbers::sqrt3 / 2);
  const Complex quadrature{-difference.imag(), difference.real()};
  const Complex common = values[0] - 0.5 * sum;
  return {values[0] + sum, common - quadrature, common + quadrature};
}

FaultSite make_branch_site(const GridModel& grid, BranchIndex branch, std::size_t end_index, double position) {
  const std::vector<BusIndex>& buses = grid.branches[branch].buses;
  const std::size_t arm_index = position <= 0.5 ? end_index : (end_index + 1) % buses.size();
  return {
      buses.at(arm_index), branch, {arm_index, grid.branches[branch].third_winding ? 1 : std::abs(1 - 2 * position)}};
}

FaultSite make_branch_site(const Plan& plan, TerminalId terminal, double position) {
  const PlanTerminal& end = get_terminal(plan, terminal);
  return make_branch_site(plan.grid, end.branch.value(), end.end_index, position);
}

std::array<FaultSite, 2> find_breaker_sites(const Plan& plan, TerminalId breaker) {
  const PlanTerminal& end = get_terminal(plan, breaker);
  if (end.switch_index) {
    const auto& buses = plan.grid.switches[*end.switch_index].buses;
    return {FaultSite{buses[0]}, FaultSite{buses[1]}};
  }
  const BusIndex bus = plan.grid.branches[end.branch.value()].buses[end.end_index];
  return {FaultSite{bus}, FaultSite{bus, end.branch, {end.end_index, 1}}};
}

ShortCircuit make_short_circuit(const GridModel& grid, const FaultSite& site, FaultType type, double resistance_ohm) {
  const double base_kv = grid.buses[site.bus].base_kv;
  return {site, type, resistance_ohm * kBaseMva / (base_kv * base_kv)};
}

NetworkSolver::NetworkSolver(const Plan& plan, OperatingPoint operating_point)
    : plan_(plan),
      operating_point_(std::move(operating_point)),
      networks_(plan),
      feeders_(plan.grid.buses.size()),
      is_closed_(plan.terminals.size(), true),
      is_switch_closed_(plan.grid.switches.size()),
      switch_terminals_(plan.grid.switches.size()) {
  fix_eigen_block_sizes();
  for (std::size_t source_index = 0; source_index < plan.grid.sources.size(); ++source_index) {
    feeders_[plan.grid.sources[source_index].bus].source_index = source_index;
  }
  for (const PlanTerminal& terminal : plan.terminals) {
    current_signs_.push_back(is_reversed(terminal) ? -1 : 1);
    if (terminal.switch_index) {
      switch_terminals_[*terminal.switch_index].push_back(terminal.config.id);
    } else if (!terminal.branch) {
      feeders_[terminal.node].terminal = terminal.config.id;
      update_feeder(terminal.node);
    }
  }
  for (SwitchIndex index = 0; index < plan.grid.switches.size(); ++index) {
    set_switch_closed(index, !plan.grid.switches[index].is_normally_open);
  }
}

void NetworkSolver::set_switch_closed(SwitchIndex index, bool is_closed) {
  for (const TerminalId terminal : switch_terminals_[index]) {
    is_closed_[to_underlying(terminal)] = is_closed;
  }
  if (is_switch_closed_[index] == is_closed) {
    return;
  }
  is_switch_closed_[index] = is_closed;
  solved_short_circuits_.reset();
  networks_.set_switch_closed(index, is_closed);
}

void NetworkSolver::set_breaker_closed(TerminalId terminal, bool is_closed) {
  const PlanTerminal& end = get_terminal(plan_, terminal);
  if (std::erase(open_pole_breakers_, terminal) > 0) {
    solved_short_circuits_.reset();
  }
  if (end.switch_index) {
    set_switch_closed(*end.switch_index, is_closed);
    return;
  }
  is_closed_[to_underlying(terminal)] = is_closed;
  solved_short_circuits_.reset();
  if (!end.branch) {
    update_feeder(end.node);
    return;
  }
  networks_.set_end_closed(*end.branch, end.end_index, is_closed);
}

StaticVector<TerminalId, 2> NetworkSolver::list_terminals(TerminalId breaker) const {
  const std::optional<SwitchIndex> index = get_terminal(plan_, breaker).switch_index;
  return index ? switch_terminals_[*index] : StaticVector<TerminalId, 2>{breaker};
}

void NetworkSolver::open_pole(TerminalId breaker) {
  set_breaker_closed(breaker, false);
  open_pole_breakers_.push_back(breaker);
  for (const TerminalId terminal : list_terminals(breaker)) {
    is_closed_[to_underlying(terminal)] = true;
  }
}

void NetworkSolver::set_source_angle(BusIndex bus, double angle) {
  feeders_[bus].source_angle = angle;
  update_feeder(bus);
}

void NetworkSolver::set_load_scale(BusIndex bus, double scale) {
  feeders_[bus].load_scale = scale;
  update_feeder(bus);
}

void NetworkSolver::update_feeder(BusIndex bus) {
  const Feeder& feeder = feeders_[bus];
  if (!feeder.terminal) {
    return;
  }
  solved_short_circuits_.reset();
  FeederModel model;
  if (is_breaker_closed(*feeder.terminal)) {
    model.admittance =
        feeder.load_scale * operating_point_.load_admittances[bus] + operating_point_.shunt_admittances[bus];
    if (feeder.source_index) {
      const Source& source = plan_.grid.sources[*feeder.source_index];
      const Complex emf =
          operating_point_.source_emfs[*feeder.source_index] * make_portable_polar(1.0, feeder.source_angle);
      model.admittance += 1.0 / source.subtransient_impedance_pu;
      model.injection = emf / source.subtransient_impedance_pu;
      model.zero_sequence_admittance = 1.0 / source.zero_sequence_impedance_pu;
    }
  }
  networks_.set_feeder(*feeder.terminal, model);
}

const std::vector<ShortCircuitResult>& NetworkSolver::solve_network(const std::vector<ShortCircuit>& short_circuits) {
  if (solved_short_circuits_ != short_circuits) {
    results_ = compute_solution(short_circuits);
    solved_short_circuits_ = short_circuits;
    ++solution_count_;
  }
  return results_;
}

std::size_t NetworkSolver::hash_voltages() const {
  const std::span<const std::byte> bytes = std::as_bytes(networks_.get_voltages());
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::vector<ShortCircuitResult> NetworkSolver::compute_solution(const std::vector<ShortCircuit>& short_circuits) {
  std::vector<FaultSite> sites(short_circuits.size());
  std::ranges::transform(short_circuits, sites.begin(), &ShortCircuit::site);
  std::vector<FaultLoop> loops = make_fault_loops(short_circuits);
  for (const TerminalId breaker : open_pole_breakers_) {
    for (const ThreePhase& pole : {ThreePhase{0, 1, 0}, ThreePhase{0, 0, 1}}) {
      loops.push_back({sites.size(), to_phase_values(pole), kMinFaultResistancePu, /*is_series=*/true});
    }
    std::ranges::copy(find_breaker_sites(plan_, breaker), std::back_inserter(sites));
  }
  networks_.reduce_to_sites(sites);
  const Eigen::VectorXcd loop_currents = solve_loop_currents(networks_, loops, sites.size());
  std::vector<SequenceVector> currents(sites.size());
  for (Eigen::Index index = 0; index < loop_currents.size(); ++index) {
    const FaultLoop& loop = loops[index];
    const SequenceVector current = loop.compute_current(loop_currents(index));
    currents[loop.site_index] += current;
    if (loop.is_series) {
      currents[loop.site_index + 1] -= current;
    }
  }
  networks_.apply_fault_currents(currents);
  std::vector<ShortCircuitResult> results(short_circuits.size());
  for (std::size_t index = 0; index < open_pole_breakers_.size(); ++index) {
    for (const TerminalId terminal : list_terminals(open_pole_breakers_[index])) {
      networks_.add_current(terminal, currents[results.size() + 2 * index]);
    }
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    ShortCircuitResult& result = results[index];
    result.current = to_phase_values(currents[index].unpack_values());
    result.is_energized = std::abs(networks_.get_open_circuit_voltage(index)) > 1e-3;
    // The secondary arc of the open phase goes out.
    result.is_energized |= !open_pole_breakers_.empty() && short_circuits[index].type != FaultType::ag &&
                           get_max_magnitude(result.current) > kMinArcCurrentPu;
  }
  return results;
}

}  // namespace wabp

#include "testbed/power/dc_power_flow.hpp"

#include <boost/math/constants/constants.hpp>
#include <optional>

#include "testbed/power/branch_model.hpp"

namespace wabp {
namespace {

using boost::math::double_constants::degree;

constexpr double kMaxBranchAngle = 35 * degree;

struct IslandMember {
  BusIndex reference_bus = 0;
  /// Lag behind the reference bus due to vector groups, in multiples of 30 degrees.
  int clock_number = 0;
};

std::vector<IslandMember> find_islands(const GridModel& grid) {
  std::vector<std::vector<std::pair<BusIndex, int>>> neighbors(grid.buses.size());
  const auto add_neighbors = [&](BusIndex leading, BusIndex lagging, int clock_number) {
    neighbors[leading].emplace_back(lagging, clock_number);
    neighbors[lagging].emplace_back(leading, -clock_number);
  };
  for (const Branch& branch : grid.branches) {
    for (std::size_t index = 1; index < branch.buses.size(); ++index) {
      add_neighbors(branch.buses[0], branch.buses[index],
                    index == 2 && branch.third_winding ? branch.third_winding->clock_number : branch.clock_number);
    }
  }
  for (const Switch& device : grid.switches) {
    if (!device.is_normally_open) {
      add_neighbors(device.buses[0], device.buses[1], 0);
    }
  }
  std::vector<IslandMember> members(grid.buses.size());
  std::vector<bool> is_visited(grid.buses.size());
  for (BusIndex reference_bus = 0; reference_bus < grid.buses.size(); ++reference_bus) {
    std::vector<std::pair<BusIndex, int>> stack{{reference_bus, 0}};
    while (!stack.empty()) {
      const auto [bus, clock_number] = stack.back();
      stack.pop_back();
      if (is_visited[bus]) {
        continue;
      }
      is_visited[bus] = true;
      members[bus] = {reference_bus, clock_number};
      for (const auto& [neighbor, lag] : neighbors[bus]) {
        stack.emplace_back(neighbor, clock_number + lag);
      }
    }
  }
  return members;
}

std::vector<Complex> compute_balanced_injections(const GridModel& grid, const std::vector<IslandMember>& members) {
  // The floor lets the sources of an island with no dispatch share its load equally.
  const auto get_weight = [](const Source& source) { return std::max(source.active_power_pu, 1e-9); };
  std::vector<Complex> injections(grid.buses.size());
  std::vector<Complex> island_loads(grid.buses.size());
  std::vector<double> island_weights(grid.buses.size());
  for (const Source& source : grid.sources) {
    island_weights[members[source.bus].reference_bus] += get_weight(source);
    injections[source.bus] = std::min(source.active_power_pu, 0.0);
  }
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    injections[bus] -= grid.buses[bus].load_pu.real() + grid.buses[bus].shunt_pu.real();
    island_loads[members[bus].reference_bus] -= injections[bus];
  }
  for (const Source& source : grid.sources) {
    const BusIndex island = members[source.bus].reference_bus;
    injections[source.bus] += island_loads[island] * get_weight(source) / island_weights[island];
  }
  return injections;
}

/// Only the sign counts. A negative arm of a three-winding transformer can make one side of its delta equivalent
/// negative.
double compute_transfer_reactance(const Branch& branch, std::size_t first, std::size_t second) {
  const auto get_reactance = [&](std::size_t index) { return branch.sections[index].impedance_pu.imag(); };
  if (!branch.third_winding) {
    return get_reactance(0);
  }
  return get_reactance(first) + get_reactance(second) +
         get_reactance(first) * get_reactance(second) / get_reactance(3 - first - second);
}

/// Adds `branch` to the susceptance matrix, and its phase shift to `shift_injections`.
void add_branch(const Branch& branch, SparseLdu& matrix, std::vector<Complex>& shift_injections) {
  const BranchModel model(branch, Sequence::positive);
  for (std::size_t row = 0; row < branch.buses.size(); ++row) {
    for (std::size_t column = 0; column < branch.buses.size(); ++column) {
      if (row == column) {
        continue;
      }
      const double susceptance = std::copysign(std::abs(model.compute_admittance(row, column)),
                                               compute_transfer_reactance(branch, row, column));
      matrix.add_to_entry(branch.buses[row], branch.buses[row], susceptance);
      matrix.add_to_entry(branch.buses[row], branch.buses[column], -susceptance);
      shift_injections[branch.buses[row]] += (row == 0 ? 1 : -1) * susceptance * branch.phase_shift_degrees * degree;
    }
  }
}

}  // namespace

DcPowerFlow solve_dc_power_flow(const GridModel& grid) {
  const std::vector<IslandMember> members = find_islands(grid);
  SparseLdu matrix = make_bus_matrix(grid);
  std::vector<Complex> shift_injections(grid.buses.size());
  for (const Branch& branch : grid.branches) {
    add_branch(branch, matrix, shift_injections);
  }
  for (const Switch& device : grid.switches) {
    add_switch_to_matrix(device, device.is_normally_open ? 0 : std::abs(kSwitchAdmittancePu), matrix);
  }
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    if (members[bus].reference_bus == bus) {
      matrix.add_to_entry(bus, bus, 1);
    }
  }
  matrix.refactor_columns();
  const auto load_angles = matrix.solve_positive_sequence(compute_balanced_injections(grid, members));
  const auto shift_angles = matrix.solve_positive_sequence(shift_injections);

  double max_angle = kMaxBranchAngle;
  for (const Branch& branch : grid.branches) {
    max_angle = std::max(max_angle, std::abs(load_angles[branch.buses[0]] - load_angles[branch.buses[1]]));
  }
  DcPowerFlow flow{.load_scale = kMaxBranchAngle / max_angle};
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    flow.angles.push_back((flow.load_scale * load_angles[bus] + shift_angles[bus]).real() -
                          30 * degree * members[bus].clock_number);
  }
  return flow;
}

}  // namespace wabp

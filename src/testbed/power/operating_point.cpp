#include "testbed/power/operating_point.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <set>

#include "testbed/power/branch_model.hpp"
#include "testbed/power/dc_power_flow.hpp"
#include "testbed/power/portable_math.hpp"

namespace wabp {
namespace {

/// Connects a bus to an ideal voltage source.
constexpr double kIdealSourceAdmittancePu = 1e8;
constexpr double kMinLoadVoltagePu = 0.94;
constexpr double kMaxLoadVoltagePu = 1.08;

using FixedVoltages = std::map<BusIndex, Complex>;

std::vector<Complex> solve_voltages(const GridModel& grid, const OperatingPoint& point, const FixedVoltages& fixed) {
  SparseLdu matrix = make_bus_matrix(grid);
  for (const Branch& branch : grid.branches) {
    add_branch_to_matrix(branch, make_branch_models(branch), 1, matrix);
  }
  for (const Switch& device : grid.switches) {
    add_switch_to_matrix(device, device.is_normally_open ? 0 : kSwitchAdmittancePu, matrix);
  }
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    matrix.add_to_entry(bus, bus, kLeakagePu + point.load_admittances[bus] + point.shunt_admittances[bus]);
  }
  std::vector<Complex> injections(grid.buses.size());
  for (const auto& [bus, voltage] : fixed) {
    matrix.add_to_entry(bus, bus, kIdealSourceAdmittancePu);
    injections[bus] = kIdealSourceAdmittancePu * voltage;
  }
  matrix.refactor_columns();
  return matrix.solve_positive_sequence(injections);
}

/// Returns for each bus one representative of the buses that closed switches join to it.
std::vector<BusIndex> find_joined_buses(const GridModel& grid) {
  boost::disjoint_sets_with_storage<> sets(grid.buses.size());
  for (const Switch& device : grid.switches) {
    if (!device.is_normally_open) {
      sets.union_set(device.buses[0], device.buses[1]);
    }
  }
  std::vector<BusIndex> representatives;
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    representatives.push_back(sets.find_set(bus));
  }
  return representatives;
}

/// Of joined buses, only one gets support, and none beside a source.
void add_voltage_support(const GridModel& grid, const std::vector<BusIndex>& representatives,
                         const std::vector<Complex>& voltages, FixedVoltages& fixed) {
  std::set<BusIndex> regulated;
  for (const auto& [bus, voltage] : fixed) {
    regulated.insert(representatives[bus]);
  }
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    const double magnitude = std::abs(voltages[bus]);
    const double target = std::clamp(magnitude, kMinLoadVoltagePu, kMaxLoadVoltagePu);
    if (target != magnitude && grid.buses[bus].load_pu != Complex{} && regulated.insert(representatives[bus]).second) {
      fixed.emplace(bus, magnitude > 0 ? voltages[bus] * (target / magnitude) : target);
    }
  }
}

}  // namespace

OperatingPoint compute_operating_point(const GridModel& grid) {
  const DcPowerFlow flow = solve_dc_power_flow(grid);
  OperatingPoint point;
  for (const Bus& bus : grid.buses) {
    point.load_admittances.push_back(flow.load_scale * std::conj(bus.load_pu));
    point.shunt_admittances.push_back(bus.shunt_pu);
  }
  FixedVoltages fixed;
  const std::vector<BusIndex> representatives = find_joined_buses(grid);
  std::map<BusIndex, double> setpoints_pu;
  for (const Source& source : grid.sources) {
    // Different setpoints at joined buses would drive a huge current through the switches.
    const double setpoint_pu =
        setpoints_pu.emplace(representatives[source.bus], source.voltage_setpoint_pu).first->second;
    fixed[source.bus] = make_portable_polar(setpoint_pu, flow.angles[source.bus]);
  }
  add_voltage_support(grid, representatives, solve_voltages(grid, point, fixed), fixed);

  const std::vector<Complex> voltages = solve_voltages(grid, point, fixed);
  const auto get_injection = [&](BusIndex bus) { return kIdealSourceAdmittancePu * (fixed.at(bus) - voltages[bus]); };
  for (const Source& source : grid.sources) {
    point.source_emfs.push_back(voltages[source.bus] + source.subtransient_impedance_pu * get_injection(source.bus));
    fixed.erase(source.bus);
  }
  for (const auto& [bus, voltage] : fixed) {
    point.shunt_admittances[bus] -= get_injection(bus) / voltage;
  }
  return point;
}

}  // namespace wabp

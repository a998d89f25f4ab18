#include "protection/replay/reclose_network.hpp"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>

namespace wabp {
namespace {

constexpr int kStepsPerSample = 5;
constexpr double kStepMs = 0.05;
constexpr double kStepAngle = kStepMs * std::numbers::pi / 10;
/// The sources rise for this many steps before time 0, which leaves no DC offset.
constexpr int kStartupStepCount = 2000;
/// Gives an isolated line a defined voltage.
constexpr double kLeakageConductance = 1e-3;
/// A contact interrupts a smaller current at once.
constexpr double kChoppingCurrent = 0.01;
/// The three buses, one point on each line, and the ground.
constexpr std::size_t kNodeCount = 7;
constexpr std::size_t kGroundNode = kNodeCount - 1;

using NodeVector = std::array<double, kNodeCount>;
using NodeMatrix = std::array<NodeVector, kNodeCount>;

/// Gauss-Jordan elimination in place. `matrix` must be diagonally dominant.
NodeMatrix invert_matrix(NodeMatrix matrix) {
  for (std::size_t pivot = 0; pivot < kNodeCount; ++pivot) {
    const double scale = 1 / std::exchange(matrix[pivot][pivot], 1);
    std::ranges::for_each(matrix[pivot], [scale](double& value) { value *= scale; });
    for (std::size_t row = 0; row < kNodeCount; ++row) {
      const double factor = row == pivot ? 0 : std::exchange(matrix[row][pivot], 0);
      for (std::size_t column = 0; column < kNodeCount; ++column) {
        matrix[row][column] -= factor * matrix[pivot][column];
      }
    }
  }
  return matrix;
}

/// Nodal analysis of one phase, with backward Euler steps.
class PhaseCircuit {
 public:
  PhaseCircuit(const RecloseNetwork& network, const RadialGridCase& grid, std::size_t phase) : phase_(phase) {
    for (std::size_t bus = 0; bus < network.feeders.size(); ++bus) {
      const auto& [voltage, impedance, conductance] = network.feeders[bus];
      const std::string instrument = "feeder@" + get_bus_name(bus);
      branches_.push_back({instrument, bus, kGroundNode, 1 / conductance});
      if (voltage != 0.0) {
        branches_.push_back({instrument, bus, kGroundNode, impedance, voltage});
      }
    }
    add_line(network, grid, "AB", 3);
    add_line(network, grid, "BC", 4);
    if (grid.has_parallel_line) {
      add_line(network, grid, "BC2", 5);
    }
    if (network.faulted_bus_index) {
      const std::size_t bus = *network.faulted_bus_index;
      branches_.push_back({grid.is_feeder_fault ? "feeder@" + get_bus_name(bus) : "fault", bus, kGroundNode,
                           network.fault_resistance, 0, network.fault_closures[phase_]});
    }
    for (Branch& branch : branches_) {
      if (network.breaker_closures.contains(branch.instrument)) {
        branch.closures = network.breaker_closures.at(branch.instrument)[phase_];
      }
      branch.rise_time_ms = branch.instrument == "fault" ? network.fault_rise_time_ms : 0;
    }
    const auto& [bus, resistance, closures] = network.switched_resistance;
    branches_.push_back({"feeder@" + get_bus_name(bus), bus, kGroundNode, resistance, 0, closures[phase_]});
  }

  void advance_step(int step) {
    if (update_contacts(step * kStepMs)) {
      update_impedances();
    }
    const double amplitude = std::numbers::sqrt2 * std::min(1.0, 1 + static_cast<double>(step) / kStartupStepCount);
    const Phasor rotation =
        std::polar(amplitude, step * kStepAngle - 2 * std::numbers::pi * static_cast<double>(phase_) / 3);
    NodeVector injections{};
    std::ranges::transform(capacitor_conductances_, voltages_, injections.begin(), std::multiplies{});
    for (Branch& branch : branches_) {
      branch.previous_current = branch.current;
      branch.current = branch.conductance * (branch.impedance.imag() / kStepAngle * branch.current -
                                             (branch.source_voltage * rotation).real());
      injections[branch.from_node] -= branch.current;
      injections[branch.to_node] += branch.current;
    }
    std::ranges::transform(impedances_, voltages_.begin(), [&](const NodeVector& row) {
      return std::inner_product(row.begin(), row.end(), injections.begin(), 0.0);
    });
    for (Branch& branch : branches_) {
      branch.current += branch.conductance * (voltages_[branch.from_node] - voltages_[branch.to_node]);
    }
  }

  void store_samples(std::size_t sample_index, InstrumentWaveforms& waveforms) const {
    const auto add_value = [&](const std::string& instrument, double value) {
      std::vector<PhaseSamples>& samples = waveforms[instrument];
      samples.resize(std::max(samples.size(), sample_index + 1));
      samples[sample_index][phase_] += value;
    };
    for (std::size_t bus = 0; bus < 3; ++bus) {
      add_value(get_bus_name(bus), voltages_[bus]);
    }
    for (const Branch& branch : branches_) {
      add_value(branch.instrument, branch.current);
    }
  }

 private:
  struct Branch {
    std::string instrument;
    std::size_t from_node = 0;
    std::size_t to_node = 0;
    Phasor impedance;
    Phasor source_voltage{};
    std::vector<ContactClosure> closures{ContactClosure{}};
    std::size_t closure_index = 0;
    double rise_time_ms = 0;
    /// 0 while the contact is open.
    double conductance = 0;
    double current = 0;
    double previous_current = 0;
  };

  static std::string get_bus_name(std::size_t bus) { return {static_cast<char>('A' + bus)}; }

  void add_line(const RecloseNetwork& network, const RadialGridCase& grid, const std::string& line, std::size_t node) {
    const double position = line == network.faulted_line ? network.fault_position : 0.5;
    for (std::size_t end = 0; end < 2; ++end) {
      const Branch branch{line + "@" + line[end], static_cast<std::size_t>(line[end] - 'A'), node,
                          grid.line_impedance_pu * (end == 0 ? position : 1 - position)};
      branches_.push_back(branch);
    }
    capacitor_conductances_[node] = grid.line_susceptance_pu / kStepAngle;
    if (line == network.faulted_line) {
      branches_.push_back({"fault", node, kGroundNode, network.fault_resistance, 0, network.fault_closures[phase_]});
    }
  }

  /// Returns whether a contact has closed or interrupted.
  bool update_contacts(double time_ms) {
    bool has_changed = false;
    for (Branch& branch : branches_) {
      if (branch.closure_index == branch.closures.size()) {
        continue;
      }
      const auto [close_ms, part_ms] = branch.closures[branch.closure_index];
      const double share = std::min((time_ms - close_ms + kStepMs) / std::max(branch.rise_time_ms, kStepMs / 2), 1.0);
      if (time_ms >= close_ms && (branch.conductance == 0 || share < 1)) {
        branch.conductance = share / (branch.impedance.real() + branch.impedance.imag() / kStepAngle);
        has_changed = true;
      } else if (time_ms > part_ms && branch.current * branch.previous_current <= kChoppingCurrent * kChoppingCurrent) {
        branch.conductance = 0;
        ++branch.closure_index;
        has_changed = true;
      }
    }
    return has_changed;
  }

  void update_impedances() {
    NodeMatrix conductances{};
    for (std::size_t node = 0; node < kNodeCount; ++node) {
      conductances[node][node] = node == kGroundNode ? 1e15 : kLeakageConductance + capacitor_conductances_[node];
    }
    for (const Branch& branch : branches_) {
      for (const auto& [first, second] :
           {std::pair(branch.from_node, branch.to_node), std::pair(branch.to_node, branch.from_node)}) {
        conductances[first][first] += branch.conductance;
        conductances[first][second] -= branch.conductance;
      }
    }
    impedances_ = invert_matrix(conductances);
  }

  std::size_t phase_;
  std::vector<Branch> branches_;
  NodeVector capacitor_conductances_{};
  NodeVector voltages_{};
  NodeMatrix impedances_{};
};

}  // namespace

InstrumentWaveforms simulate_network(const RecloseNetwork& network, const RadialGridCase& grid) {
  InstrumentWaveforms waveforms;
  for (std::size_t phase = 0; phase < 3; ++phase) {
    PhaseCircuit circuit(network, grid, phase);
    for (int step = -kStartupStepCount; step * kStepMs <= grid.duration_ms; ++step) {
      circuit.advance_step(step);
      if (step >= 0 && step % kStepsPerSample == 0) {
        circuit.store_samples(step / kStepsPerSample, waveforms);
      }
    }
  }
  return waveforms;
}

void set_position_inputs(const RecloseNetwork& network, double delay_ms, RadialGridCase& grid) {
  grid.is_breaker_closed = [delay_ms, breakers = network.breaker_closures](const std::string& instrument,
                                                                           double time_ms) {
    const auto is_closed = [&](const std::vector<ContactClosure>& closures) {
      return std::ranges::any_of(closures, [&](const ContactClosure& closure) {
        return closure.close_ms <= time_ms - delay_ms && time_ms - delay_ms < closure.part_ms;
      });
    };
    return !breakers.contains(instrument) || std::ranges::any_of(breakers.at(instrument), is_closed);
  };
}

}  // namespace wabp

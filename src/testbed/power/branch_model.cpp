#include "testbed/power/branch_model.hpp"

#include <boost/math/constants/constants.hpp>

#include "testbed/power/portable_math.hpp"

namespace wabp {
namespace {

/// Clock numbers 2, 6 and 10 reverse the polarity of the windings; 4 and 8 only relabel the phases.
bool reverses_polarity(int clock_number) { return clock_number % 4 == 2; }

Complex compute_turns(const Branch& branch, std::size_t end_index, Sequence sequence) {
  const EndWinding end = get_end_winding(branch, end_index);
  if (sequence == Sequence::zero) {
    // The sections are in phase with the second winding. If that is a delta, only the first is a reference.
    const bool is_reversed =
        end_index == 2 && end.clock_number % 2 != 0
            ? reverses_polarity(branch.clock_number) != reverses_polarity(branch.third_winding->clock_number)
            : reverses_polarity(end.clock_number);
    return (is_reversed ? -1 : 1) / end.ratio;
  }
  const double shift = end.shift_degrees * boost::math::double_constants::degree;
  return make_portable_polar(1 / end.ratio, sequence == Sequence::positive ? -shift : shift);
}

}  // namespace

BranchModel::BranchModel(const Branch& branch, Sequence sequence) {
  const bool is_zero_sequence = sequence == Sequence::zero;
  const bool is_tapped = branch.buses.size() > 2;
  for (std::size_t end_index = 0; end_index < branch.buses.size(); ++end_index) {
    const BranchSection& section = branch.sections[is_tapped ? end_index : 0];
    const Complex impedance = is_zero_sequence ? section.zero_sequence_impedance_pu : section.impedance_pu;
    const Complex shunt{0, (is_zero_sequence ? section.zero_sequence_susceptance_pu : section.susceptance_pu) / 2};
    arms_.push_back({is_tapped ? impedance : impedance / 2.0, shunt, compute_turns(branch, end_index, sequence),
                     is_zero_sequence ? get_end_winding(branch, end_index).winding : Winding::grounded_wye});
    if (is_tapped) {
      junction_shunt_ += shunt;
    }
  }
  for (std::size_t end_index = 0; end_index < arms_.size(); ++end_index) {
    set_end_closed(end_index, true);
  }
}

void BranchModel::set_end_closed(std::size_t end_index, bool is_closed) {
  Arm& arm = arms_[end_index];
  arm.coupling = is_closed && arm.winding == Winding::grounded_wye ? arm.turns : 0.0;
  if (arm.winding == Winding::wye) {
    arm.admittance = 0;
  } else if (is_closed || arm.winding == Winding::delta) {
    arm.admittance = 1.0 / arm.impedance;
  } else {
    arm.admittance = arm.shunt / (1.0 + arm.shunt * arm.impedance);
  }
  Complex junction_admittance = junction_shunt_;
  for (const Arm& other : arms_) {
    junction_admittance += other.admittance;
  }
  junction_impedance_ = 1.0 / junction_admittance;
}

Complex BranchModel::compute_admittance(std::size_t row, std::size_t column) const {
  Complex admittance = -arms_[row].admittance * arms_[column].admittance * junction_impedance_;
  if (row == column) {
    admittance += arms_[row].admittance + arms_[row].shunt;
  }
  return std::conj(arms_[row].coupling) * admittance * arms_[column].coupling;
}

Complex BranchModel::compute_end_share(const BranchPoint& point) const {
  const Arm& arm = arms_[point.end_index];
  return point.distance * arm.impedance * arm.admittance;
}

EndValues BranchModel::compute_current_shares(const BranchPoint& point) const {
  const Complex end_share = compute_end_share(point);
  EndValues shares;
  for (const Arm& arm : arms_) {
    const Complex direct_share = shares.size() == point.end_index ? end_share : 0.0;
    shares.push_back(((1.0 - end_share) * arm.admittance * junction_impedance_ + direct_share) *
                     std::conj(arm.coupling));
  }
  return shares;
}

Complex BranchModel::compute_internal_impedance(const BranchPoint& first, const BranchPoint& second) const {
  Complex impedance = (1.0 - compute_end_share(first)) * (1.0 - compute_end_share(second)) * junction_impedance_;
  if (first.end_index == second.end_index) {
    const auto [inner, outer] = std::minmax(first.distance, second.distance);
    impedance += inner * arms_[first.end_index].impedance * (1.0 - compute_end_share({first.end_index, outer}));
  }
  return impedance;
}

BranchModels make_branch_models(const Branch& branch) {
  return {{{branch, Sequence::zero}, {branch, Sequence::positive}, {branch, Sequence::negative}}};
}

void add_branch_to_matrix(const Branch& branch, const BranchModels& models, double scale, SparseLdu& matrix) {
  for (std::size_t row = 0; row < branch.buses.size(); ++row) {
    for (std::size_t column = 0; column < branch.buses.size(); ++column) {
      matrix.add_to_entry(branch.buses[row], branch.buses[column], make_sequence_vector([&](std::size_t sequence) {
                            return scale * models[sequence].compute_admittance(row, column);
                          }));
    }
  }
}

void add_switch_to_matrix(const Switch& device, Complex admittance, SparseLdu& matrix) {
  // A breaker stands for itself and for the two disconnectors beside it, which the tables need not list.
  constexpr double kDisconnectorAdmittanceRatio = 3;
  admittance *= device.kind == SwitchKind::disconnector ? kDisconnectorAdmittanceRatio : 1;
  for (const BusIndex row : device.buses) {
    for (const BusIndex column : device.buses) {
      matrix.add_to_entry(row, column, row == column ? admittance : -admittance);
    }
  }
}

SparseLdu make_bus_matrix(const GridModel& grid) {
  std::vector<SparseLdu::Edge> edges;
  for (const Branch& branch : grid.branches) {
    for (std::size_t first = 1; first < branch.buses.size(); ++first) {
      for (std::size_t second = 0; second < first; ++second) {
        edges.emplace_back(branch.buses[first], branch.buses[second]);
      }
    }
  }
  for (const Switch& device : grid.switches) {
    edges.emplace_back(device.buses[0], device.buses[1]);
  }
  return {grid.buses.size(), edges};
}

}  // namespace wabp

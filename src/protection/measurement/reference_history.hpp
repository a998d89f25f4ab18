#pragma once

#include <array>
#include <vector>

#include "common/core/phasor_math.hpp"
#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// An earlier sample, with the rotation that an off-nominal frequency has caused since.
class Reference {
 public:
  Reference(const BusSample& sample, Phasor rotation) : sample_(sample), rotation_(rotation) {}

  ThreePhase get_voltage() const { return scale_phasors(sample_.voltage, rotation_); }
  ThreePhase get_current(std::size_t index) const { return scale_phasors(sample_.currents[index], rotation_); }

 private:
  const BusSample& sample_;
  Phasor rotation_;
};

/// The first sample of each of the latest checkpoint intervals of one bus section.
class ReferenceHistory {
 public:
  ReferenceHistory(std::size_t sample_count, std::size_t terminal_count);

  /// Keeps `sample` if it is the first of its checkpoint interval.
  void add_sample(const BusSample& sample);

  /// Takes every sample, for a terminal whose zone has a trip delay. Once a pole has interrupted, its current is 0 in
  /// the references from its first change on. Otherwise a fault that returns would be compared with its own current.
  void discard_cleared_currents(const BusSample& sample, std::size_t position);

  /// Gives `terminals`, which have been unmeasured, the currents of `sample` as every reference.
  void replace_currents(const BusSample& sample, TerminalSet terminals);

  /// Returns the pre-fault reference of the superimposed quantities. Requires one earlier call of add_sample().
  Reference get_oldest(Tick tick) const { return make_reference(samples_.back(), tick); }
  Reference get_newest(Tick tick) const { return make_reference(samples_.front(), tick); }

 private:
  Reference make_reference(const BusSample& sample, Tick tick) const;
  /// Gives an open terminal the reference that it has without a trip delay. A reclose onto a fault is then a change,
  /// although the same current flowed before the dead time.
  void discard_interrupted_currents();
  void track_frequency(const BusSample& sample);

  /// Newest first.
  std::vector<BusSample> samples_;
  /// For each terminal and pole, the consecutive samples without current, up to a limit.
  std::vector<std::array<int, 3>> currentless_counts_;
  /// The voltage's rotation in radians a tick: in each of the last intervals, and the last steady value.
  std::array<double, 3> recent_slips_{};
  double slip_ = 0;
};

}  // namespace wabp

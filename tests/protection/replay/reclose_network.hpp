#pragma once

#include <map>
#include <string>
#include <vector>

#include "protection/replay/radial_grid_replay.hpp"

namespace wabp {

/// A contact closes at `close_ms`, and interrupts at the first current zero after `part_ms`.
struct ContactClosure {
  double close_ms = -RadialGridCase::kNeverMs;
  double part_ms = RadialGridCase::kNeverMs;
};
/// For each phase, in the order of time.
using PoleClosures = std::array<std::vector<ContactClosure>, 3>;

/// The primary system of a RadialGridCase with breakers, a source at any bus and one fault. Values are in per
/// unit, and the phases are not coupled.
struct RecloseNetwork {
  struct Feeder {
    /// 0 without a source.
    Phasor source_voltage;
    Phasor source_impedance;
    double load_conductance = 0;
  };

  /// At A, B and C.
  std::array<Feeder, 3> feeders;
  /// An index into `feeders`, instead of `faulted_line`.
  std::optional<std::size_t> faulted_bus_index;
  std::string faulted_line;
  /// The share of the line's length from its first bus.
  double fault_position = 0.5;
  double fault_resistance = 0;
  PoleClosures fault_closures;
  /// The fault's conductance grows linearly for this long after its first closure.
  double fault_rise_time_ms = 0;
  /// A load or a second fault behind the CT of a feeder.
  struct SwitchedResistance {
    std::size_t bus_index = 0;
    double resistance = 1;
    PoleClosures closures;
  } switched_resistance;
  /// By instrument. The other breakers stay closed.
  std::map<std::string, PoleClosures> breaker_closures;
};

/// By instrument, four samples a millisecond from time 0.
using InstrumentWaveforms = std::map<std::string, std::vector<PhaseSamples>>;

/// Solves the network in the time domain. `grid` gives the lines and the duration.
InstrumentWaveforms simulate_network(const RecloseNetwork& network, const RadialGridCase& grid);

/// Sets `grid.is_breaker_closed`, which lags by `delay_ms`. The one contact of a breaker stays closed while any pole
/// is.
void set_position_inputs(const RecloseNetwork& network, double delay_ms, RadialGridCase& grid);

}  // namespace wabp

#pragma once

#include <functional>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "common/core/measurement.hpp"
#include "common/core/refusal.hpp"

namespace wabp {

struct FrameTiming {
  /// See RadialGridCase::clock_lags_ms.
  double lag_ms = 0;
  bool is_lost = false;
};

/// A source at substation A feeds B and C through the lines AB and BC, at 220 kV and 50 Hz. Instruments are named "B"
/// for a VT, and "AB@B" or "feeder@B" for a CT. Times are in milliseconds from the start of the replay.
struct RadialGridCase {
  static constexpr double kNeverMs = std::numeric_limits<double>::infinity();

  std::size_t core_count = 2;
  /// The substations, such as "AC", whose CTs have one core whatever `core_count` is.
  std::string one_core_stations{};
  /// Each instrument has a merging unit of its own. Otherwise a substation has one for all.
  bool has_bay_units = false;
  bool is_feeder_b_metered = true;
  /// At each of B and C.
  std::array<double, 2> loads_pu{0.15, 0.15};
  Phasor source_impedance_pu{0.002, 0.03};
  Phasor line_impedance_pu{0.005, 0.05};
  /// These two change only the plan. The parallel line is BC2.
  double line_susceptance_pu = 0.000484;
  bool has_parallel_line = false;
  /// Declared for each end of each line, and switched out.
  double reactor_mvar = 0;

  /// 0 is bus A, 0.5 the middle of AB, and 2 bus C.
  double fault_position = 1.5;
  /// The fault is on the feeder of the bus at `fault_position`.
  bool is_feeder_fault = false;
  std::size_t faulted_phase_count = 1;
  double fault_resistance_pu = 0.001;
  double inception_ms = 400;
  /// The fault's current grows linearly for this long.
  double rise_time_ms = 0;
  /// Each phase's current ends at its next zero.
  double clearing_ms = inception_ms + 60;
  double duration_ms = 700;
  int trip_delay_ms = 0;
  /// A decision starts the breaker-failure timers of its breakers.
  bool starts_failure_timers = false;
  /// From A, B and C to the master.
  std::array<int, 3> path_delays_ms{};
  /// From the deciding tick to the arrival of its command. The longest gives an interlock the most time.
  int round_trip_ms = 18;

  /// By instrument: how much later than their counts say its unit takes the samples.
  std::map<std::string, double> clock_lags_ms{};
  /// Whether each lag also delays the frames. Otherwise the unit is faster than the others by as much.
  bool is_lag_in_delay = true;
  /// Changes each sample of an instrument's core, in the order of time.
  std::function<void(const std::string& instrument, std::size_t core, double time_ms, PhaseSamples&)> distort_samples{};
  /// Changes the timing of each frame of the unit with that `sv_id`.
  std::function<void(const std::string& sv_id, double time_ms, FrameTiming&)> distort_frame{};
  /// The position input of an instrument's breaker. Without it, every breaker reads closed.
  std::function<bool(const std::string& instrument, double time_ms)> is_breaker_closed{};
};

struct ZoneEvent {
  /// "AB", "BC", or a bus such as "B 220kV".
  std::string zone;
  /// From the inception to the deciding tick, or to the start of the refused window.
  double delay_ms = 0;
  std::optional<RefusalReason> refusal_reason{};

  bool operator==(std::string_view name) const { return zone == name; }
  friend std::ostream& operator<<(std::ostream& stream, const ZoneEvent& event) {
    return stream << event.zone << " after " << event.delay_ms << " ms";
  }
};

struct RadialGridOutcome {
  /// The decisions for which at least one substation sent trip signals. Unless each closed end did, the zone's name
  /// ends in
  /// ", partly withheld".
  std::vector<ZoneEvent> trips;
  std::vector<ZoneEvent> refusals;
  /// At the end of the replay.
  std::vector<std::string> impaired_zones;
};

/// Runs Sampled Values frames through the substations' adapters, monitors and interlocks and a master's engine, in
/// virtual time. No breaker opens.
RadialGridOutcome replay_radial_grid(const RadialGridCase& grid);

}  // namespace wabp

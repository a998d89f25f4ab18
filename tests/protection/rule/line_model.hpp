#pragma once

#include <deque>

#include "protection/measurement/station_monitor.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// Zones of the line model. Each end `n` is substation `n`, with line terminal `n` and feeder terminal `n + 2`.
inline constexpr ZoneId kLineZone{0};
inline constexpr std::array kBusZones{ZoneId{1}, ZoneId{2}};
inline constexpr ZoneId kBreakerFailureZone{3};

ThreePhase make_balanced(Phasor phase_a);

MasterConfig make_line_master_config(const ZoneSettings& line_settings = kDefaultLineSettings);
SubstationConfig make_line_substation_config(std::size_t end, const ZoneSettings& line_settings = kDefaultLineSettings);

/// The circuit is source, feeder CT, bus 0, line CT, line, line CT, bus 1, feeder CT, source, with uncoupled phases.
struct LineState {
  /// Conductances to ground of each phase: on the line, on bus 0, and on the source side of bus 0's feeder CT.
  std::array<double, 3> line_fault_pu{};
  std::array<double, 3> bus_fault_pu{};
  std::array<double, 3> external_fault_pu{};
  double fault_position = 0.5;
  double load_angle_radians = 0.2;
  Phasor far_source_voltage = 1;
  Phasor far_source_impedance{0.005, 0.08};
  bool is_closed = true;
  /// Each CT has a second core, with the same reading.
  bool has_second_cores = false;
  bool is_far_end_open = false;
  /// What the position input of each line breaker reads, if it does not follow the breaker.
  std::array<std::optional<bool>, 2> fixed_positions{};
  /// Gains of the instruments of end 0.
  Phasor line_ct_gain = 1;
  Phasor feeder_ct_gain = 1;
  Phasor vt_gain = 1;
  /// A further gain of phase A in both CTs.
  Phasor phase_a_ct_gain = 1;
  /// Of the line's CT at end 0.
  bool are_line_cores_valid = true;
};

inline constexpr std::array<double, 3> kBoltedGroundFault{1e4, 0, 0};
inline constexpr std::array<double, 3> kBoltedThreePhaseFault{1e4, 1e4, 1e4};

struct LineRecords {
  Tick tick;
  /// By TerminalId.
  std::array<TerminalRecord, 4> records;
};

/// Two station monitors on an analytic model of one line, behind a one-cycle filter.
class LineModel {
 public:
  /// Runs the healthy state until the monitors have their references.
  explicit LineModel(const ZoneSettings& line_settings = kDefaultLineSettings, const LineState& initial_state = {});

  /// Returns the records of each tick of the next `duration`.
  std::vector<LineRecords> advance_time(std::chrono::milliseconds duration);
  RuleResult evaluate_rule(ZoneId zone, const LineRecords& records) const;
  /// Advances by `duration`, and returns the window of each tick at which `zone` trips.
  std::vector<Window> collect_trips(ZoneId zone, std::chrono::milliseconds duration);
  /// Advances by `duration`, and returns whether any zone trips.
  bool has_any_trip(std::chrono::milliseconds duration);

  Tick get_next_tick() const { return next_tick_; }
  const MasterConfig& get_config() const { return config_; }
  StationMonitor& get_monitor(std::size_t end) { return monitors_[end]; }

  LineState state;
  double frequency_deviation_hz = 0;
  bool is_clock_good = true;

 private:
  /// For each end: the bus voltage, the line current and the feeder current.
  using Channels = std::array<ThreePhase, 6>;

  Channels solve_circuit() const;
  Channels filter_channels();

  MasterConfig config_;
  std::array<StationMonitor, 2> monitors_;
  std::deque<Channels> filter_;
  Tick next_tick_{1'000'000ms};
};

}  // namespace wabp

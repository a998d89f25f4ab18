#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/equipment_ports.hpp"

namespace wabp {

struct LockoutState {
  TerminalId breaker{};
  bool is_locked_out = false;
  /// Since the latest trip or the start.
  Duration closed_duration{};
};

/// Holds each breaker's lockout from a trip until the breaker has been closed for MeasurementSettings::lockout_reset.
/// It stores nothing: a process that replaces none locks out each breaker that it finds open. See journal/lockout.md.
class LockoutMonitor {
 public:
  /// `driver` must outlive the monitor. Only make_snapshot() allocates too.
  LockoutMonitor(const SubstationConfig& config, BreakerDriver& driver);

  void add_measurement(const Measurement& measurement);
  void on_trip(TerminalId breaker);

  /// Returns false until the breakers' states are known.
  bool is_locked_out(TerminalId breaker) const;
  bool has_unknown_state() const { return startup_duration_ && !std::ranges::all_of(breakers_, &Breaker::is_restored); }

  /// Returns no state until then either.
  std::vector<LockoutState> make_snapshot() const;
  /// Gives the states to the driver at once. A breaker without one is judged as at a start.
  void restore_snapshot(std::span<const LockoutState> states);

 private:
  struct Breaker {
    TerminalId id{};
    /// In SubstationConfig::terminals.
    std::size_t terminal_index = 0;
    /// Without a position, a larger current in every pole shows that the breaker is closed.
    double detector_pu = 0;
    /// Since the latest trip or the start.
    Duration closed_duration{};
    bool is_locked_out = false;
    bool has_state = false;
    bool is_restored = false;
  };

  void finish_startup();

  BreakerDriver& driver_;
  Duration reset_time_;
  std::vector<Breaker> breakers_;
  /// The measured time, until the first states have been given to `driver_`.
  std::optional<Duration> startup_duration_ = Duration{};
};

}  // namespace wabp

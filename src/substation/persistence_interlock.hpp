#pragma once

#include <span>
#include <vector>

#include "core/config.hpp"
#include "core/measurement.hpp"
#include "measurement/station_monitor.hpp"

namespace wabp {

/// Permits a trip only once the fault has outlasted any single pulse. A master decides after about 2 ms, and the
/// substation measures on while the command travels. See docs/fault-rule.md and journal/persistence-interlock.md.
class PersistenceInterlock {
 public:
  /// No other member function allocates.
  explicit PersistenceInterlock(const SubstationConfig& config);

  /// Takes each tick's `measurement`, after `monitor` has turned it into `records`.
  void add_tick(const Measurement& measurement, std::span<const TerminalRecord> records, const StationMonitor& monitor);
  /// Returns whether the breakers may trip for `window`, whose decision rests on `evidence`.
  bool permits_trip(const Window& window, const Evidence& evidence) const;
  Tick get_last_tick() const { return last_tick_; }

 private:
  /// The largest phase's instantaneous values at one tick, in per unit.
  struct Sample {
    Tick tick = Tick::min();
    /// The differential current of a local zone. Otherwise the increment of the zone's current at this substation.
    double current = 0;
    /// The increment of the voltage.
    double voltage = 0;
    /// The peak of the voltage's difference from its pre-fault reference.
    double voltage_deviation = 0;
    /// The largest current of a local zone's terminals.
    double restraint = 0;
  };
  /// Covers a window's length without a trip delay, and the ticks that precede the evidence.
  using History = std::array<Sample, 64>;

  struct Zone {
    ZoneId id{};
    ZoneKind kind = ZoneKind::line;
    /// All terminals are in this substation.
    bool is_local = false;
    /// For each local terminal, its index in SubstationConfig::terminals, and that of its bus.
    std::vector<std::pair<std::size_t, std::size_t>> terminals;
    History history{};

    /// Returns zeros for a tick that is not stored.
    Sample get_sample(Tick tick) const;
    /// Returns the largest values of the ticks from `first_tick` to `last_tick`.
    Sample find_peak(Tick first_tick, Tick last_tick) const;
  };

  static Sample measure_zone(const Zone& zone, const Measurement& measurement, std::span<const TerminalRecord> records,
                             const StationMonitor& monitor);
  bool has_differential_persisted(const Zone& zone, Tick window_start) const;
  bool has_change_persisted(const Zone& zone, Tick evidence_tick) const;

  /// Without the breaker-failure zones.
  std::vector<Zone> zones_;
  Tick last_tick_;
};

}  // namespace wabp

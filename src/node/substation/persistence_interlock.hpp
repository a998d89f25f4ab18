#pragma once

#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/measurement.hpp"
#include "node/substation/far_end_exchange.hpp"
#include "node/substation/record_history.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protection/rule/integer_phasor.hpp"

namespace wabp {

/// Permits a trip only once the zone's differential has outlasted any single pulse. A master decides after about 2 ms,
/// and the substations measure on while the command travels. See docs/internals/fault-rule.md and
/// journal/far-end-confirmation.md.
class PersistenceInterlock {
 public:
  /// No other member function allocates.
  explicit PersistenceInterlock(const SubstationConfig& config);

  /// Takes each tick's `measurement`, after `monitor` has turned it into `records`.
  void add_tick(const Measurement& measurement, std::span<const TerminalRecord> records, const StationMonitor& monitor);
  /// Returns whether the breakers may trip for `window`, whose decision rests on `settings` and `evidence`.
  bool permits_trip(const Window& window, const ZoneSettings& settings, const Evidence& evidence,
                    const RecordHistory& history, const FarEndExchange& far_ends) const;
  Tick get_last_tick() const { return last_tick_; }

 private:
  /// The instantaneous values of one phase of a bus section, in per unit.
  struct PhaseSample {
    double differential = 0;
    double largest_current = 0;
    /// The part of the currents' increments that passes through the bus section.
    double through_increment = 0;
    /// Whether `through_increment` passes a CT that is above its rating, or was a cycle earlier.
    bool may_saturate = false;
  };
  struct BusZoneSample {
    Tick tick = Tick::min();
    std::array<PhaseSample, kPhaseCount> phases{};
    /// Of the largest phase.
    double voltage_increment = 0;
  };

  struct Member {
    TerminalId terminal{};
    /// In SubstationConfig::terminals and ::buses, unless the terminal is in another substation.
    std::optional<std::size_t> terminal_index{};
    std::size_t bus_index = 0;
    double rated_peak_pu = 0;
  };
  struct Zone {
    ZoneId id{};
    std::vector<Member> members{};
    /// By tick. Empty for a branch.
    std::vector<BusZoneSample> samples{};

    /// Returns zeros for a tick that is not stored.
    const BusZoneSample& get_sample(Tick tick) const;
  };

  static BusZoneSample measure_bus(const Zone& zone, const Measurement& measurement,
                                   std::span<const TerminalRecord> records, const StationMonitor& monitor);
  int count_active_ticks(const Zone& zone, std::size_t phase, Tick window_start) const;
  bool has_branch_differential_persisted(const Zone& zone, const ZoneSettings& settings, const Evidence& evidence,
                                         const RecordHistory& history, const FarEndExchange& far_ends) const;

  /// Without the breaker-failure zones.
  std::vector<Zone> zones_;
  Tick last_tick_;
};

}  // namespace wabp

#pragma once

#include <span>

#include "common/core/measurement.hpp"
#include "common/wire/dead_station_messages.hpp"

namespace wabp {

/// Finds which of one substation's line ends in a dead-station zone an open switch may separate from that station.
class DeadStationEnds {
 public:
  /// `zone` has ZoneConfig::dead_station. No other member function allocates.
  DeadStationEnds(const SubstationConfig& config, const ZoneConfig& zone);

  /// Takes each sample, and sets DeadStationReport::omitted_breakers and ::stub_current.
  void update_report(const Measurement& measurement, std::span<const TerminalRecord> records,
                     DeadStationReport& report);

 private:
  struct End {
    /// In SubstationConfig::terminals.
    std::vector<std::size_t> terminal_indexes;
    /// The bits of its breakers in DeadStationReport::omitted_breakers.
    std::uint8_t breakers = 0;
    /// The sum of the CTs' CurrentThresholds::pickup.
    double noise_pu = 0;
    /// The samples until those of a report no longer reach back to a time at which its disconnector may have been open.
    std::size_t remaining_idle_count = 0;
    /// Its CTs do not sum to zero.
    bool is_conducting = false;
  };

  std::vector<End> ends_;
};

}  // namespace wabp

#pragma once

#include <string>
#include <vector>

#include "adapters/comtrade/comtrade_record.hpp"
#include "config/equipment_config.hpp"
#include "planner/plan.hpp"

namespace wabp {

struct StationRecord {
  ComtradeRecord record;
  /// The channel of phase A for the bus, then for each line.
  std::vector<std::size_t> first_channels;
  Duration start_offset{};
  /// The position of the first line's breaker.
  std::optional<std::size_t> closed_channel;
  /// Each CT has a second core, with the same reading.
  bool has_second_cores = false;
};

struct ReplayedTrip {
  std::string zone;
  /// From the start of the records.
  std::chrono::milliseconds time;

  bool operator==(std::string_view name) const { return zone == name; }
  friend std::ostream& operator<<(std::ostream& stream, const ReplayedTrip& trip) {
    return stream << trip.zone << " at " << trip.time.count() << " ms";
  }
};

/// Replays one record for each substation of a plan with one area, in virtual time and to the records' end. Each
/// substation has one bus, and its feeder is unmetered.
std::vector<ReplayedTrip> replay_records(const Plan& plan, const std::vector<StationRecord>& records);

}  // namespace wabp

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/core/measurement.hpp"
#include "common/core/refusal.hpp"
#include "planning/planner/plan.hpp"
#include "platform/adapters/comtrade/comtrade_record.hpp"
#include "platform/config/equipment_config.hpp"

namespace wabp {

struct StationRecord {
  ComtradeRecord record;
  /// The channel of phase A for each bus, then for each terminal. The last terminal may be an unmetered feeder.
  std::vector<std::size_t> first_channels;
  Duration start_offset{};
  /// The position of the first line's breaker.
  std::optional<std::size_t> closed_channel;
  /// Each CT has a second core, with the same reading.
  bool has_second_cores = false;
};

/// In per unit, in the order of a substation's buses and terminals.
struct StationPhasors {
  std::vector<ThreePhase> voltages;
  std::vector<ThreePhase> currents;
};

/// Samples a substation of 220 kV and 50 Hz.
StationRecord synthesize_record(Duration duration,
                                const std::function<StationPhasors(double time_ms)>& compute_phasors);

struct ReplayedTrip {
  std::string zone;
  /// From the start of the records.
  std::chrono::milliseconds time;

  bool operator==(std::string_view name) const { return zone == name; }
  friend std::ostream& operator<<(std::ostream& stream, const ReplayedTrip& trip) {
    return stream << trip.zone << " at " << trip.time.count() << " ms";
  }
};

struct ReplayedRefusal {
  std::string zone;
  /// From the start of the records.
  std::chrono::milliseconds window_start;
  RefusalReason reason;

  bool operator==(const ReplayedRefusal&) const = default;
  friend std::ostream& operator<<(std::ostream& stream, const ReplayedRefusal& refusal) {
    return stream << refusal.zone << " from " << refusal.window_start.count() << " ms: " << get_name(refusal.reason);
  }
};

struct ReplayOutcome {
  /// The decisions for which at least one substation sent trip signals. Unless each closed end did, the zone's name
  /// ends in
  /// ", partly withheld".
  std::vector<ReplayedTrip> trips;
  std::vector<ReplayedRefusal> refusals;
};

/// Replays one record for each substation of a plan with one area, in virtual time and to the records' end.
ReplayOutcome collect_replay_outcome(const Plan& plan, const std::vector<StationRecord>& records);

inline std::vector<ReplayedTrip> replay_records(const Plan& plan, const std::vector<StationRecord>& records) {
  return collect_replay_outcome(plan, records).trips;
}

}  // namespace wabp

#pragma once

#include <algorithm>
#include <boost/describe/class.hpp>
#include <cstdint>
#include <optional>

#include "common/core/time.hpp"

namespace wabp {

/// Percentage differential characteristic of one zone. The restraint is the largest terminal current.
struct ZoneSettings {
  std::int32_t pickup_milli_pu = 200;
  std::int32_t slope1_percent = 30;
  /// Replaces `slope1_percent` in a phase whose differential current looks like CT saturation or a clock error.
  std::int32_t slope2_percent = 80;
  /// Time for which the fault must persist before the zone trips, for coordination with primary relays. At most
  /// kMaxTripDelay.
  Duration trip_delay = 0ms;

  bool operator==(const ZoneSettings&) const = default;
};
BOOST_DESCRIBE_STRUCT(ZoneSettings, (), (pickup_milli_pu, slope1_percent, slope2_percent, trip_delay))

inline constexpr ZoneSettings kDefaultLineSettings{};
inline constexpr ZoneSettings kDefaultTransformerSettings{};
inline constexpr ZoneSettings kDefaultBusSettings{.slope1_percent = 10, .slope2_percent = 10};
/// A dead-station zone uses neither `slope2_percent` nor `trip_delay`.
inline constexpr ZoneSettings kDefaultDeadStationSettings{.pickup_milli_pu = 400};
inline constexpr Duration kMinDeadStationDelay = 50ms;
inline constexpr Duration kMaxDeadStationDelay = 1000ms;
/// Most terminals of one substation in a dead-station zone.
inline constexpr std::size_t kMaxFarTerminalsPerSubstation = 8;

/// Settings of one substation's direction elements and supervision.
struct MeasurementSettings {
  Duration breaker_failure_timeout = 120ms;
  /// How long a breaker must have been closed for its lockout to end. Default: 3 s.
  std::optional<Duration> lockout_reset{};
};
BOOST_DESCRIBE_STRUCT(MeasurementSettings, (), (breaker_failure_timeout, lockout_reset))

inline constexpr std::chrono::milliseconds kCheckpointInterval = 32ms;
inline constexpr Duration kMaxTripDelay = 256ms;
/// For a zone whose commands carry kMaxRemoteTerminals records, so that their checkpoints fit a datagram.
inline constexpr Duration kMaxTripDelayOfLargeZone = 128ms;

constexpr std::chrono::milliseconds get_trip_delay(const ZoneSettings& settings) {
  return std::chrono::ceil<std::chrono::milliseconds>(std::clamp(settings.trip_delay, Duration{}, kMaxTripDelay));
}

/// Returns how many checkpoints let the fault rule find a fault's start for at least 64 ms after the trip delay.
constexpr std::size_t get_checkpoint_count(const ZoneSettings& settings) {
  return 3 + static_cast<std::size_t>((get_trip_delay(settings) + kCheckpointInterval - 1ms) / kCheckpointInterval);
}

inline constexpr std::size_t kMaxCheckpoints = get_checkpoint_count({.trip_delay = kMaxTripDelay});

/// Returns the latest multiple of kCheckpointInterval at or before `tick`.
constexpr Tick get_checkpoint_tick(Tick tick) { return tick - tick.time_since_epoch() % kCheckpointInterval; }

/// Returns the documented pickup: the largest phase current in a fault from which the zone must detect it. It exceeds
/// the setting because instrument errors and a transformer's zero-sequence removal reduce the differential current.
constexpr double get_detectable_current_pu(const ZoneSettings& settings) { return settings.pickup_milli_pu * 0.002; }

}  // namespace wabp

#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>

#include "core/time.hpp"

namespace wabp {

/// Percentage differential characteristic of one zone.
struct ZoneSettings {
  std::int32_t pickup_milli_pu = 200;
  std::int32_t slope1_percent = 30;
  std::int32_t slope2_percent = 50;
  std::int32_t breakpoint_milli_pu = 1000;
  /// Time for which the fault must persist before the zone trips, for coordination with primary relays.
  Duration trip_delay = 0ms;

  bool operator==(const ZoneSettings&) const = default;
};
BOOST_DESCRIBE_STRUCT(ZoneSettings, (),
                      (pickup_milli_pu, slope1_percent, slope2_percent, breakpoint_milli_pu, trip_delay))

inline constexpr ZoneSettings kDefaultLineSettings{};
inline constexpr ZoneSettings kDefaultTransformerSettings{};
inline constexpr ZoneSettings kDefaultBusSettings{.pickup_milli_pu = 100, .slope1_percent = 25, .slope2_percent = 60};

/// Settings of one substation's direction elements and supervision.
struct MeasurementSettings {
  Duration breaker_failure_timeout = 120ms;
};
BOOST_DESCRIBE_STRUCT(MeasurementSettings, (), (breaker_failure_timeout))

}  // namespace wabp

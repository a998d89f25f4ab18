#pragma once

#include "common/core/time.hpp"

namespace wabp {

/// The two clocks of a ClockReading are read at most this far apart, so a smaller step cannot be measured.
inline constexpr Duration kMaxClockReadDuration = 20us;

/// How far a trusted clock may be off in each direction, beyond AuthoritySettings::clock_error_bound.
struct ClockUncertainty {
  Duration ahead{};
  Duration behind{};
};

}  // namespace wabp

#pragma once

#include <vector>

#include "clock_supervision.hpp"

namespace wabp {

/// What a SampledValuesSource reports for one tick.
struct StreamState {
  bool is_valid = false;
  /// See Measurement::clocks_continuous_since.
  Timestamp continuous_since;
};

/// Sends the frames of a merging unit whose clock has `error` to a SampledValuesSource whose host clock is exact.
/// Returns the stream's state at each tick from `first_tick`.
std::vector<StreamState> receive_stream(double frequency_hz, const ClockError& error, Tick record_start,
                                        Tick first_tick, std::size_t tick_count);

}  // namespace wabp

#pragma once

#include <algorithm>
#include <span>

#include "core/authority_settings.hpp"

namespace wabp {

/// Returns the time from the holder's crash until one witness's grant to the standby is in effect at a receiver: the
/// grant has arrived, and the witness's last grant to the holder has expired.
inline double compute_grant_time_ms(double holder_to_witness_ms, double witness_to_receiver_ms,
                                    const AuthoritySettings& settings) {
  const double arrival_ms = to_milliseconds(settings.failure_timeout) + witness_to_receiver_ms;
  const double expiry_ms = holder_to_witness_ms + to_milliseconds(settings.grant_margin);
  return holder_to_witness_ms + std::max(arrival_ms, expiry_ms);
}

/// Returns the time by which a majority of `times_ms` have passed. Reorders them.
inline double get_majority_time_ms(std::span<double> times_ms) {
  std::sort(times_ms.begin(), times_ms.end());
  return times_ms[times_ms.size() / 2];
}

}  // namespace wabp

#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/core/config.hpp"
#include "common/wire/authority_messages.hpp"

namespace wabp {

/// One witness's delays to an area's substations. `index` is its own entry.
struct WitnessDelays {
  std::size_t index = 0;
  std::vector<double> delays_ms;
};

/// Returns the largest of the entries `ends` of `delays_ms`.
double get_max_delay_ms(const std::vector<double>& delays_ms, std::span<const std::size_t> ends);

/// The closed-form timing of a handover after the holder crashes with a fault's last required frame in hand. Times are
/// relative to the arrival of the standby's last required frame, and delays are indexed by substation.
class HandoverTiming {
 public:
  HandoverTiming(const AreaConfig& area, std::vector<double> holder_delays_ms, std::vector<double> standby_delays_ms);

  /// Returns the time at which the last of the substations `ends` accepts the trip.
  [[nodiscard]] double predict_latency_ms(std::span<const std::size_t> ends,
                                          std::span<const WitnessDelays> witnesses) const;

 private:
  /// Returns the time from which the grant of `witness` to the standby is in effect at a receiver. `queue_ms` is the
  /// receiver's wait for its batch of the witness's broadcast.
  [[nodiscard]] double compute_grant_time_ms(double crash_ms, std::size_t witness, double receiver_delay_ms,
                                             double queue_ms) const;

  const AreaConfig* area_;
  Connectivity standby_connectivity_;
  std::vector<double> holder_delays_ms_;
  std::vector<double> standby_delays_ms_;
  double failure_timeout_ms_;
};

}  // namespace wabp

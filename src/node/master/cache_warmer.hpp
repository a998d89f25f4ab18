#pragma once

#include "protection/rule/window_tracker.hpp"
#include "protocol/authority/master_authority.hpp"

namespace wabp {

/// Keeps the code of a trip in the processor's caches, from which the frames between two faults would evict it. It
/// evaluates and encodes the latest decision again, and discards the results. See journal/ingest-profile.md.
class CacheWarmer {
 public:
  /// The arguments must outlive the warmer.
  CacheWarmer(const TimingSettings& timing, const ConflictBounds& horizon, const MasterAuthority& authority)
      : timing_(timing), horizon_(horizon), authority_(authority) {}

  void on_decision(const ZoneConfig& zone, const Evidence& evidence);
  void on_timer(const ClockReading& clock, Timestamp drained_until);

 private:
  const TimingSettings& timing_;
  const ConflictBounds& horizon_;
  const MasterAuthority& authority_;
  const ZoneConfig* zone_ = nullptr;
  Evidence evidence_;
  /// On the monotonic clock.
  Duration next_run_at_{};
};

}  // namespace wabp

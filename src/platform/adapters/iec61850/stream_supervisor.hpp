#pragma once

#include <array>

#include "common/core/measurement.hpp"
#include "platform/adapters/iec61850/ethernet_frame.hpp"

namespace wabp {

/// Tells the copies of one waveform that redundant networks deliver from the waveforms of two merging units with the
/// same svID: only the latter differ in their values for one sample time.
class StreamSupervisor {
 public:
  /// A new source address is accepted once the previous one has been silent for `source_timeout`.
  explicit StreamSupervisor(Duration source_timeout) : source_timeout_(source_timeout) {}

  /// Returns false for every sample during a conflict, and for those of a new source until they prove to be copies.
  bool accept_sample(const MacAddress& source, std::uint16_t smp_cnt, Timestamp time, const PhaseSamples& values);

 private:
  struct Sample {
    Timestamp time;
    std::size_t digest = 0;
    MacAddress source{};
  };

  Duration source_timeout_;
  /// The first arrival of each recent sample, indexed by smpCnt modulo the size.
  std::array<Sample, 128> samples_{};
  std::array<MacAddress, 2> accepted_sources_{};
  Timestamp last_accepted_time_;
  Timestamp last_conflict_time_;
};

}  // namespace wabp

#include "platform/adapters/iec61850/stream_supervisor.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace wabp {
namespace {

/// Spans the heartbeats that carry the alarm to the masters.
constexpr Duration kConflictHoldTime = 200ms;

}  // namespace

bool StreamSupervisor::accept_sample(const MacAddress& source, std::uint16_t smp_cnt, Timestamp time,
                                     const PhaseSamples& values) {
  const std::size_t digest = boost::hash_value(values);
  if (Sample& first = samples_[smp_cnt % samples_.size()]; first.time != time) {
    first = {time, digest, source};
  } else if (first.digest != digest) {
    last_conflict_time_ = time;
  } else if (first.source != source) {
    accepted_sources_ = {first.source, source};
  }
  if (std::ranges::count(accepted_sources_, source) == 0) {
    if (std::chrono::abs(time - last_accepted_time_) <= source_timeout_) {
      return false;
    }
    accepted_sources_.fill(source);
  }
  last_accepted_time_ = time;
  return std::chrono::abs(time - last_conflict_time_) > kConflictHoldTime;
}

}  // namespace wabp

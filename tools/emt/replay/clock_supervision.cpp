#include "clock_supervision.hpp"

#include "protocol/timing/clock_monitor.hpp"

namespace wabp {
namespace {

constexpr Duration kPathDelay = 2ms;
constexpr std::size_t kMasterCount = 2;
/// The monitor starts this long before the first tick.
constexpr Duration kStartupTime = 2s;

}  // namespace

Duration ClockError::compute_error(Duration offset) const {
  const double age_ms = to_milliseconds(offset) - start_ms;
  return age_ms < 0 ? Duration{} : from_milliseconds(step_ms + 1e-6 * drift_ppm * age_ms);
}

std::vector<bool> supervise_clock(const AreaConfig& area, const ClockError& error,
                                  std::chrono::milliseconds first_offset, std::size_t tick_count) {
  const auto read_clock = [](Duration offset) { return ClockReading{Timestamp{1h + offset}, 1h + offset}; };
  ClockMonitor monitor(area, kMasterCount, read_clock(first_offset - kStartupTime));
  std::vector<bool> verdicts;
  for (Duration offset = first_offset - kStartupTime; verdicts.size() < tick_count; offset += 1ms) {
    const ClockReading clock = read_clock(offset);
    monitor.detect_fault(clock);
    for (std::size_t master = 0; master < kMasterCount && offset % kHeartbeatInterval == Duration{}; ++master) {
      monitor.on_datagram(
          master, {.sent_at = clock.time - kPathDelay - error.compute_error(offset), .received_at = clock.time});
      monitor.on_peer_report(master, kPathDelay - error.compute_error(offset - 2 * kPathDelay));
    }
    if (offset >= first_offset) {
      verdicts.push_back(monitor.is_good());
    }
  }
  return verdicts;
}

}  // namespace wabp

#include "clock_supervision.hpp"

#include "timing/clock_monitor.hpp"

namespace wabp {
namespace {

constexpr Duration kPathDelay = 2ms;
constexpr std::size_t kMasterCount = 2;
/// The monitor starts this long before the first tick.
constexpr Duration kStartupTime = 2s;
/// A merging unit whose clock steps skips or repeats sample counts. The adapter interpolates a gap of three samples,
/// and after a longer one its input is invalid for a cycle.
constexpr double kMaxBridgedGapMs = 0.75;
constexpr Duration kGapRecoveryTime = 16ms;

Duration compute_error(const ClockError& error, Duration offset) {
  const double age_ms = to_milliseconds(offset) - error.start_ms;
  return age_ms < 0 ? Duration{} : from_milliseconds(error.step_ms + 1e-6 * error.drift_ppm * age_ms);
}

}  // namespace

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
          master, {.sent_at = clock.time - kPathDelay - compute_error(error, offset), .received_at = clock.time});
      monitor.on_peer_report(master, kPathDelay - compute_error(error, offset - 2 * kPathDelay));
    }
    if (offset >= first_offset) {
      const Duration step_age = offset - from_milliseconds(error.start_ms);
      const bool has_sample_gap =
          std::abs(error.step_ms) > kMaxBridgedGapMs && step_age >= Duration{} && step_age <= kGapRecoveryTime;
      verdicts.push_back(monitor.is_good() && !has_sample_gap);
    }
  }
  return verdicts;
}

}  // namespace wabp

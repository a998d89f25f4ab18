#include "testbed/launcher/stall_monitor.hpp"

#include <fmt/core.h>

#include "platform/adapters/simulated/simulated_source.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

/// Not a multiple of the tick, so that the samples fall on every phase of it.
constexpr Duration kStallSampleInterval = 3'130us;

}  // namespace

void StallMonitor::start_threads(const std::set<ThreadScheduling>& schedulings) {
  recorders_.resize(schedulings.size());
  for (const ThreadScheduling& scheduling : schedulings) {
    threads_.emplace_back([scheduling, &recorder = recorders_[threads_.size()]](const std::stop_token& stop) {
      apply_scheduling(scheduling);
      for (Timestamp now = read_system_time(); !stop.stop_requested();) {
        const Timestamp due_at = now + kStallSampleInterval;
        std::this_thread::sleep_until(due_at);
        now = read_system_time();
        recorder.record_action(due_at, now);
      }
    });
  }
}

std::optional<std::string> StallMonitor::stop_threads(HostRecord& host) {
  if (threads_.empty()) {
    return std::nullopt;
  }
  std::ranges::for_each(threads_, &std::jthread::request_stop);
  threads_.clear();
  LatenessRecorder total;
  for (const LatenessRecorder& recorder : recorders_) {
    total.add_samples(recorder);
  }
  total.add_measurements("substation_core", host);
  if (total.maximum <= SimulatedSource::kMaxBacklog) {
    return std::nullopt;
  }
  return fmt::format(
      "substations of host \"{}\" waited {:.0f} ms for a core and skipped measurements; the limit is {} ms", host.name,
      to_milliseconds(total.maximum), SimulatedSource::kMaxBacklog.count());
}

}  // namespace wabp

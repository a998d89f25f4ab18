#include "node/substation/far_end_monitor.hpp"

namespace wabp {
namespace {

constexpr Duration kSupervisionInterval = 1s;
constexpr Duration kSupervisionRetryInterval = 5 * kHeartbeatInterval;
/// Sixteen unanswered probes, which 20% loss in each direction causes once in ten million times.
constexpr Duration kSupervisionTimeout = 5s;

}  // namespace

FarEndMonitor::FarEndMonitor(const SubstationConfig& config) {
  for (const ZoneConfig& zone : config.zones) {
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (is_branch_zone(zone) && breaker.substation != config.id) {
        silences_.try_emplace(breaker.substation);
      }
    }
  }
}

void FarEndMonitor::send_due_probes(MessageSender& sender, Timestamp now) {
  for (auto& [far_end, silence] : silences_) {
    silence += kHeartbeatInterval;
    if (silence >= kSupervisionInterval && silence % kSupervisionRetryInterval == Duration{}) {
      sender.send_message(far_end, StationProbe{}, now);
    }
  }
}

void FarEndMonitor::on_probe(NodeId sender, const StationProbe& probe) {
  if (const auto entry = silences_.find(sender); probe.is_answer && entry != silences_.end()) {
    entry->second = {};
  }
}

bool FarEndMonitor::has_unreachable_far_end() const {
  return std::ranges::any_of(silences_, [](const auto& entry) { return entry.second >= kSupervisionTimeout; });
}

}  // namespace wabp

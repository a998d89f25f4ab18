#include "operations/history/own_order_coverage.hpp"

namespace wabp {

void OwnOrderCoverage::add_interval(NodeId master, Tick service_from, TickInterval ticks) {
  MasterCoverage& coverage = masters_[master];
  const TickInterval running{std::max(service_from, ticks.from), ticks.until};
  coverage.running_ticks += make_interval(running.from, running.until);
  TickInterval& latest = coverage.latest_intervals[service_from];
  latest = running.until > latest.until ? running : latest;
  if (ticks.from < service_from) {
    coverage.previous_ends[service_from] = ticks.from;
  }
}

TickSet OwnOrderCoverage::MasterCoverage::find_stopped_ticks() const {
  TickSet ticks;
  for (const auto& [service_from, previous_end] : previous_ends) {
    const auto process = latest_intervals.find(service_from);
    if (process == latest_intervals.begin()) {
      continue;
    }
    // Another end of the preceding process proves that the opened log was an old copy.
    if (const TickInterval preceding = std::prev(process)->second; preceding.until == previous_end) {
      ticks += make_interval(std::max(preceding.from, preceding.until), service_from);
    }
  }
  return ticks;
}

TickSet OwnOrderCoverage::find_complete_ticks() const {
  TickSet ticks;
  for (const auto& [master, coverage] : masters_) {
    const TickSet own_ticks = coverage.running_ticks + coverage.find_stopped_ticks();
    for (const auto& [peer, peer_coverage] : masters_) {
      if (peer != master) {
        ticks += own_ticks & peer_coverage.running_ticks;
      }
    }
  }
  return ticks;
}

TickSet OwnOrderCoverage::find_running_ticks() const {
  TickSet ticks;
  for (const auto& [master, coverage] : masters_) {
    ticks += coverage.running_ticks;
  }
  return ticks;
}

bool OwnOrderCoverage::is_running(NodeId master, TickInterval ticks) const {
  const auto coverage = masters_.find(master);
  return coverage != masters_.end() &&
         boost::icl::contains(coverage->second.running_ticks, make_interval(ticks.from, ticks.until));
}

}  // namespace wabp

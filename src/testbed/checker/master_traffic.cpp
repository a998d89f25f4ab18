#include "testbed/checker/master_traffic.hpp"

#include <map>

namespace wabp {
namespace {

/// Returns the largest sum of the counts of one second. The keys of `counts` are the starts of the intervals.
std::uint64_t compute_peak_per_second(const std::map<Tick, std::uint64_t>& counts) {
  std::uint64_t peak = 0;
  std::uint64_t sum = 0;
  auto oldest = counts.begin();
  for (const auto& [tick, count] : counts) {
    for (sum += count; oldest->first <= tick - 1s; ++oldest) {
      sum -= oldest->second;
    }
    peak = std::max(peak, sum);
  }
  return peak;
}

std::uint64_t compute_peak_frames(const TrafficRecord& traffic, NodeId master) {
  std::map<Tick, std::uint64_t> counts;
  for (const FrameCounts& part : traffic.frame_counts) {
    for (std::size_t index = 0; part.master == master && index < part.counts.size(); ++index) {
      counts[part.from + static_cast<int>(index) * FrameCounts::kInterval] += part.counts[index];
    }
  }
  return compute_peak_per_second(counts);
}

/// Counts the whole intervals between the scenario's start and its end.
MasterTraffic sum_master_loads(const RunRecord& record, NodeId master) {
  const auto count_intervals = [](Timestamp time) { return time.time_since_epoch() / MasterLoad::kInterval; };
  const auto first_index = count_intervals(record.description->started_at - 1ns) + 1;
  const auto end_index = count_intervals(record.description->ended_at);
  const std::chrono::duration<double> duration = (end_index - first_index) * MasterLoad::kInterval;
  MasterTraffic total{master};
  std::map<Tick, std::uint64_t> datagram_counts;
  std::map<Tick, std::uint64_t> byte_counts;
  for (const MasterLoad& load : record.traffic.master_loads) {
    if (const auto index = count_intervals(load.from);
        load.master == master && index >= first_index && index < end_index) {
      datagram_counts[load.from] += load.datagram_count;
      byte_counts[load.from] += load.byte_count;
      total.datagrams_per_second += load.datagram_count / duration.count();
      total.bytes_per_second += load.byte_count / duration.count();
      total.inbound_queue_drop_count += load.inbound_queue_drop_count;
      total.outbound_queue_drop_count += load.outbound_queue_drop_count;
    }
  }
  total.peak_datagrams_per_second = compute_peak_per_second(datagram_counts);
  total.peak_bytes_per_second = compute_peak_per_second(byte_counts);
  return total;
}

}  // namespace

void count_master_traffic(const RunRecord& record, Report& report) {
  for (const AreaConfig& area : record.description->topology.areas) {
    for (const NodeId master : area.masters) {
      MasterTraffic& traffic = report.masters.emplace_back(sum_master_loads(record, master));
      traffic.peak_frames_per_second = compute_peak_frames(record.traffic, master);
      report.peak_frames_per_second = std::max(report.peak_frames_per_second, traffic.peak_frames_per_second);
    }
  }
}

}  // namespace wabp

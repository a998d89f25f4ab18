#include "testbed/checker/frame_index.hpp"

#include <algorithm>

namespace wabp {

FrameIndex::FrameIndex(const TrafficRecord& traffic) {
  for (const FrameTrace& trace : traffic.frame_traces) {
    traces_[{trace.substation, trace.master}].emplace(trace.first_tick, &trace);
    max_trace_length_ = std::max(max_trace_length_, std::chrono::milliseconds(trace.delivery_offsets_us.size()));
  }
}

std::optional<Timestamp> FrameIndex::find_delivery(ZoneId zone, NodeId substation, NodeId master, Tick tick,
                                                   Timestamp earliest) const {
  const auto path = traces_.find({substation, master});
  if (path == traces_.end()) {
    return std::nullopt;
  }
  std::optional<Timestamp> delivery;
  const auto end = path->second.upper_bound(tick);
  for (auto trace = path->second.lower_bound(tick - max_trace_length_); trace != end; ++trace) {
    const std::vector<std::int64_t>& offsets_us = trace->second->delivery_offsets_us;
    const auto index = static_cast<std::size_t>((tick - trace->first).count());
    if (index >= offsets_us.size() || trace->second->zone.value_or(zone) != zone) {
      continue;
    }
    if (offsets_us[index] == FrameTrace::kMultipart) {
      return std::nullopt;
    }
    const bool is_delivered = offsets_us[index] != FrameTrace::kNotSent && offsets_us[index] != FrameTrace::kDropped;
    const Timestamp time = is_delivered ? Timestamp{tick + std::chrono::microseconds(offsets_us[index])} : kNever;
    if (time >= earliest) {
      delivery = std::min(delivery.value_or(kNever), time);
    }
  }
  return delivery;
}

}  // namespace wabp

#include "testbed/record/load_recorder.hpp"

namespace wabp {

LoadRecorder::LoadRecorder(const Topology& topology, TrafficRecord& record) : record_(record) {
  for (const AreaConfig& area : topology.areas) {
    for (const NodeId master : area.masters) {
      recent_loads_[master] = {};
    }
  }
}

MasterLoad* LoadRecorder::find_load(NodeId node, Timestamp time) {
  const auto entry = recent_loads_.find(node);
  if (entry == recent_loads_.end()) {
    return nullptr;
  }
  const auto interval_index = time.time_since_epoch() / MasterLoad::kInterval;
  const Tick from{interval_index * MasterLoad::kInterval};
  MasterLoad*& load = entry->second[static_cast<std::size_t>(interval_index) % entry->second.size()];
  if (load == nullptr || load->from != from) {
    load = &record_.master_loads.emplace_back(MasterLoad{node, from});
  }
  return load;
}

void LoadRecorder::record_master_load(const DatagramObservation& datagram, NodeId destination) {
  if (MasterLoad* load = find_load(destination, datagram.delivered_at.value_or(datagram.sent_at))) {
    const std::uint32_t delivery_count = datagram.delivered_at ? 1 + static_cast<int>(datagram.is_duplicated) : 0;
    load->datagram_count += delivery_count;
    load->byte_count += delivery_count * (kPacketHeaderSize + datagram.bytes.size());
    load->inbound_queue_drop_count += datagram.is_queue_drop ? 1 : 0;
  }
  if (MasterLoad* load = datagram.is_queue_drop ? find_load(datagram.source, datagram.sent_at) : nullptr) {
    ++load->outbound_queue_drop_count;
  }
}

void LoadRecorder::record_disruption(const DatagramObservation& datagram, NodeId destination, PathDisruption*& latest) {
  if (datagram.is_cut_drop || (datagram.delivered_at && datagram.queue_wait < PathDisruption::kMinStall)) {
    return;
  }
  if (latest == nullptr || datagram.sent_at > latest->until + PathDisruption::kMaxGap) {
    latest = &record_.path_disruptions.emplace_back(PathDisruption{datagram.source, destination, datagram.sent_at});
  }
  latest->until = std::max(latest->until, datagram.sent_at + datagram.queue_wait);
}

}  // namespace wabp

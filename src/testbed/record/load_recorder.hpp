#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "testbed/record/traffic_recorder.hpp"

namespace wabp {

/// IPv4 and UDP.
inline constexpr std::size_t kPacketHeaderSize = 28;

/// Fills TrafficRecord::master_loads and TrafficRecord::path_disruptions.
class LoadRecorder {
 public:
  /// `record` must outlive the recorder.
  LoadRecorder(const Topology& topology, TrafficRecord& record);

  void record_master_load(const DatagramObservation& datagram, NodeId destination);
  /// `latest` is the path's latest item, which this updates.
  void record_disruption(const DatagramObservation& datagram, NodeId destination, PathDisruption*& latest);

 private:
  /// Returns nullptr unless `node` is a master.
  MasterLoad* find_load(NodeId node, Timestamp time);

  TrafficRecord& record_;
  /// Each master's latest items, indexed by their interval modulo the array's size.
  boost::unordered_flat_map<NodeId, std::array<MasterLoad*, 4>> recent_loads_;
};

}  // namespace wabp

#pragma once

#include <vector>

#include "authority/timing.hpp"

namespace wabp {

/// A master's record of one substation.
struct SubstationLink {
  NodeId node{};
  DelayEstimator delay;
  Epoch reported_epoch{};
  Timestamp frame_received_at = Timestamp::min();
  Timestamp appointment_received_at = Timestamp::min();
  WitnessLease lease;

  /// Returns whether messages pass in both directions.
  bool is_connected(Timestamp now) const;
};

/// A master's records of its area's own substations, best witness candidate first, and then of its tie substations.
class ConnectivityTable {
 public:
  explicit ConnectivityTable(const AreaConfig& area);

  void reset_links();

  SubstationLink* find_link(NodeId node) {
    const std::size_t index = to_underlying(node) < indexes_.size() ? indexes_[to_underlying(node)] : links_.size();
    return index < links_.size() ? &links_[index] : nullptr;
  }

  std::span<const SubstationLink> get_links() const { return links_; }
  std::span<const SubstationLink> get_voters() const { return get_links().first(voter_count_); }
  Connectivity compute_connectivity(Timestamp now) const;

 private:
  void add_links(const std::vector<NodeId>& nodes);

  std::vector<SubstationLink> links_;
  /// Maps a NodeId to its index in `links_`.
  std::vector<std::uint16_t> indexes_;
  std::size_t voter_count_ = 0;
};

}  // namespace wabp

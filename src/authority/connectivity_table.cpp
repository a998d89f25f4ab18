#include "authority/connectivity_table.hpp"

#include <limits>

namespace wabp {
namespace {

/// Nine idle frames, so that burst loss does not read as a cut.
constexpr Duration kFrameTimeout = 150ms;

}  // namespace

bool SubstationLink::is_connected(Timestamp now) const {
  return now < frame_received_at + kFrameTimeout && now < appointment_received_at + kWitnessLeaseLength;
}

ConnectivityTable::ConnectivityTable(const AreaConfig& area) {
  add_links(area.witnesses);
  add_links(area.substations);
  voter_count_ = links_.size();
  add_links(area.tie_substations);
}

void ConnectivityTable::reset_links() {
  for (SubstationLink& link : links_) {
    link = {link.node};
  }
}

Connectivity ConnectivityTable::compute_connectivity(Timestamp now) const {
  Connectivity connectivity;
  Duration total_delay{};
  for (const SubstationLink& link : links_) {
    if (link.is_connected(now)) {
      const Duration delay = std::min(link.delay.get_delay(), kMaxWitnessDelay);
      ++connectivity.substation_count;
      total_delay += delay;
      connectivity.max_delay = std::max(connectivity.max_delay, delay);
    }
  }
  connectivity.mean_delay = total_delay / std::max<int>(connectivity.substation_count, 1);
  return connectivity;
}

void ConnectivityTable::add_links(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (find_link(node) == nullptr) {
      const std::size_t node_index = to_underlying(node);
      indexes_.resize(std::max(indexes_.size(), node_index + 1), std::numeric_limits<std::uint16_t>::max());
      indexes_[node_index] = static_cast<std::uint16_t>(links_.size());
      links_.push_back({node});
    }
  }
}

}  // namespace wabp

#include "protocol/authority/connectivity_table.hpp"

#include <limits>

namespace wabp {
namespace {

/// Nine idle frames, so that burst loss does not read as a cut.
constexpr Duration kFrameTimeout = 150ms;
/// From a frame's arrival to the command's send time, and from the command's arrival to its verdict.
constexpr Duration kCommandProcessingTime = 250us;
/// Shorter than the lease by one interval of measurement, so that a failure of both masters' paths ends the successor's
/// margin before it ends the holder's connection.
constexpr Duration kMaxAnswerAge = kWitnessLeaseLength - 100ms;
/// Only a holder's commands show that they are late, so a master forgets it in order to be tried again.
constexpr Duration kLateCommandLifetime = 60s;

}  // namespace

bool SubstationLink::is_connected(Timestamp now) const {
  return now < frame_received_at + kFrameTimeout && now < membership_lease_received_at + kWitnessLeaseLength;
}

bool SubstationLink::is_timely(const TimingSettings& timing) const {
  const Duration command_delay = outbound_delay.get_delay() + kCommandProcessingTime;
  return command_delay <= timing.command_deadline &&
         inbound_delay.get_delay() + command_delay <= get_max_round_trip(timing);
}

bool SubstationLink::has_margin(const TimingSettings& timing, Timestamp now) const {
  // A steady path needs less than kDeadlineMargin.
  const Duration command_delay = std::min(outbound_delay.get_delay() + kDeadlineMargin,
                                          outbound_delay.get_max_sample() + 2 * kCommandProcessingTime);
  return now < membership_lease_received_at + kMaxAnswerAge &&
         std::max(command_delay, outbound_delay.get_last_sample() + kCommandProcessingTime) <=
             timing.command_deadline &&
         inbound_delay.get_last_sample() + outbound_delay.get_last_sample() + kCommandProcessingTime <=
             get_max_round_trip(timing);
}

bool SubstationLink::has_late_commands(Timestamp now) const {
  return now < late_command_times.back() + kLateCommandLifetime;
}

CommandObstacle SubstationLink::find_obstacle(const TimingSettings& timing, Timestamp now) const {
  if (has_config_mismatch) {
    return CommandObstacle::config_mismatch;
  }
  return is_connected(now) && is_timely(timing) ? CommandObstacle::none : CommandObstacle::no_timely_path;
}

ConnectivityTable::ConnectivityTable(const AreaConfig& area) : timing_(area.timing) {
  add_links(area.witnesses);
  add_links(area.substations);
  voter_count_ = links_.size();
  voter_delays_.resize(voter_count_);
  add_links(area.tie_substations);
}

void ConnectivityTable::reset_links() {
  for (SubstationLink& link : links_) {
    link = {.node = link.node, .process_id = link.process_id};
  }
}

Duration ConnectivityTable::get_outbound_delay(NodeId node) const {
  const SubstationLink* link = find_link(node);
  return link == nullptr ? Duration{} : link->outbound_delay.get_delay();
}

std::optional<Duration> ConnectivityTable::find_majority_delay(Timestamp now) {
  std::ranges::transform(get_voters(), voter_delays_.begin(), [&](const SubstationLink& link) {
    return link.is_connected(now) && link.is_timely(timing_) ? link.outbound_delay.get_delay() : Duration::max();
  });
  const auto median = voter_delays_.begin() + std::ssize(voter_delays_) / 2;
  std::ranges::nth_element(voter_delays_, median);
  return *median == Duration::max() ? std::nullopt : std::optional(*median);
}

Connectivity ConnectivityTable::compute_connectivity(Timestamp now) const {
  Connectivity connectivity;
  int connected_count = 0;
  for (const SubstationLink& link : links_) {
    if (link.is_connected(now)) {
      const Duration delay = std::min(link.delay.get_delay(), kMaxWitnessDelay);
      const Duration outbound_delay = std::min(link.outbound_delay.get_delay(), kMaxWitnessDelay);
      ++connected_count;
      if (link.is_timely(timing_)) {
        ++connectivity.substation_count;
        connectivity.count_with_margin += link.has_margin(timing_, now) ? 1 : 0;
        connectivity.mismatch_count += link.has_config_mismatch ? 1 : 0;
        connectivity.late_count += link.has_late_commands(now) ? 1 : 0;
      }
      connectivity.mean_delay += delay;
      connectivity.mean_outbound_delay += outbound_delay;
      connectivity.max_delay = std::max({connectivity.max_delay, delay, outbound_delay});
    }
  }
  connectivity.mean_delay /= std::max(connected_count, 1);
  connectivity.mean_outbound_delay /= std::max(connected_count, 1);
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

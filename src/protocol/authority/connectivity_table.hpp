#pragma once

#include <array>
#include <vector>

#include "protocol/authority/timing.hpp"

namespace wabp {

/// A path's latest delays.
class RecentDelay {
 public:
  /// With `is_first`, the earlier samples are discarded.
  void add_sample(Duration delay, bool is_first) {
    const Duration sample = std::clamp(delay, Duration{}, kMaxSample);
    std::shift_right(samples_.begin(), samples_.end(), 1);
    std::fill_n(samples_.begin(), is_first ? samples_.size() : 1, sample);
  }
  /// Returns the least of the last three samples, so that a short spike has no effect.
  Duration get_delay() const { return std::min({samples_[0], samples_[1], samples_[2]}); }
  Duration get_max_sample() const { return std::ranges::max(samples_); }
  Duration get_last_sample() const { return samples_[0]; }

 private:
  static constexpr Duration kMaxSample = 1s;
  std::array<Duration, 8> samples_{};
};

/// A master's record of one substation.
struct SubstationLink {
  NodeId node{};
  /// Of frames, which show a change soonest during a fault.
  DelayEstimator delay;
  /// Of membership proposals, and of the membership leases that answer them.
  RecentDelay outbound_delay;
  RecentDelay inbound_delay;
  Epoch reported_epoch{};
  Timestamp frame_received_at = Timestamp::min();
  Timestamp membership_lease_received_at = Timestamp::min();
  WitnessLease lease;
  SubstationProcessId process_id = 0;
  bool has_config_mismatch = false;
  /// When the last two consecutive decisions ended as Verdict::past_deadline, latest first.
  std::array<Timestamp, 2> late_command_times{Timestamp::min(), Timestamp::min()};
  CommandObstacle peer_obstacle = CommandObstacle::no_timely_path;

  /// Returns whether messages pass in both directions.
  bool is_connected(Timestamp now) const;
  /// Returns whether a command on this substation's frames reaches it before the deadline and in its window.
  bool is_timely(const TimingSettings& timing) const;
  /// For a connected and timely link: returns whether it shows no sign of a failure, and has a margin for jitter.
  bool has_margin(const TimingSettings& timing, Timestamp now) const;
  bool has_late_commands(Timestamp now) const;
  CommandObstacle find_obstacle(const TimingSettings& timing, Timestamp now) const;
  /// Returns the delay of the slower direction.
  Duration get_longer_delay() const { return std::max(outbound_delay.get_delay(), inbound_delay.get_delay()); }
};

/// A master's records of its area's own substations, best witness candidate first, and then of its tie substations.
class ConnectivityTable {
 public:
  explicit ConnectivityTable(const AreaConfig& area);

  void reset_links();

  SubstationLink* find_link(NodeId node) {
    const std::size_t index = get_index(node);
    return index < links_.size() ? &links_[index] : nullptr;
  }
  const SubstationLink* find_link(NodeId node) const {
    const std::size_t index = get_index(node);
    return index < links_.size() ? &links_[index] : nullptr;
  }

  /// Returns zero for a node that is no substation of the area.
  Duration get_outbound_delay(NodeId node) const;
  std::span<const SubstationLink> get_links() const { return links_; }
  std::span<const SubstationLink> get_voters() const { return get_links().first(voter_count_); }
  /// Returns the outbound delay within which most voters are connected on timely paths.
  std::optional<Duration> find_majority_delay(Timestamp now);
  Connectivity compute_connectivity(Timestamp now) const;

 private:
  void add_links(const std::vector<NodeId>& nodes);
  std::size_t get_index(NodeId node) const {
    return to_underlying(node) < indexes_.size() ? indexes_[to_underlying(node)] : links_.size();
  }

  const TimingSettings& timing_;
  std::vector<SubstationLink> links_;
  /// Maps a NodeId to its index in `links_`.
  std::vector<std::uint16_t> indexes_;
  std::size_t voter_count_ = 0;
  /// Scratch space, one element for each voter.
  std::vector<Duration> voter_delays_;
};

}  // namespace wabp

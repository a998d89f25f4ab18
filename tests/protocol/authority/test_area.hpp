#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/core/random.hpp"
#include "protocol/authority/master_authority.hpp"
#include "protocol/authority/substation_authority.hpp"

namespace wabp {

using NodeIndexes = std::vector<std::size_t>;

/// The authority state machines of one area in virtual time. Substations have the lowest node indexes, and the first
/// of them are witnesses. Adds a test failure if any node regards an epoch as held after a higher one has been held,
/// which covers two holders at one instant. One master's consecutive epochs under one peer grant count as its latest.
class TestArea {
 public:
  struct Path {
    Duration delay{};
    Duration jitter{};
    double loss_probability = 0;
  };

  struct EpochStart {
    Epoch epoch{};
    Timestamp time;
    /// The time since the end of the previous epoch's last claim.
    Duration gap{};
    HandoverCause cause{};
  };

  explicit TestArea(std::size_t substation_count = 12, Duration delay = 3ms, std::uint64_t seed = 1);
  ~TestArea();

  void run_for(Duration duration);
  /// Starts the node with no state. Its clock has a random offset within the error bound.
  void restart_node(std::size_t node);
  /// Restarts both masters with a watchdog, which no kill or pause affects, in an area that is always disturbed.
  void enable_watchdogs();
  void kill_node(std::size_t node);
  /// Freezes the master's process with its watchdog, and moves its address to the one frozen before, or to a new one.
  void swap_processes(std::size_t master);
  /// The frozen process reads its clock once more and exits, and its watchdog resumes.
  void stop_frozen_process(std::size_t master);
  void pause_node(std::size_t node, Duration duration);
  /// The node knows that its clock is bad while `offset` is not zero.
  void set_clock_offset(std::size_t node, Duration offset);
  void set_paths(const NodeIndexes& senders, const NodeIndexes& receivers, const Path& path);
  void set_both_directions(const NodeIndexes& first, const NodeIndexes& second, const Path& path);
  /// Gives each running master a decision for `target` now and runs to its deadline. Returns the time to execution.
  std::optional<Duration> run_decision(std::size_t target);

  Timestamp get_time() const { return now_; }
  const AreaConfig& get_config() const { return config_; }
  const NodeIndexes& get_nodes() const { return node_indexes_; }
  std::size_t get_primary() const { return config_.substations.size(); }
  std::size_t get_secondary() const { return get_primary() + 1; }
  MasterAuthority& get_master(std::size_t node);
  SubstationAuthority& get_substation(std::size_t node);
  bool is_running(std::size_t node) const;
  std::optional<std::size_t> find_holder() const;
  const std::vector<EpochStart>& get_epoch_starts() const { return epoch_starts_; }
  std::size_t get_message_count() const { return message_count_; }

  /// May change each message that the node with the given index sends.
  std::function<void(std::size_t, AuthorityMessage&)> alter_message;
  /// Without peer grants, the checks of exclusion take no epoch as superseded.
  bool drops_peer_grant_requests = false;

 private:
  struct TestNode;
  struct TestWatchdog;
  using Delivery = std::function<void(TestNode&, const Envelope&)>;

  void send_delivery(TestNode& sender, std::size_t receiver, const Delivery& delivery);
  void run_node(TestNode& node);
  void poll_watchdog(TestNode& node, const std::shared_ptr<TestWatchdog>& watchdog);
  void send_frames(TestNode& substation);
  void send_decision(TestNode& master, std::size_t target, Timestamp deadline);
  void release_decision(TestNode& substation);
  Epoch get_latest_epoch() const { return epoch_starts_.empty() ? Epoch{} : epoch_starts_.back().epoch; }
  /// Returns whether every started epoch above `epoch` belongs to the same master.
  bool owns_later_epochs(Epoch epoch) const;
  /// Returns whether a peer grant that has been sent permits `epoch` at the present true time.
  bool is_peer_granted(Epoch epoch) const;
  /// Fails if any node regards the other master as the holder, or if that master has used an epoch above `epoch`.
  void check_release(const TestNode& substation, Epoch epoch);
  void check_epochs(const TestNode& node);

  AreaConfig config_;
  Random random_;
  Timestamp now_{1000s};
  NodeIndexes node_indexes_;
  std::vector<std::unique_ptr<TestNode>> nodes_;
  std::vector<std::vector<Path>> paths_;
  std::multimap<Timestamp, std::function<void()>> events_;
  std::vector<EpochStart> epoch_starts_;
  std::map<Epoch, HandoverCause> causes_;
  std::map<Epoch, Timestamp> claim_ends_;
  /// PeerGrant::from by PeerGrant::retired_epoch.
  std::map<Epoch, Timestamp> retirements_;
  /// The latest PeerGrant::until by PeerGrant::retired_epoch.
  std::map<Epoch, Timestamp> peer_grant_ends_;
  /// The highest epoch of a released staged decision, indexed like AreaConfig::masters.
  std::array<Epoch, 2> released_epochs_{};
  std::optional<Timestamp> executed_at_;
  std::size_t message_count_ = 0;
  bool has_watchdogs_ = false;
};

inline constexpr TestArea::Path kCutPath{.loss_probability = 1};

}  // namespace wabp

#pragma once

#include <map>

#include "testbed/feed/replica_status.hpp"
#include "testbed/power/grid_simulator.hpp"
#include "testbed/process/lateness_recorder.hpp"

namespace wabp {

struct FeedSettings {
  /// How far ahead of the present the sequencer seals the log.
  Duration lookahead = kDefaultLookahead;
  /// Replicas run on other machines, so one that loses the sequencer is a real failure instead of an overload.
  bool is_distributed = false;
};

/// From `at` on, the measurements cannot be trusted, so the run is invalid.
struct FeedFailure {
  Timestamp at;
  Timestamp detected_at;
  std::string reason;
};

/// Compares the replicas' digests, and measures their lag and their outages.
class ReplicaMonitor {
 public:
  /// With a larger lag, the substations are about to report bad quality.
  static constexpr Duration kMaxLag = 200ms;
  /// Between machines, the network's delay adds to the lag.
  static constexpr Duration kMinDistributedStall = 100ms;

  /// `plan` must outlive the monitor.
  ReplicaMonitor(const Plan& plan, const FeedSettings& settings);

  /// Lag and outages count from `time_zero`.
  void start_scenario(Timestamp time_zero);
  /// The area of `status` must exist.
  void on_status(const ReplicaStatus& status, Timestamp now);
  void check_replicas(Timestamp now);

  /// Returns the first divergence or overload.
  const std::optional<FeedFailure>& get_failure() const { return failure_; }
  /// Adds the lag, a `feed_stall` event with `event_index` for each outage, and any failure. After a failure, marks the
  /// later faults of `record.grid` as undetectable.
  void add_to_record(RunRecord& record, std::size_t event_index) const;

 private:
  struct ReplicaState {
    /// The highest that the replica or its predecessors reported, and at least time 0.
    Tick checkpoint;
    Tick sealed_horizon;
    /// The replica has lacked the log at some time since it was last up to date.
    bool was_disconnected = false;
    /// Index into `outages_`.
    std::optional<std::size_t> outage_index;
    LatenessRecorder lag;
  };
  struct Outage {
    AreaId area{};
    Timestamp from;
    std::optional<Timestamp> until;
  };
  struct ReportedDigest {
    std::uint64_t digest = 0;
    std::optional<AreaId> area;
  };

  void compare_digest(const ReplicaStatus& status, Timestamp now);
  void check_replica(AreaId area, Timestamp now);

  const Plan& plan_;
  FeedSettings settings_;
  Timestamp time_zero_ = kNever;
  /// Indexed by AreaId.
  std::vector<ReplicaState> replicas_;
  std::vector<Outage> outages_;
  /// The first report of each checkpoint.
  std::map<Tick, ReportedDigest> digests_;
  std::optional<FeedFailure> failure_;
};

}  // namespace wabp

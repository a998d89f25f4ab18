#include "testbed/feed/replica_monitor.hpp"

#include <fmt/format.h>

namespace wabp {
namespace {

/// A replica that acknowledges the log later than this is cut off, stopped or dead.
constexpr Duration kMaxAcknowledgementDelay = ReplicaMonitor::kMaxLag * 3 / 4;
/// On a machine of its own, a replica that lags by less has been slowed for a while, and is not overloaded.
constexpr Duration kMaxDistributedLag = 2s;

std::string describe_replica(std::optional<AreaId> area) {
  return area ? fmt::format("the replica of area {}", to_underlying(*area)) : "the reference replica";
}

/// After `feed_failed_at` the instruments may have given no valid measurement, so no node could detect a fault.
/// Returns the number of fault periods that it marks as undetectable.
std::size_t mark_unmeasured_faults(GridRecord& grid, Timestamp feed_failed_at) {
  std::size_t marked_count = 0;
  for (InjectedFault& fault : grid.faults) {
    for (FaultPeriod& period : fault.periods) {
      if (period.from + period.masked_duration > feed_failed_at && std::exchange(period.is_detectable, false)) {
        ++marked_count;
      }
    }
  }
  return marked_count;
}

}  // namespace

ReplicaMonitor::ReplicaMonitor(const Plan& plan, const FeedSettings& settings)
    : plan_(plan), settings_(settings), replicas_(plan.areas.size()) {}

void ReplicaMonitor::start_scenario(Timestamp time_zero) {
  time_zero_ = time_zero;
  for (ReplicaState& replica : replicas_) {
    replica.checkpoint = std::max(replica.checkpoint, to_tick(time_zero));
  }
}

void ReplicaMonitor::on_status(const ReplicaStatus& status, Timestamp now) {
  compare_digest(status, now);
  if (!status.area) {
    return;
  }
  ReplicaState& replica = replicas_.at(to_underlying(*status.area));
  replica.sealed_horizon = status.sealed_horizon;
  // A restarted replica reports earlier checkpoints again.
  replica.was_disconnected |= status.checkpoint < replica.checkpoint - kMaxAcknowledgementDelay;
  if (status.checkpoint > replica.checkpoint && status.checkpoint > time_zero_) {
    for (const Duration lag : status.lags) {
      replica.lag.record_action(now, now + lag);
    }
    replica.lag.stalls.clear();
  }
  replica.checkpoint = std::max(replica.checkpoint, status.checkpoint);
}

void ReplicaMonitor::compare_digest(const ReplicaStatus& status, Timestamp now) {
  const ReportedDigest& first =
      digests_.try_emplace(status.checkpoint, ReportedDigest{status.digest, status.area}).first->second;
  if (first.digest != status.digest && !failure_) {
    const Timestamp diverged_at = status.checkpoint - kDigestInterval;
    failure_ = {
        diverged_at, now,
        fmt::format("the grid simulator diverged: {}, {} had the digest {:016x}, and {} had {:016x}. Expected "
                    "the same build of wabp, C library and grid files on every host",
                    diverged_at < time_zero_ ? "before time 0"
                                             : fmt::format("at {} ms", to_milliseconds(status.checkpoint - time_zero_)),
                    describe_replica(status.area), status.digest, describe_replica(first.area), first.digest)};
  }
}

void ReplicaMonitor::check_replicas(Timestamp now) {
  if (now >= time_zero_) {
    for (const AreaConfig& area : plan_.areas) {
      check_replica(area.id, now);
    }
  }
}

void ReplicaMonitor::check_replica(AreaId area, Timestamp now) {
  ReplicaState& replica = replicas_[to_underlying(area)];
  const Timestamp due_horizon = now + settings_.lookahead;
  replica.was_disconnected |= due_horizon - replica.sealed_horizon > kMaxAcknowledgementDelay;
  if (replica.checkpoint >= now) {
    replica.was_disconnected = false;
    if (const std::optional<std::size_t> outage_index = std::exchange(replica.outage_index, std::nullopt)) {
      outages_[*outage_index].until = now;
    }
  } else if (const Duration lag = due_horizon - replica.checkpoint;
             lag > (settings_.is_distributed ? kMinDistributedStall : kMaxLag)) {
    if (!replica.outage_index) {
      replica.outage_index = outages_.size();
      outages_.push_back({area, replica.checkpoint - settings_.lookahead});
    }
    const Duration lag_limit = settings_.is_distributed ? kMaxDistributedLag : kMaxLag;
    if (!failure_ && lag > lag_limit && !(settings_.is_distributed && replica.was_disconnected)) {
      failure_ = {outages_[*replica.outage_index].from, now,
                  fmt::format("the grid simulator of area {} fell over {} ms behind real time", to_underlying(area),
                              to_milliseconds(lag_limit))};
    }
  }
}

void ReplicaMonitor::add_to_record(RunRecord& record, std::size_t event_index) const {
  LatenessRecorder total_lag;
  for (const AreaConfig& area : plan_.areas) {
    const LatenessRecorder& lag = replicas_[to_underlying(area.id)].lag;
    record.testbed.replica_lags.push_back({area.id, lag.make_summary("grid simulator")});
    total_lag.add_samples(lag);
  }
  record.testbed.simulator_lag = total_lag.make_summary("grid simulator");
  for (const Outage& outage : outages_) {
    record.events.push_back({.event_index = event_index,
                             .action = InjectedAction::feed_stall,
                             .area = outage.area,
                             .targets = get_area(plan_, outage.area).substations,
                             .at = outage.from,
                             .until = outage.until});
  }
  if (failure_) {
    record.invalid_reasons.push_back(fmt::format("{}. The {} faults that began since then count as undetectable",
                                                 failure_->reason, mark_unmeasured_faults(record.grid, failure_->at)));
  }
}

}  // namespace wabp

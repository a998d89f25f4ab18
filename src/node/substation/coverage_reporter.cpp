#include "node/substation/coverage_reporter.hpp"

namespace wabp {
namespace {

/// Longer than a master without authority defers a refusal.
constexpr Duration kMaxMasterLag = 1s;

}  // namespace

void CoverageReporter::on_measurement(Tick tick) {
  if (!last_measured_tick_ || tick > *last_measured_tick_ + kMaxBridgedGap) {
    log_own_interval();
    previous_quiet_interval_ = get_quiet_interval();
    // The first checkpoint gives the direction elements their reference.
    own_interval_.from = std::max<Tick>(tick + kCheckpointInterval, repeated_until_);
    quiet_from_ = std::max(quiet_from_, own_interval_.from);
    restart_tick_ = restart_tick_.value_or(own_interval_.from);
  }
  last_measured_tick_ = tick;
}

void CoverageReporter::on_suspect(TickInterval window) {
  // One bus section can pick up while another is unmeasured.
  const Tick until = std::min(window.from, last_measured_tick_.value_or(Tick{}));
  if (std::max(quiet_from_, suspect_until_) < until) {
    previous_quiet_interval_ = {quiet_from_, until};
  }
  suspect_until_ = std::max(suspect_until_, window.until);
}

void CoverageReporter::on_pickup(Tick tick) {
  if (tick < suspect_until_) {
    quiet_from_ = std::max(quiet_from_, tick + 1ms);
  }
}

void CoverageReporter::on_delegated_report(TickInterval window) {
  const TickInterval earlier = delegated_.value_or(window);
  delegated_ = {std::min(earlier.from, window.from), std::max(earlier.until, window.until)};
}

void CoverageReporter::on_master_coverage(std::size_t master_index, TickInterval interval) {
  if (interval.is_empty()) {
    return;
  }
  Tick& covered_until = master_covered_until_[master_index];
  if (interval.from > covered_until) {
    unconfirmed_ = {covered_until, std::max<Tick>(unconfirmed_.until, interval.from + kCheckpointInterval)};
  }
  covered_until = std::max(covered_until, interval.until);
}

void CoverageReporter::on_timer(Tick first_pending_start) {
  // An interval that began now would keep its early start if the error were slewed away.
  if (station_.clock_monitor.is_behind_peers()) {
    discard_intervals();
  }
  was_clock_trusted_ |= station_.clock_monitor.is_good();
  log_forward_step();
  own_interval_.until = std::min(last_measured_tick_.value_or(Tick{}), first_pending_start);
  // The other master may crash before it logs its coverage of that time.
  if (suspect_until_ > unconfirmed_.from) {
    required_until_ = std::max(required_until_, unconfirmed_.until);
  }
  if (delegated_ && delegated_->from <= first_pending_start) {
    own_interval_.until = std::min(own_interval_.until, delegated_->from);
    log_own_interval();
    own_interval_.from = std::max(own_interval_.from, std::exchange(delegated_, std::nullopt)->until);
  }
  if (own_interval_.until > std::ranges::max(master_covered_until_) + kMaxMasterLag) {
    required_until_ = std::max(required_until_, own_interval_.until);
  }
  if (own_interval_.until - logged_until_ >= get_coverage_entry_interval(logged_until_ - quiet_from_)) {
    log_own_interval();
  }
}

void CoverageReporter::on_clock_fault() {
  if (std::chrono::abs(station_.clock_monitor.get_last_step()) > kMaxBridgedStep) {
    forward_steps_.on_step(station_.clock_monitor);
    discard_intervals();
  }
}

void CoverageReporter::log_forward_step() {
  if (const auto skipped = station_.clock_monitor.is_good() ? forward_steps_.take_skipped_ticks() : std::nullopt) {
    const NodeId substation = station_.config.id;
    station_.log.append_entry(CoverageEntry{
        substation, area_, skipped->from, {{substation, skipped->from}, {kSkippedTimeId, skipped->until}}});
  }
}

void CoverageReporter::discard_intervals() {
  log_own_interval();
  was_clock_trusted_ = false;
  restart_tick_ = Tick{};
  repeated_until_ = station_.clock_monitor.get_trusted_until();
  last_measured_tick_.reset();
  delegated_.reset();
  previous_quiet_interval_ = own_interval_ = unconfirmed_ = {};
  quiet_from_ = suspect_until_ = logged_until_ = {};
  master_covered_until_ = {};
  required_until_ = Tick{1ms};
}

std::optional<Tick> CoverageReporter::close_interval(Tick first_pending_start) {
  required_until_ = Tick::max();
  on_timer(first_pending_start);
  log_own_interval();
  const bool is_complete = was_clock_trusted_ && !own_interval_.is_empty() && first_pending_start == Tick::max();
  return is_complete ? last_measured_tick_ : std::nullopt;
}

void CoverageReporter::resume_interval(Tick tick) {
  last_measured_tick_ = own_interval_.from = tick;
  quiet_from_ = tick + kCheckpointInterval;
}

TickInterval CoverageReporter::get_quiet_interval() const {
  const TickInterval present{quiet_from_, last_measured_tick_.value_or(Tick{})};
  return present.is_empty() || present.until <= suspect_until_ ? previous_quiet_interval_ : present;
}

void CoverageReporter::log_own_interval() {
  if (own_interval_.is_empty() || logged_until_ >= std::min(required_until_, own_interval_.until) ||
      !was_clock_trusted_) {
    return;
  }
  if (const std::uint64_t count = station_.log.get_status().get_loss_count();
      std::exchange(log_loss_count_, count) != count) {
    own_interval_.from = last_measured_tick_.value_or(own_interval_.until);
    return;
  }
  logged_until_ = own_interval_.until;
  const NodeId substation = station_.config.id;
  CoverageEntry entry{substation, area_, logged_until_, {{substation, own_interval_.from}}};
  if (own_interval_.from == restart_tick_) {
    entry.substations.push_back({kProcessStartId, own_interval_.from});
  }
  station_.log.append_entry(entry);
}

}  // namespace wabp

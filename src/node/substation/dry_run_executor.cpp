#include "node/substation/dry_run_executor.hpp"

#include "node/substation/trip_preconditions.hpp"
#include "protocol/authority/timing.hpp"

namespace wabp {
namespace {

DryRunVerdict find_most_frequent_verdict(std::span<const DryRunResult::Exception> zones) {
  std::array<std::array<std::size_t, 2>, kEnumeratorCount<Verdict>> counts{};
  std::size_t highest_count = 0;
  DryRunVerdict most_frequent;
  for (const auto& [zone, verdict] : zones) {
    if (++counts[to_underlying(verdict.verdict)][verdict.has_unmetered_feeder ? 1 : 0] > highest_count) {
      ++highest_count;
      most_frequent = verdict;
    }
  }
  return most_frequent;
}

}  // namespace

DryRunExecutor::DryRunExecutor(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                               CommandExecutor& executor, const OrderReceiver& order_receiver)
    : station_(station), area_(area), zones_(zones), executor_(executor), order_receiver_(order_receiver) {
  exceptions_.reserve(zones.size());
  for (const LocalZone& zone : zones) {
    for (const ZoneTerminal& member : zone.config->terminals) {
      if (member.substation != station.config.id) {
        remote_terminals_.emplace(member.terminal, RemoteTerminal{member.substation});
      }
    }
  }
}

void DryRunExecutor::on_dry_run(const Envelope& envelope, const DryRun& run, Timestamp now) {
  for (const auto& [tick, block] : run.blocks) {
    if (const auto entry = remote_terminals_.find(block.terminal); entry != remote_terminals_.end()) {
      entry->second.tag_error = find_tag_error(block, tick, entry->second.substation, station_);
    }
  }
  if (run.epoch == Epoch{}) {
    return;
  }
  const std::optional<Verdict> epoch_error = executor_.find_epoch_error(envelope, run.epoch, run.proof, now);
  last_run_at_ = now = station_.endpoint.read_time(now);
  reset_result(epoch_error.value_or(Verdict::config_mismatch), now);
  if (epoch_error) {
    return;
  }
  const Timestamp deadline = compute_deadline(envelope, run);
  ZoneListing& listing = zone_listings_[get_master_index(area_, envelope.sender)];
  listing.add_page(run.zone_digest, run.zone_hashes);
  for (std::size_t index = 0; index < zones_.size(); ++index) {
    const LocalZone& zone = zones_[index];
    exceptions_.push_back(
        {zone.config->id, judge_zone(zone, run, listing.is_shared(index) ? zone.hash : ConfigHash{}, deadline, now)});
  }
  // Otherwise the common verdict is that of the zones which only the master has.
  if (listing.has_all_zones() && !zones_.empty()) {
    result_->common_verdict = find_most_frequent_verdict(exceptions_);
  }
  std::erase_if(exceptions_, [&](const auto& exception) { return exception.verdict == result_->common_verdict; });
  std::ranges::sort(exceptions_, {}, &DryRunResult::Exception::zone);
}

void DryRunExecutor::reset_result(Verdict verdict, Timestamp now) {
  result_ = {executor_.get_current_epoch(), now, {verdict}};
  exceptions_.clear();
}

std::optional<DryRunResult> DryRunExecutor::take_result_page() {
  std::optional<DryRunResult> result = result_;
  if (result) {
    result->exceptions = take_next_page<decltype(result->exceptions)>(exceptions_, next_exception_index_);
  }
  return result;
}

void DryRunExecutor::on_key_mismatch(Timestamp now) {
  if (std::chrono::abs(now - last_run_at_) > kDryRunLifetime) {
    reset_result(Verdict::forged_evidence, now);
  }
}

Timestamp DryRunExecutor::compute_deadline(const Envelope& envelope, const DryRun& run) const {
  const Duration max_round_trip = get_max_round_trip(area_.timing);
  const Duration peer_frame_delay =
      frame_delays_[1 - get_master_index(area_, envelope.sender)].value_or(max_round_trip);
  const Duration evidence_delay = std::min(run.frame_delay.value_or(max_round_trip),
                                           peer_frame_delay + run.forwarding_delay.value_or(max_round_trip));
  return std::min(run.deadline, envelope.sent_at + max_round_trip - evidence_delay);
}

DryRunVerdict DryRunExecutor::judge_zone(const LocalZone& zone, const DryRun& run, ConfigHash config_hash,
                                         Timestamp deadline, Timestamp now) const {
  if (const std::optional<Verdict> error = find_command_error(zone, config_hash, deadline, station_, now)) {
    return {*error};
  }
  if (const std::optional<Verdict> error = find_readiness_error(*zone.config, order_receiver_)) {
    return {*error};
  }
  if (!run.knows_orders) {
    return {Verdict::orders_unknown};
  }
  if (station_.breaker_driver.has_failed_output()) {
    return {Verdict::trip_output_failed};
  }
  if (const std::optional<DryRunVerdict> error = zone.config->dead_station
                                                     ? station_.dead_stations.find_evidence_error(zone.config->id, now)
                                                     : find_evidence_error(zone)) {
    return *error;
  }
  if (run.is_shadow || order_receiver_.get_orders().is_shadow_mode(zone.config->id)) {
    return {Verdict::shadow};
  }
  // The master has no such order, and reads a lasting `blocked` as a table that differs from its own.
  if (std::ranges::any_of(zone.config->breakers, [&](const ZoneTerminal& breaker) {
        return order_receiver_.is_withheld_by_own_area(breaker.terminal);
      })) {
    return {order_receiver_.is_own_area_in_shadow_mode() ? Verdict::shadow : Verdict::partly_blocked};
  }
  if (std::ranges::any_of(zone.config->breakers, [&](const ZoneTerminal& breaker) {
        return breaker.substation == station_.config.id && order_receiver_.is_blocked_by_other_area(breaker.terminal);
      })) {
    return {Verdict::partly_blocked};
  }
  const bool is_blocked = std::ranges::any_of(zone.config->breakers, [&](const ZoneTerminal& breaker) {
    return breaker.substation == station_.config.id && order_receiver_.is_blocked(zone.config->id, breaker.terminal);
  });
  return {is_blocked ? Verdict::blocked : Verdict::executed};
}

std::optional<DryRunVerdict> DryRunExecutor::find_evidence_error(const LocalZone& zone) const {
  std::size_t least_core_count = 2;
  for (std::size_t index = 0; index < zone.terminal_indices.size(); ++index) {
    if (const std::optional<std::size_t>& local_index = zone.terminal_indices[index]) {
      least_core_count = std::min(least_core_count, station_.core_reporter.find_core_count(*local_index).value_or(2));
    } else if (const auto& error = remote_terminals_.at(zone.config->terminals[index].terminal).tag_error) {
      return DryRunVerdict{*error};
    }
  }
  if (least_core_count < (zone.config->kind == ZoneKind::bus || zone.config->ends ? 2U : 1U)) {
    return DryRunVerdict{Verdict::rule_not_satisfied, least_core_count == 0};
  }
  if (station_.monitor.lacks_positions(zone.config->id)) {
    return DryRunVerdict{Verdict::position_unproven};
  }
  return std::nullopt;
}

}  // namespace wabp

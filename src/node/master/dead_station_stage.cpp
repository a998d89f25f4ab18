#include "node/master/dead_station_stage.hpp"

namespace wabp {
namespace {

/// A tick is searched for a candidate once its reports have had this time to arrive.
constexpr Duration kReportTimeout = 40ms;
/// The starts that one fault gives a candidate and a decision differ by less than this, and one sample interval.
constexpr Duration kMaxStartDifference = 56ms;

bool is_same_fault(const ZoneConfig& zone, Tick first_start, Tick second_start) {
  return std::chrono::abs(first_start - second_start) <= kMaxStartDifference + get_sample_interval(*zone.dead_station);
}

/// Also true if the onset of `start` precedes the close of the window of `reported_start`, as when a fault evolves.
bool is_reported_by(const ZoneConfig& zone, const TimingSettings& timing, Tick start, Tick reported_start) {
  return is_same_fault(zone, start, reported_start) ||
         (start > reported_start && start - zone.dead_station->delay < reported_start + timing.window_length);
}

}  // namespace

DeadStationStage::DeadStationStage(const MasterConfig& config, const SubstationLinks& links, MessageSender& sender,
                                   DecisionListener& listener)
    : area_(config.area),
      peer_(get_peer_master(area_, config.id)),
      links_(links),
      sender_(sender),
      listener_(listener) {
  for (const ZoneConfig& zone : config.zones) {
    if (zone.dead_station) {
      zones_.push_back({DeadStationStore(zone)});
    }
  }
}

DeadStationStage::Zone* DeadStationStage::find_zone(ZoneId zone) {
  const auto match = std::ranges::find(zones_, zone, [](const Zone& item) { return item.store.get_zone().id; });
  return match == zones_.end() ? nullptr : &*match;
}

bool DeadStationStage::is_station_heard(const Zone& zone, Timestamp now) const {
  return links_.is_heard(zone.store.get_zone().dead_station->substation) ||
         std::chrono::abs(now - zone.peer_heard_at) < kStationSilenceTimeout;
}

bool DeadStationStage::on_report(const Envelope& envelope, const DeadStationReport& report, Timestamp now) {
  Zone* zone = find_zone(report.zone);
  if (zone == nullptr || (envelope.sender != report.far_end && envelope.sender != peer_)) {
    return false;
  }
  if (links_.is_heard(zone->store.get_zone().dead_station->substation) && !report.is_station_heard) {
    sender_.send_message(report.far_end, StationHeard{report.zone}, now);
    sender_.send_message(peer_, StationHeard{report.zone}, now);
  }
  if (is_station_heard(*zone, now) || !zone->store.add_report(report, envelope.received_at)) {
    return true;
  }
  zone->newest_tick = std::max(zone->newest_tick, report.tick);
  zone->unsearched_tick = std::min(zone->unsearched_tick, report.tick);
  has_pending_zone_ = true;
  if (zone->store.is_complete(report.tick)) {
    zone->newest_complete_tick = std::max(zone->newest_complete_tick, report.tick);
    decide_tick(*zone, report.tick, envelope.received_at, now);
  }
  return true;
}

bool DeadStationStage::on_peer_message(const StationHeard& message, Timestamp now) {
  Zone* zone = find_zone(message.zone);
  if (zone != nullptr) {
    zone->peer_heard_at = now;
  }
  return zone != nullptr;
}

void DeadStationStage::decide_tick(Zone& zone, Tick tick, Timestamp received_at, Timestamp now) {
  const ZoneConfig& config = zone.store.get_zone();
  const DeadStationReports reports = zone.store.find_reports(tick);
  const RuleResult result = evaluate_dead_station(config, config.settings, tick, reports);
  if (!result.is_trip || received_at >= get_window_close_time(*result.window, config.settings, area_.timing)) {
    return;
  }
  if (result.window->start != zone.decided_start) {
    zone.decided_start = zone.reported_start = result.window->start;
    if (zone.candidate && is_same_fault(config, zone.candidate->window.start, zone.decided_start)) {
      zone.candidate.reset();
    }
    listener_.on_decision(config, *result.window, zone.store.make_evidence(tick), received_at);
  }
  for (const DeadStationReport* report : reports) {
    sender_.send_message(peer_, *report, now);
  }
}

void DeadStationStage::search_candidate(Zone& zone, Tick tick) {
  const ZoneConfig& config = zone.store.get_zone();
  const DeadStationReports reports = zone.store.find_reports(tick);
  // Any current through the zone looks like a fault in an incomplete sum, so a lost report alone is no candidate.
  if (!zone.store.is_complete(tick) &&
      zone.newest_complete_tick >= tick - 2 * get_sample_interval(*config.dead_station)) {
    return;
  }
  const RuleResult result = evaluate_dead_station(config, config.settings, tick, reports);
  if (!result.window || is_reported_by(config, area_.timing, result.window->start, zone.reported_start)) {
    return;
  }
  if (zone.candidate && !is_same_fault(config, result.window->start, zone.candidate->window.start)) {
    return;
  }
  Refusal refusal{zone.candidate ? zone.candidate->window : *result.window,
                  result.is_trip ? RefusalReason::window_closed : result.reason,
                  {config.dead_station->substation}};
  for (std::size_t index = 0; index < reports.size(); ++index) {
    if (reports[index] == nullptr || !reports[index]->samples.back().has_flag(DeadStationSample::kIsUsableBit)) {
      add_substation(refusal.substations, zone.store.get_far_ends()[index]);
    }
  }
  zone.candidate = refusal;
}

void DeadStationStage::refuse_candidate(Zone& zone) {
  zone.reported_start = zone.candidate->window.start;
  listener_.on_refusal(*std::exchange(zone.candidate, std::nullopt));
}

void DeadStationStage::on_timer(Timestamp drained_until) {
  if (!std::exchange(has_pending_zone_, false)) {
    return;
  }
  for (Zone& zone : zones_) {
    const ZoneConfig& config = zone.store.get_zone();
    while (zone.unsearched_tick <= to_tick(drained_until - kReportTimeout)) {
      const Tick tick = zone.unsearched_tick;
      zone.unsearched_tick = tick < zone.newest_tick ? tick + get_sample_interval(*config.dead_station) : Tick::max();
      search_candidate(zone, tick);
    }
    // By then the window of a decision of the same fault has closed too.
    if (zone.candidate &&
        drained_until >= get_window_close_time(zone.candidate->window, config.settings, area_.timing) +
                             kMaxStartDifference + get_sample_interval(*config.dead_station)) {
      refuse_candidate(zone);
    }
    has_pending_zone_ |= zone.candidate || zone.unsearched_tick != Tick::max();
  }
}

void DeadStationStage::on_clock_fault() {
  for (Zone& zone : zones_) {
    if (zone.candidate) {
      refuse_candidate(zone);
    }
    zone.store.discard_reports();
    zone.newest_tick = zone.newest_complete_tick = {};
    zone.unsearched_tick = Tick::max();
  }
}

}  // namespace wabp

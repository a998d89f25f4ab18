#include "operations/admin/event_publisher.hpp"

#include "operations/admin/area_summary.hpp"
#include "operations/admin/status_json.hpp"
#include "operations/admin/status_sampler.hpp"
#include "operations/events/event_text.hpp"
#include "operations/outstation/point_sampler.hpp"

namespace wabp {
namespace {

constexpr Duration kMaxStatusAge = 1s;
/// A sample can fall between the two holders of a handover, which must not toggle every zone.
constexpr Duration kHandoverTolerance = kStatusInterval * 3 / 2;
/// After a longer time between two samples, the master's timeouts may have expired only because it did not run.
constexpr Duration kMaxSampleInterval = kStatusInterval * 7 / 4;

/// Makes each point invalid whose value in `update` differs from that in `previous_addresses`, unless it says whether
/// this master is the holder.
void invalidate_changes(const std::vector<PointAddress>& previous_addresses, PointUpdate& update) {
  std::vector<PointAddress> changed_addresses;
  std::ranges::set_symmetric_difference(previous_addresses, *update.on_addresses,
                                        std::back_inserter(changed_addresses));
  std::erase(changed_addresses, get_address(AreaSignal::this_master_is_holder));
  std::erase_if(*update.on_addresses,
                [&](PointAddress address) { return std::ranges::binary_search(changed_addresses, address); });
  std::ranges::copy(changed_addresses, std::back_inserter(update.unknown_addresses));
  std::ranges::sort(update.unknown_addresses);
}

}  // namespace

EventPublisher::EventPublisher(const MasterDaemonConfig& config, const HistorySource& log, EventFeed& feed,
                               Duration now)
    : catalog_(config),
      feed_(feed),
      event_log_({&catalog_, log.read_page, log.query_progress}, feed, now),
      started_at_(now),
      sampled_at_(now),
      holder_seen_at_(now) {
  if (config.outstation) {
    outstation_.emplace(*config.outstation, get_common_address(config), list_points(catalog_));
  }
}

void EventPublisher::update_state(const MasterStatus& status, Duration now) {
  update_.time_tag = {to_tick(status.time + (now - sampled_at_)), !status.alarms.contains(Alarm::clock_fault)};
  if (now - started_at_ < kAlarmStartDelay || now - sampled_at_ > kMaxStatusAge) {
    update_.on_addresses.reset();
    return;
  }
  const OrderedJson summary = summarize_area(catalog_, std::vector(1, make_status_json(catalog_, status)));
  holder_seen_at_ = summary["holder"].is_null() ? holder_seen_at_ : now;
  if (!summary["holder"].is_null() || now - holder_seen_at_ > kHandoverTolerance) {
    sampled_addresses_ = list_on_addresses(catalog_, status, summary);
    update_.on_addresses = sampled_addresses_;
    update_.unknown_addresses = list_unknown_addresses(catalog_, status, summary);
    if (addresses_before_pause_) {
      invalidate_changes(*addresses_before_pause_, update_);
    }
  }
}

bool EventPublisher::detect_event_loss(const LogStatus& log) {
  // The pulse's time is unknown without a state.
  if (!update_.on_addresses) {
    return false;
  }
  // A log that has not been read cannot show that this is the master's first process.
  const bool may_have_restarted =
      !std::exchange(has_served_state_, true) && (log.is_disk_failed || log.is_disk_stalled);
  return event_log_.take_loss_flag() || may_have_restarted;
}

void EventPublisher::publish_events(const MasterStatus& status, Duration now) {
  if (const Duration interval = status.time - std::exchange(status_time_, status.time); interval != Duration{}) {
    addresses_before_pause_ = std::chrono::abs(interval) > kMaxSampleInterval ? sampled_addresses_ : std::nullopt;
    sampled_at_ = now;
    // The clock may have been ahead at the start.
    feed_.correct_start_time(status.time - status.clock_error - (now - started_at_));
  }
  const std::vector<FaultEvent> faults = event_log_.log_entries(now);
  event_log_.log_alarms(status, now);
  substation_refusal_count_ += std::ranges::count_if(faults, &FaultEvent::is_substation_refusal);
  if (!outstation_) {
    return;
  }
  update_state(status, now);
  update_.pulses.clear();
  if (detect_event_loss(status.log)) {
    update_.pulses.emplace_back(get_address(AreaSignal::events_lost), update_.time_tag.time);
  }
  for (const FaultEvent& fault : faults) {
    const ZoneConfig* zone = catalog_.find_zone(fault.window.zone);
    if (zone == nullptr) {
      continue;
    }
    for (const PointAddress address : list_pulse_addresses(*zone, fault)) {
      update_.pulses.emplace_back(address, fault.window.start);
    }
  }
  outstation_->apply_update(update_);
}

}  // namespace wabp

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

}  // namespace

EventPublisher::EventPublisher(const MasterDaemonConfig& config, EventFeed& feed, Duration now)
    : catalog_(config), event_log_(catalog_, feed, now), started_at_(now), sampled_at_(now), holder_seen_at_(now) {
  if (config.outstation) {
    outstation_.emplace(*config.outstation, get_common_address(config), list_points(catalog_));
  }
}

void EventPublisher::update_state(const MasterStatus& status, Duration now) {
  if (std::exchange(status_time_, status.time) != status.time) {
    sampled_at_ = now;
  }
  update_.time_tag = {to_tick(status.time + (now - sampled_at_)), !status.alarms.contains(Alarm::clock_fault)};
  if (now - started_at_ < kAlarmStartDelay || now - sampled_at_ > kMaxStatusAge) {
    update_.on_addresses.reset();
    return;
  }
  const OrderedJson summary = summarize_area(catalog_, std::vector(1, make_status_json(catalog_, status)));
  holder_seen_at_ = summary["holder"].is_null() ? holder_seen_at_ : now;
  if (!summary["holder"].is_null() || now - holder_seen_at_ > kHandoverTolerance) {
    update_.on_addresses = list_on_addresses(catalog_, status, summary);
  }
}

void EventPublisher::publish_events(const MasterStatus& status, Duration now) {
  const std::vector<FaultEvent> faults = event_log_.log_entries(now);
  event_log_.log_alarms(status, now);
  if (!outstation_) {
    return;
  }
  update_state(status, now);
  update_.pulses.clear();
  for (const FaultEvent& fault : faults) {
    if (const std::optional<PointAddress> address = find_pulse_address(fault);
        address && catalog_.find_zone(fault.window.zone) != nullptr) {
      update_.pulses.emplace_back(*address, fault.window.start);
    }
  }
  outstation_->apply_update(update_);
}

}  // namespace wabp

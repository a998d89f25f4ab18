#include "operations/outstation/point_table.hpp"

namespace wabp {

PointTable::PointTable(const std::vector<PointDescription>& points, std::size_t event_capacity)
    : events_(event_capacity) {
  for (const PointDescription& point : points) {
    values_.push_back({.address = point.address, .is_valid = point.is_pulse});
    is_pulse_.push_back(point.is_pulse);
  }
}

void PointTable::add_event(PointValue value, TimeTag time_tag) {
  events_.push_back({value, time_tag});
  ++event_count_;
}

void PointTable::apply_update(const PointUpdate& update) {
  time_tag_ = update.time_tag;
  for (const auto& [address, time] : update.pulses) {
    add_event({address, true}, {time, time_tag_.is_valid});
    add_event({address, false}, {time, time_tag_.is_valid});
  }
  for (std::size_t index = 0; index < values_.size(); ++index) {
    if (is_pulse_[index]) {
      continue;
    }
    PointValue value = values_[index];
    const bool is_on = update.on_addresses && std::ranges::binary_search(*update.on_addresses, value.address);
    value.is_valid =
        is_on || (update.on_addresses && !std::ranges::binary_search(update.unknown_addresses, value.address));
    value.is_on = value.is_valid ? is_on : value.is_on;
    if (std::exchange(values_[index], value) != value && has_state_) {
      add_event(value, time_tag_);
    }
  }
  has_state_ |= update.on_addresses.has_value();
}

}  // namespace wabp

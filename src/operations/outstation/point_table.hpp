#pragma once

#include <boost/circular_buffer.hpp>

#include "operations/outstation/point_list.hpp"

namespace wabp {

struct PointValue {
  PointAddress address = 0;
  bool is_on = false;
  bool is_valid = true;

  bool operator==(const PointValue&) const = default;
};

struct TimeTag {
  Tick time;
  bool is_valid = true;
};

struct PointEvent {
  PointValue value;
  TimeTag time_tag;
};

/// What a master shows at one instant.
struct PointUpdate {
  TimeTag time_tag;
  /// In ascending order; nullopt while the state is unknown.
  std::optional<std::vector<PointAddress>> on_addresses;
  /// Each is sent as on and then off.
  std::vector<std::pair<PointAddress, Tick>> pulses;
  /// In ascending order. Each is invalid and keeps its value, unless it is in `on_addresses`.
  std::vector<PointAddress> unknown_addresses;
};

/// The points' present values and their latest changes, which are numbered from 0.
class PointTable {
 public:
  /// Several losses of the holder in the largest area, or 16,000 faults.
  static constexpr std::size_t kEventCapacity = 32'768;

  explicit PointTable(const std::vector<PointDescription>& points, std::size_t event_capacity = kEventCapacity);

  /// The first known state causes no event.
  void apply_update(const PointUpdate& update);

  bool has_state() const { return has_state_; }
  const std::vector<PointValue>& get_values() const { return values_; }
  TimeTag get_time_tag() const { return time_tag_; }
  std::uint64_t get_first_event_number() const { return event_count_ - events_.size(); }
  std::uint64_t get_event_count() const { return event_count_; }
  const PointEvent& get_event(std::uint64_t number) const { return events_.at(number - get_first_event_number()); }

 private:
  void add_event(PointValue value, TimeTag time_tag);

  std::vector<PointValue> values_;
  /// In the order of `values_`.
  std::vector<bool> is_pulse_;
  bool has_state_ = false;
  TimeTag time_tag_;
  boost::circular_buffer<PointEvent> events_;
  std::uint64_t event_count_ = 0;
};

}  // namespace wabp

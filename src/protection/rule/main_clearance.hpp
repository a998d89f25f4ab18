#pragma once

#include <optional>

#include "protection/rule/fault_rule.hpp"

namespace wabp {

/// Recognizes a fault whose zone was isolated by other relays within the zone's trip delay.
class MainClearanceDetector {
 public:
  /// Takes usable records. At the first tick with all breakers open after such a fault, returns its first tick.
  std::optional<Tick> add_records(const ZoneSettings& settings, Tick tick, const RecordSummary& summary,
                                  bool is_healthy) {
    if (get_trip_delay(settings) == 0ms || tick <= last_tick_) {
      return std::nullopt;
    }
    last_tick_ = tick;
    const bool is_same_fault = tick <= last_faulted_tick_ + kMaxOpeningSpread;
    if (!summary.has_flag(TerminalFlag::breaker_closed)) {
      last_faulted_tick_ = {};
      return is_same_fault && tick <= first_faulted_tick_ + get_trip_delay(settings)
                 ? std::optional(first_faulted_tick_)
                 : std::nullopt;
    }
    if (!is_healthy) {
      first_faulted_tick_ = is_same_fault ? first_faulted_tick_ : tick;
      last_faulted_tick_ = tick;
    }
    return std::nullopt;
  }

 private:
  /// An end without infeed may open this long after the fault's current has ended.
  static constexpr Duration kMaxOpeningSpread = 40ms;

  Tick last_tick_;
  Tick first_faulted_tick_;
  Tick last_faulted_tick_;
};

}  // namespace wabp

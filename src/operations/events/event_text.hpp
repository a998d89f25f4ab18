#pragma once

#include <string>

#include "common/core/alarm.hpp"
#include "common/core/operator_order.hpp"

// Lines of the text log. Each has an event's type and then `key=value` fields; see docs/control-room.md.

namespace wabp {

/// Puts `text` in quotes, and escapes what could end the field or the line.
std::string quote_text(std::string_view text);

void log_state_change(std::string_view name, bool is_raised, std::string_view fields);

/// Logs each alarm that differs between `previous` and `current`. `fields` follows its name.
void log_alarm_changes(AlarmSet previous, AlarmSet current, std::string_view fields = "");

std::string format_order_fields(const OperatorOrder& order, std::string_view target_name);

void log_dropped_events(std::uint64_t dropped_count);

/// A starting node has heard no peer yet, so its alarms carry no information for this long.
inline constexpr Duration kAlarmStartDelay = 1s;

}  // namespace wabp

#include "operations/events/event_text.hpp"

#include <spdlog/spdlog.h>

#include "operations/history/text_formats.hpp"

namespace wabp {

std::string quote_text(std::string_view text) { return fmt::format("{:?}", text); }

void log_state_change(std::string_view name, bool is_raised, std::string_view fields) {
  spdlog::log(is_raised ? spdlog::level::warn : spdlog::level::info, "{} {}{}", name, is_raised ? "raised" : "cleared",
              fields);
}

void log_alarm_changes(AlarmSet previous, AlarmSet current, std::string_view fields) {
  for (std::size_t index = 0; index < kEnumeratorCount<Alarm>; ++index) {
    const auto alarm = static_cast<Alarm>(index);
    if (const bool is_raised = current.contains(alarm); is_raised != previous.contains(alarm)) {
      log_state_change(fmt::format("alarm {}", get_name(alarm)), is_raised, fields);
    }
  }
}

std::string format_order_fields(const OperatorOrder& order, std::string_view target_name) {
  return fmt::format("{} area={} scope={} target={} operator={} reason={} time={}", get_name(order.action),
                     to_underlying(order.area), get_name(order.scope), quote_text(target_name),
                     quote_text({order.operator_name.data(), order.operator_name.size()}),
                     quote_text({order.reason.data(), order.reason.size()}), format_time(order.issued_at));
}

void log_dropped_events(std::uint64_t dropped_count) {
  if (dropped_count > 0) {
    spdlog::warn("{} log entries exceeded the event queue, so this text log may lack events", dropped_count);
  }
}

}  // namespace wabp

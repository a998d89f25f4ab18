#include "operations/history/text_formats.hpp"

#include <fmt/chrono.h>
#include <regex>

#include "common/core/errors.hpp"
#include "common/wire/codec.hpp"

namespace wabp {
namespace {

/// std::regex recurses for each character.
constexpr std::size_t kMaxTextSize = 64;

bool match_pattern(const std::string& text, const char* pattern, std::smatch& groups) {
  return text.size() <= kMaxTextSize && std::regex_match(text, groups, std::regex(pattern));
}

}  // namespace

std::string format_decision_id(const Window& window) {
  return fmt::format("{}-{}-{}", to_underlying(window.zone), window.stage, window.start.time_since_epoch().count());
}

Window parse_decision_id(const std::string& text) {
  std::smatch groups;
  if (!match_pattern(text, R"((\d{1,9})-(\d)-(\d{1,13}))", groups) || std::stoll(groups[3]) >= kMaxEncodedTime / 1ms) {
    throw InputError(
        fmt::format("\"{}\" is not a decision id: expected ZONE-STAGE-TICK, such as 17-1-1772373909250", text));
  }
  return {static_cast<ZoneId>(std::stoul(groups[1])), static_cast<std::uint8_t>(std::stoi(groups[2])),
          Tick{std::stoll(groups[3]) * 1ms}};
}

std::string format_time(Timestamp time) {
  const Duration since_epoch = time.time_since_epoch();
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(since_epoch / 1s), since_epoch % 1s / 1ms);
}

Tick parse_time(const std::string& text) {
  std::smatch groups;
  const bool is_match =
      match_pattern(text,
                    R"(((?:19|2[01])\d\d)-(\d\d)-(\d\d)(?:[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d(?:\.\d+)?))?)"
                    R"((?:Z|([+-])([01]\d):?([0-5]\d))?)?)",
                    groups);
  const auto get_group = [&](int index) { return is_match && groups[index].matched ? groups[index].str() : "0"; };
  const auto date = std::chrono::year(std::stoi(get_group(1))) / std::stoi(get_group(2)) / std::stoi(get_group(3));
  if (!date.ok()) {
    throw InputError(
        fmt::format("\"{}\" is not a UTC time: expected a form such as 2026-03-01 or 2026-03-01T14:05:09Z", text));
  }
  const Duration utc_offset =
      (groups[7] == "-" ? -1 : 1) * (std::stoi(get_group(8)) * 1h + std::stoi(get_group(9)) * 1min);
  return to_tick(std::chrono::sys_days(date) - utc_offset + std::stoi(get_group(4)) * 1h +
                 std::stoi(get_group(5)) * 1min + from_milliseconds(1000 * std::stod(get_group(6))));
}

}  // namespace wabp

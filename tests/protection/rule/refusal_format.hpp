#pragma once

#include <fmt/core.h>

#include "protection/rule/line_model.hpp"

namespace wabp {

/// Formats each refusal of the line model as "ZONE START_MS REASON". The window's start is relative to `inception`.
inline std::vector<std::string> format_refusals(const std::vector<Refusal>& refusals, Tick inception) {
  constexpr std::array kZoneNames{"line", "bus", "far_bus", "breaker_failure"};
  std::vector<std::string> lines;
  lines.reserve(refusals.size());
  for (const Refusal& refusal : refusals) {
    lines.push_back(fmt::format("{} {} {}", kZoneNames.at(to_underlying(refusal.window.zone)),
                                (refusal.window.start - inception).count(), get_name(refusal.reason)));
  }
  return lines;
}

}  // namespace wabp

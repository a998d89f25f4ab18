#pragma once

#include <string>

#include "common/core/decision.hpp"

namespace wabp {

/// Returns "<zone>-<stage>-<start tick>".
std::string format_decision_id(const Window& window);

/// Throws InputError.
Window parse_decision_id(const std::string& text);

/// Returns ISO 8601 in UTC with milliseconds.
std::string format_time(Timestamp time);

/// Reads a UTC date, optionally with a time and an offset: 2026-03-01, 2026-03-01 14:05+01:00 or
/// 2026-03-01T14:05:09.250Z. Throws InputError.
Tick parse_time(const std::string& text);

}  // namespace wabp

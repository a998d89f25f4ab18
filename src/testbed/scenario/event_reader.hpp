#pragma once

#include "platform/config/toml_reader.hpp"
#include "testbed/scenario/scenario.hpp"

namespace wabp {

/// Most occurrences of all events of one scenario together; each fault of a storm is one.
inline constexpr std::size_t kMaxOccurrenceCount = 1'000'000;

/// Reads a scenario's [[event]] tables. Throws InputError.
std::vector<ScenarioEvent> read_events(const TomlValue& source);

}  // namespace wabp

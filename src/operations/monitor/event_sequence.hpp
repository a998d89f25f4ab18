#pragma once

#include "operations/monitor/area_event.hpp"

namespace wabp {

/// Returns the sequence of events as CSV; docs/control-room.md describes it.
std::string format_event_sequence(const AreaEvent& event);

}  // namespace wabp

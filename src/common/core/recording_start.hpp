#pragma once

#include "common/core/config.hpp"
#include "common/core/recording.hpp"

namespace wabp {

/// Like get_recording_start(), but also reaches back to the onset of a dead station's fault.
inline Tick get_zone_recording_start(const ZoneConfig& zone, const Window& window) {
  const Duration delay = zone.dead_station ? zone.dead_station->delay : Duration{};
  return std::min(get_recording_start(window), to_tick(window.start - delay - kRecordingLeadTime));
}

}  // namespace wabp

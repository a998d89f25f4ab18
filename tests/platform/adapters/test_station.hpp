#pragma once

#include "common/core/config.hpp"
#include "platform/config/equipment_config.hpp"

namespace wabp {

inline constexpr double kTestBaseKv = 220;
inline constexpr double kVoltsPerPu = 127'017;
inline constexpr double kAmperesPerPu = 262.432;

inline SubstationConfig make_test_station(double frequency_hz = 50) {
  return {.frequency_hz = frequency_hz,
          .buses = {{.name = "bus", .base_kv = kTestBaseKv}},
          .terminals = {{.id = TerminalId{7}, .name = "line"},
                        {.id = TerminalId{8}, .name = "feeder", .kind = TerminalKind::feeder}}};
}

/// Maps one 9-2LE stream to the bus and the line of make_test_station().
inline SampledValuesConfig make_stream_config(const std::string& sv_id, std::uint16_t sample_rate) {
  return {.sample_rate = sample_rate, .inputs = {{{.bus = "bus"}, sv_id, 1}, {{.terminal = "line"}, sv_id, 1}}};
}

}  // namespace wabp

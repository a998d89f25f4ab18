#include "operations/monitor/trace_export.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "operations/history/frame_traces.hpp"
#include "operations/history/record_values.hpp"
#include "operations/history/text_formats.hpp"

namespace wabp {
namespace {

void add_terminal_channels(const std::string& terminal, const Trace& trace, const std::set<Tick>& ticks,
                           ComtradeRecord& record) {
  const auto collect_values = [&]<class Value>(Value missing_value, auto get_value) {
    std::vector<Value> values;
    values.reserve(ticks.size());
    for (const Tick tick : ticks) {
      values.push_back(trace.contains(tick) ? get_value(trace.at(tick)) : missing_value);
    }
    return values;
  };
  const auto add_analog = [&](const std::string& name, const char* unit, auto get_value) {
    record.analog_channels.push_back({terminal + " " + name, unit, collect_values(std::nan(""), get_value)});
  };
  const auto add_status = [&](std::string_view name, auto get_value) {
    record.status_channels.push_back({fmt::format("{} {}", terminal, name), collect_values(false, get_value)});
  };
  for (std::size_t phase = 0; phase < 3; ++phase) {
    const std::string name{'I', "ABC"[phase]};
    add_analog(name + " magnitude", "pu",
               [&](const TraceSample& sample) { return get_phase_current(sample.currents, phase).magnitude_pu; });
    add_analog(name + " angle", "deg",
               [&](const TraceSample& sample) { return get_phase_current(sample.currents, phase).angle_degrees; });
  }
  add_status("frame_received", [](const TraceSample&) { return true; });
  for_each_enumerator<Direction>([&](Direction direction) {
    if (direction != Direction::none) {
      add_status(get_name(direction), [&](const TraceSample& sample) { return sample.direction == direction; });
    }
  });
  for (std::size_t bit = 0; bit < kFlagNames.size(); ++bit) {
    add_status(kFlagNames[bit], [&](const TraceSample& sample) { return (sample.flags >> bit & 1U) != 0; });
  }
}

}  // namespace

ComtradeRecord make_trace_record(const FaultHistory& fault, double frequency_hz) {
  const std::map<TerminalId, Trace> traces = collect_traces(fault);
  std::set<Tick> ticks;
  for (const auto& [terminal, trace] : traces) {
    for (const auto& [tick, sample] : trace) {
      ticks.insert(tick);
    }
  }
  if (ticks.empty()) {
    throw InputError(fmt::format("no readable log has frames of {}", format_decision_id(fault.window)));
  }
  ComtradeRecord record{.station_name = fmt::format("wabp area {}", to_underlying(fault.catalog->get_area().id)),
                        .device_name = format_decision_id(fault.window),
                        .frequency_hz = frequency_hz,
                        .start_time = *ticks.begin(),
                        .trigger_time = std::max(*ticks.begin(), fault.window.start)};
  for (const Tick tick : ticks) {
    record.sample_offsets.push_back(tick - *ticks.begin());
  }
  for (const auto& [terminal, trace] : traces) {
    add_terminal_channels(fault.catalog->get_terminal_name(terminal), trace, ticks, record);
  }
  return record;
}

}  // namespace wabp

#include "operations/monitor/trace_export.hpp"

#include <fmt/format.h>

#include "common/core/errors.hpp"
#include "operations/history/frame_traces.hpp"
#include "operations/history/record_values.hpp"
#include "operations/history/text_formats.hpp"
#include "operations/monitor/breaker_commands.hpp"

namespace wabp {
namespace {

/// The logs do not have a trip output's `pulse`, so the channels show its default.
constexpr Duration kTripPulseLength = 150ms;

/// What is known of one terminal.
struct TerminalSignals {
  Trace trace;
  std::map<Tick, PrimarySample> samples;
  std::vector<BreakerCommand> commands;
};

/// Adds the channels of one terminal to a record.
class ChannelWriter {
 public:
  ChannelWriter(const AreaEvent& event, TerminalId terminal, const TerminalSignals& signals,
                const std::set<Tick>& ticks, ComtradeRecord& record)
      : event_(event), terminal_(terminal), signals_(signals), ticks_(ticks), record_(record) {}

  void add_channels() {
    if (signals_.samples.empty()) {
      add_frame_currents();
    } else {
      add_phasor_channels('I', "A", &PrimarySample::currents_a);
      add_phasor_channels('V', "kV", &PrimarySample::voltages_kv);
    }
    add_status_channels();
    add_command_channel("trip_signal", [](Verdict verdict) { return verdict == Verdict::executed; });
    add_command_channel("trip_inhibited",
                        [](Verdict verdict) { return verdict == Verdict::blocked || verdict == Verdict::shadow; });
    add_command_notes();
  }

 private:
  std::string make_channel_name(std::string_view signal) const {
    return fmt::format("{} {}", event_.fault.catalog->get_terminal_name(terminal_), signal);
  }

  /// `get_value` takes an element of `samples`.
  void add_analog(const std::string& signal, const char* unit, const auto& samples, const auto& get_value) {
    AnalogChannel& channel = record_.analog_channels.emplace_back(AnalogChannel{make_channel_name(signal), unit});
    for (const Tick tick : ticks_) {
      const auto sample = samples.find(tick);
      channel.values.push_back(sample != samples.end() ? get_value(tick, sample->second) : std::nan(""));
    }
  }

  void add_status(std::string_view signal, const std::function<bool(Tick)>& get_value) {
    StatusChannel& channel = record_.status_channels.emplace_back(StatusChannel{make_channel_name(signal)});
    std::ranges::transform(ticks_, std::back_inserter(channel.values), get_value);
  }

  void add_frame_currents() {
    for (std::size_t phase = 0; phase < 3; ++phase) {
      const std::string name{'I', "ABC"[phase]};
      add_analog(name + " magnitude", "pu", signals_.trace, [&](Tick, const TraceSample& sample) {
        return get_phase_current(sample.currents, phase).magnitude_pu;
      });
      add_analog(name + " angle", "deg", signals_.trace, [&](Tick, const TraceSample& sample) {
        return get_phase_current(sample.currents, phase).angle_degrees;
      });
    }
  }

  void add_phasor_channels(char quantity, const char* unit, ThreePhase PrimarySample::*phasors) {
    for (std::size_t phase = 0; phase < 3; ++phase) {
      const std::string name{quantity, "ABC"[phase]};
      add_analog(name, unit, signals_.samples, [&](Tick tick, const PrimarySample& sample) {
        // Any whole number of millihertz completes its cycles in 1,000 s.
        const double cycles = record_.frequency_hz * to_milliseconds(tick.time_since_epoch() % 1000s) / 1000;
        return ((sample.*phasors)[phase] * std::polar(std::numbers::sqrt2, 2 * std::numbers::pi * cycles)).real();
      });
      add_analog(name + " magnitude", unit, signals_.samples,
                 [&](Tick, const PrimarySample& sample) { return std::abs((sample.*phasors)[phase]); });
      add_analog(name + " angle", "deg", signals_.samples, [&](Tick, const PrimarySample& sample) {
        return std::arg((sample.*phasors)[phase]) * 180 / std::numbers::pi;
      });
    }
  }

  /// Prefers a frame, because those have every tick.
  TerminalRecord get_state(Tick tick) const {
    if (const auto frame = signals_.trace.find(tick); frame != signals_.trace.end()) {
      return {.direction = frame->second.direction, .flags = frame->second.flags};
    }
    const auto sample = signals_.samples.find(tick);
    TerminalRecord state;
    if (sample != signals_.samples.end()) {
      state = {.direction = sample->second.direction, .flags = sample->second.flags};
    }
    // A sample is up to one interval older than the tick.
    for (const SwitchingEntry& entry : event_.switchings) {
      if (entry.terminal != terminal_ || tick < entry.time || tick >= entry.time + kRecordingInterval) {
        continue;
      }
      // The flag stays closed while a current contradicts the position input.
      const auto next = signals_.samples.find(to_tick(entry.time) + kRecordingInterval);
      if (next == signals_.samples.end() ||
          TerminalRecord{.flags = next->second.flags}.has_flag(TerminalFlag::breaker_closed) == entry.is_closed) {
        state.set_flag(TerminalFlag::breaker_closed, entry.is_closed);
      }
    }
    return state;
  }

  void add_status_channels() {
    add_status("frame_received", [&](Tick tick) { return signals_.trace.contains(tick); });
    for_each_enumerator<Direction>([&](Direction direction) {
      if (direction != Direction::none) {
        add_status(get_name(direction), [&](Tick tick) { return get_state(tick).direction == direction; });
      }
    });
    for (std::size_t bit = 0; bit < kFlagNames.size(); ++bit) {
      add_status(kFlagNames[bit], [&](Tick tick) { return (get_state(tick).flags >> bit & 1U) != 0; });
    }
  }

  void add_command_channel(std::string_view signal, bool (*is_selected)(Verdict)) {
    add_status(signal, [&](Tick tick) {
      return std::ranges::any_of(signals_.commands, [&](const BreakerCommand& command) {
        return is_selected(command.verdict) && command.time <= tick && tick < command.time + kTripPulseLength;
      });
    });
  }

  void add_command_notes() {
    for (const BreakerCommand& command : signals_.commands) {
      if ((command.verdict == Verdict::partly_blocked || is_incomplete_execution(command.verdict)) &&
          command.time <= *ticks_.rbegin()) {
        record_.notes.push_back(fmt::format("{} may lack a pulse at {}, where the command's verdict was {}",
                                            make_channel_name("trip_signal"), format_time(command.time),
                                            get_name(command.verdict)));
      }
    }
  }

  const AreaEvent& event_;
  TerminalId terminal_;
  const TerminalSignals& signals_;
  const std::set<Tick>& ticks_;
  ComtradeRecord& record_;
};

std::map<TerminalId, TerminalSignals> collect_signals(const AreaEvent& event) {
  std::map<TerminalId, TerminalSignals> signals;
  for (auto& [terminal, trace] : collect_traces(event.fault)) {
    signals[terminal].trace = std::move(trace);
  }
  for (const TerminalId terminal : list_zone_terminals(event.fault)) {
    if (auto samples = expand_recordings(event, terminal, find_record_range(event)); !samples.empty()) {
      signals[terminal].samples = std::move(samples);
    }
  }
  BreakerCommands commands = collect_breaker_commands(event);
  for (auto& [terminal, terminal_signals] : signals) {
    terminal_signals.commands = std::move(commands[terminal]);
  }
  return signals;
}

}  // namespace

ComtradeRecord make_trace_record(const AreaEvent& event) {
  const FaultHistory& fault = event.fault;
  const std::map<TerminalId, TerminalSignals> signals = collect_signals(event);
  std::set<Tick> ticks;
  const auto add_tick = [&](const auto& item) { ticks.insert(item.first); };
  for (const auto& [terminal, terminal_signals] : signals) {
    std::ranges::for_each(terminal_signals.trace, add_tick);
    std::ranges::for_each(terminal_signals.samples, add_tick);
  }
  if (ticks.empty()) {
    throw InputError(fmt::format("no readable log has frames of {}", format_decision_id(fault.window)));
  }
  ComtradeRecord record{
      .station_name = fmt::format("wabp area {}", to_underlying(fault.catalog->get_area().id)),
      .device_name = format_decision_id(fault.window),
      .frequency_hz = event.recordings.empty() ? 0 : event.recordings[0].frequency_millihertz / 1000.0,
      .start_time = *ticks.begin(),
      .trigger_time = std::max(*ticks.begin(), fault.window.start)};
  for (const Tick tick : ticks) {
    record.sample_offsets.push_back(tick - *ticks.begin());
  }
  for (const auto& [terminal, terminal_signals] : signals) {
    ChannelWriter(event, terminal, terminal_signals, ticks, record).add_channels();
  }
  for (const TerminalId terminal : find_unrecorded_terminals(event)) {
    const bool has_samples = signals.contains(terminal) && !signals.at(terminal).samples.empty();
    record.notes.push_back(fmt::format("no master has {} recording of {}{}", has_samples ? "the whole" : "a",
                                       fault.catalog->get_terminal_name(terminal),
                                       has_samples ? "" : ", so it has only the currents of its frames, in per unit"));
  }
  return record;
}

}  // namespace wabp

#include "protection/replay/radial_grid_replay.hpp"

#include <fmt/core.h>
#include <deque>
#include <numbers>

#include "common/core/terminal_ratings.hpp"
#include "planning/grid/grid_fixtures.hpp"
#include "planning/planner/node_config.hpp"
#include "planning/planner/planner.hpp"
#include "platform/adapters/iec61850/ethernet_frame.hpp"
#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "protection/decision/decision_engine.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protection/rule/faulted_phases.hpp"
#include "support/sole_master_bounds.hpp"
#include "testbed/replay/command_replay.hpp"

namespace wabp {
namespace {

constexpr double kRadialGridKv = 220;
constexpr double kRadiansPerMs = std::numbers::pi / 10;
constexpr int kSamplesPerMs = 4;
constexpr double kOffsetTimeConstantMs = 35;
constexpr double kUnitDelayMs = 2;
constexpr Duration kStreamTimeout = 30ms;
constexpr Tick kReplayStart{1'800'000'000s};

Plan make_radial_plan(const RadialGridCase& grid) {
  constexpr double kBaseOhm = kRadialGridKv * kRadialGridKv / kBaseMva;
  const Phasor impedance_ohm = grid.line_impedance_pu * kBaseOhm;
  const std::string constants = fmt::format("60,{},{},{},{}\n", impedance_ohm.real(), impedance_ohm.imag(),
                                            1e6 * grid.line_susceptance_pu / kBaseOhm, grid.reactor_mvar);
  return make_plan(
      import_files({{"substations.csv", "name,kv,frequency_hz,load_mw\nA,220,50,100\nB,220,50,100\nC,220,50,100\n"},
                    {"lines.csv", "name,from,to,length_km,r_ohm,x_ohm,b_us,reactor_mvar\nAB,A,B," + constants +
                                      "BC,B,C," + constants + (grid.has_parallel_line ? "BC2,B,C," + constants : "")}}),
      {.default_trip_delay = grid.trip_delay_ms * 1ms});
}

/// The primary waveforms. Loads are constant currents, and the phases are not coupled.
class RadialWaveforms {
 public:
  explicit RadialWaveforms(const RadialGridCase& grid)
      : grid_(grid), fault_current_(1.0 / (get_impedance(grid.fault_position) + grid.fault_resistance_pu)) {
    for (std::size_t phase = 0; phase < end_times_ms_.size(); ++phase) {
      double& end_ms = end_times_ms_[phase] = grid.clearing_ms;
      while (end_ms < grid.duration_ms && sample_fault(phase, end_ms) * sample_fault(phase, grid.clearing_ms) > 0) {
        end_ms += 0.01;
      }
    }
  }

  PhaseSamples sample_instrument(const std::string& name, double time_ms) const {
    PhaseSamples samples{};
    const bool is_vt = name.size() == 1;
    for (std::size_t phase = 0; phase < samples.size(); ++phase) {
      const bool is_faulted =
          phase < grid_.faulted_phase_count && time_ms > grid_.inception_ms && time_ms < end_times_ms_[phase];
      const Phasor fault_gain = is_faulted ? compute_gain(name, grid_.fault_position, grid_.is_feeder_fault) : 0;
      const Phasor steady = (is_vt ? 1.0 : 0.0) + compute_gain(name, 1, true) * grid_.loads_pu[0] +
                            compute_gain(name, 2, true) * grid_.loads_pu[1];
      samples[phase] = sample_phasor(steady, phase, time_ms) +
                       (is_vt ? sample_phasor(fault_gain * compute_fault_phasor(time_ms), phase, time_ms)
                              : fault_gain.real() * sample_fault(phase, time_ms));
    }
    return samples;
  }

 private:
  static double sample_phasor(Phasor phasor, std::size_t phase, double time_ms) {
    const double angle = kRadiansPerMs * time_ms - 2 * std::numbers::pi * static_cast<double>(phase) / 3;
    return (phasor * std::polar(std::numbers::sqrt2, angle)).real();
  }

  Phasor get_impedance(double position) const { return grid_.source_impedance_pu + position * grid_.line_impedance_pu; }

  /// Returns what the instrument `name` measures of a current of 1 pu that leaves the grid at `position`.
  Phasor compute_gain(const std::string& name, double position, bool is_on_feeder) const {
    const double station = name.back() - 'A';
    if (name.size() == 1) {
      return -get_impedance(std::min(station, position));
    }
    if (name.starts_with("feeder")) {
      return station == 0 ? -1 : static_cast<int>(is_on_feeder && position == station);
    }
    return name.front() == name.back() ? static_cast<int>(position > station) : -static_cast<int>(position >= station);
  }

  Phasor compute_fault_phasor(double time_ms) const {
    return fault_current_ *
           (grid_.rise_time_ms > 0 ? std::min((time_ms - grid_.inception_ms) / grid_.rise_time_ms, 1.0) : 1);
  }

  double sample_fault(std::size_t phase, double time_ms) const {
    const double offset = sample_phasor(compute_fault_phasor(grid_.inception_ms), phase, grid_.inception_ms);
    return sample_phasor(compute_fault_phasor(time_ms), phase, time_ms) -
           offset * std::exp(std::min(grid_.inception_ms - time_ms, 0.0) / kOffsetTimeConstantMs);
  }

  const RadialGridCase& grid_;
  Phasor fault_current_;
  std::array<double, 3> end_times_ms_{};
};

/// The merging units of one substation, and its adapter.
class StationProcessBus {
 public:
  StationProcessBus(const RadialGridCase& grid, const SubstationConfig& config) : grid_(grid) {
    SampledValuesConfig streams{.max_delay = kStreamTimeout};
    std::vector<std::string> unmetered_feeders;
    const std::size_t core_count = grid.one_core_stations.find(config.name) == std::string::npos ? grid.core_count : 1;
    streams.inputs.emplace_back(add_input(config.name, 1)).bus = config.buses.at(0).name;
    for (const TerminalConfig& terminal : config.terminals) {
      const std::string name = terminal.name.substr(0, terminal.name.find(' ')) + "@" + config.name;
      ct_names_.push_back(name);
      if (name == "feeder@B" && !grid.is_feeder_b_metered) {
        unmetered_feeders.push_back(terminal.name);
      } else {
        streams.inputs.emplace_back(add_input(name, core_count)).terminal = terminal.name;
      }
    }
    source_.emplace(config, streams, unmetered_feeders);
  }

  /// Delivers the samples of the millisecond that ends at `time_ms`.
  const Measurement* measure_tick(const RadialWaveforms& waveforms, int time_ms) {
    for (int count = (time_ms - 1) * kSamplesPerMs + 1; count <= time_ms * kSamplesPerMs; ++count) {
      for (const auto& [sv_id, channels] : units_) {
        const double nominal_ms = static_cast<double>(count) / kSamplesPerMs;
        FrameTiming timing{grid_.clock_lags_ms.contains(sv_id) ? grid_.clock_lags_ms.at(sv_id) : 0};
        if (grid_.distort_frame) {
          grid_.distort_frame(sv_id, nominal_ms, timing);
        }
        if (timing.is_lost) {
          continue;
        }
        const double lag_ms = timing.lag_ms;
        const FrameBuffer values = encode_values(waveforms, channels, nominal_ms + lag_ms);
        AsduList asdus;
        asdus.push_back({sv_id, static_cast<std::uint16_t>(count % (1000 * kSamplesPerMs)), 1, 2, as_span(values)});
        const FrameBuffer frame =
            encode_ethernet_frame({{.ether_type = EtherType::sampled_values}, as_span(encode_sampled_values(asdus))});
        const double delay_ms = kUnitDelayMs + (grid_.is_lag_in_delay ? lag_ms : 0);
        source_->on_frame(as_span(frame), kReplayStart + from_milliseconds(nominal_ms + delay_ms));
      }
    }
    if (grid_.distort_frame) {
      // The tick must not wait for a lost frame.
      source_->on_drained(kReplayStart + time_ms * 1ms + kStreamTimeout);
    }
    measurement_ = *source_->read_measurement(kReplayStart + time_ms * 1ms);
    for (std::size_t index = 0; grid_.is_breaker_closed && index < ct_names_.size(); ++index) {
      measurement_.terminals[index].is_breaker_closed = grid_.is_breaker_closed(ct_names_[index], time_ms);
    }
    return &measurement_;
  }

 private:
  struct Channel {
    std::string instrument;
    std::size_t core = 0;
  };

  SampledValuesInput add_input(const std::string& instrument, std::size_t core_count) {
    SampledValuesInput input;
    input.sv_id = grid_.has_bay_units ? instrument : instrument.substr(instrument.size() - 1);
    std::vector<Channel>& channels = units_[input.sv_id];
    for (std::size_t core = 0; core < core_count; ++core) {
      (core == 0 ? input.first_index : input.second_first_index) = 3 * channels.size();
      channels.push_back({instrument, core});
    }
    return input;
  }

  FrameBuffer encode_values(const RadialWaveforms& waveforms, const std::vector<Channel>& channels,
                            double time_ms) const {
    FrameBuffer values;
    for (const auto& [instrument, core] : channels) {
      PhaseSamples samples = waveforms.sample_instrument(instrument, time_ms);
      if (grid_.distort_samples) {
        grid_.distort_samples(instrument, core, time_ms, samples);
      }
      const double units_per_pu =
          instrument.size() == 1 ? 1e5 * kRadialGridKv / std::numbers::sqrt3 : 1e3 * get_base_current_a(kRadialGridKv);
      for (const double sample : samples) {
        append_sampled_value(values, {static_cast<std::int32_t>(sample * units_per_pu), 0});
      }
    }
    return values;
  }

  const RadialGridCase& grid_;
  std::map<std::string, std::vector<Channel>> units_;
  std::optional<SampledValuesSource> source_;
  std::vector<std::string> ct_names_;
  Measurement measurement_;
};

class RadialGridReplay final : public DecisionListener {
 public:
  RadialGridReplay(const RadialGridCase& grid, const Plan& plan)
      : grid_(grid),
        master_(make_master_config(plan, plan.areas.at(0).masters[0])),
        commands_(master_.area.timing, grid.round_trip_ms * 1ms) {
    for (const NodeId id : {NodeId{0}, NodeId{1}, NodeId{2}}) {
      const SubstationConfig config = make_substation_config(plan, id);
      process_buses_.emplace_back(grid, config);
      monitors_.emplace_back(config);
      commands_.add_substation(config);
    }
  }

  RadialGridOutcome run_ticks() {
    const RadialWaveforms waveforms(grid_);
    DecisionEngine engine(master_, kReplayStart, *this, kSoleMasterBounds);
    // By arrival time.
    std::multimap<int, std::tuple<NodeId, Tick, std::vector<TaggedRecord>>> frames;
    Tick tick;
    for (int time_ms = 1; time_ms < grid_.duration_ms; ++time_ms) {
      tick = kReplayStart + time_ms * 1ms;
      for (std::size_t index = 0; index < monitors_.size(); ++index) {
        const Measurement& measurement = *process_buses_[index].measure_tick(waveforms, time_ms);
        const auto records = monitors_[index].process_measurement(measurement, true);
        commands_.add_tick(static_cast<NodeId>(index), measurement, records, monitors_[index]);
        std::vector<TaggedRecord> tagged(records.size());
        std::ranges::transform(records, tagged.begin(), [](const auto& record) { return TaggedRecord{record}; });
        frames.emplace(time_ms + grid_.path_delays_ms[index], std::tuple(static_cast<NodeId>(index), tick, tagged));
      }
      for (; !frames.empty() && frames.begin()->first == time_ms; frames.erase(frames.begin())) {
        const auto& [source, frame_tick, records] = frames.begin()->second;
        engine.on_records(source, frame_tick, records, tick);
      }
      engine.on_timer(tick);
      commands_.process_commands(tick, engine);
    }
    for (const ReplayedCommand& command : commands_.get_commands()) {
      // The end of the replay must not hide a trip.
      if (!command.signal_ticks.empty() || command.deadline > tick) {
        outcome_.trips.emplace_back(make_event(*command.zone, command.evidence.tick)).zone +=
            command.is_withheld_at_closed_end() ? ", partly withheld" : "";
      }
    }
    for (std::size_t index = 0; index < master_.zones.size(); ++index) {
      if (engine.get_zone_impairment(index, tick)) {
        outcome_.impaired_zones.push_back(master_.zones[index].name);
      }
    }
    return outcome_;
  }

  void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                   Timestamp /*evidence_at*/) override {
    commands_.add_decision(zone, window, evidence);
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (grid_.starts_failure_timers) {
        monitors_.at(to_underlying(breaker.substation))
            .on_trip(breaker.terminal, window, evidence.tick, find_faulted_phases(zone, evidence));
      }
    }
  }

  void on_refusal(const Refusal& refusal) override {
    const ZoneConfig& zone = *std::ranges::find(master_.zones, refusal.window.zone, &ZoneConfig::id);
    outcome_.refusals.emplace_back(make_event(zone, refusal.window.start)).refusal_reason = refusal.reason;
  }

 private:
  ZoneEvent make_event(const ZoneConfig& zone, Tick tick) const {
    return {zone.name, to_milliseconds(tick - kReplayStart) - grid_.inception_ms};
  }

  const RadialGridCase& grid_;
  MasterConfig master_;
  CommandReplay commands_;
  std::deque<StationProcessBus> process_buses_;
  std::vector<StationMonitor> monitors_;
  RadialGridOutcome outcome_;
};

}  // namespace

RadialGridOutcome replay_radial_grid(const RadialGridCase& grid) {
  return RadialGridReplay(grid, make_radial_plan(grid)).run_ticks();
}

}  // namespace wabp

#include "protection/replay/record_replay.hpp"

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/adapters/comtrade/replay_source.hpp"
#include "protection/decision/decision_engine.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protection/rule/faulted_phases.hpp"
#include "support/sole_master_bounds.hpp"
#include "testbed/replay/command_replay.hpp"

namespace wabp {
namespace {

constexpr double kSynthesizedKv = 220;
constexpr std::uint32_t kStartUnixS = 1'800'000'000;
constexpr Tick kRecordStart{kStartUnixS * 1s};
constexpr Tick kFirstTick = kRecordStart - 500ms;
constexpr std::chrono::milliseconds kReplayRoundTrip = 10ms;

ReplaySource make_source(const SubstationConfig& substation, const StationRecord& station) {
  ComtradeReplayConfig config{
      .start_unix_s = kStartUnixS, .start_offset = station.start_offset, .stops_after_trip = false};
  const std::size_t bus_count = substation.buses.size();
  ComtradeRecord record = station.record;
  const std::size_t channel_count = record.analog_channels.size();
  std::ranges::copy(station.record.analog_channels, std::back_inserter(record.analog_channels));
  for (const std::size_t channel : station.first_channels) {
    ComtradeInput& input = config.inputs.emplace_back();
    input.channels = {channel, channel + 1, channel + 2};
    if (const std::size_t index = config.inputs.size() - 1; index < bus_count) {
      input.bus = substation.buses[index].name;
    } else {
      input.terminal = substation.terminals[index - bus_count].name;
      if (const std::size_t copy = channel_count + channel; station.has_second_cores) {
        input.second_channels = {copy, copy + 1, copy + 2};
      }
    }
  }
  config.inputs.at(bus_count).closed_channel = station.closed_channel;
  const std::vector unmetered_feeders(bus_count + substation.terminals.size() - config.inputs.size(),
                                      substation.terminals.back().name);
  return {substation, config, unmetered_feeders, record};
}

class RecordReplay final : public DecisionListener {
 public:
  RecordReplay(const Plan& plan, const std::vector<StationRecord>& records)
      : master_(make_master_config(plan, plan.areas.at(0).masters[0])),
        commands_(master_.area.timing, kReplayRoundTrip) {
    for (const StationRecord& station : records) {
      const SubstationConfig substation = make_substation_config(plan, static_cast<NodeId>(sources_.size()));
      sources_.push_back(make_source(substation, station));
      monitors_.emplace_back(substation);
      commands_.add_substation(substation);
      end_time_ = std::max(end_time_, kRecordStart + station.start_offset + station.record.sample_offsets.back());
    }
  }

  ReplayOutcome collect_outcome() {
    DecisionEngine engine(master_, kFirstTick, *this, kSoleMasterBounds);
    for (now_ = kFirstTick; now_ < end_time_ + 200ms; now_ += 1ms) {
      for (std::size_t index = 0; index < sources_.size(); ++index) {
        std::vector<TaggedRecord> records;
        const Measurement& measurement = *sources_[index].read_measurement(now_);
        const auto station_records = monitors_[index].process_measurement(measurement, true);
        commands_.add_tick(static_cast<NodeId>(index), measurement, station_records, monitors_[index]);
        for (const TerminalRecord& record : station_records) {
          records.push_back({record});
        }
        engine.on_records(static_cast<NodeId>(index), now_, records, now_);
      }
      engine.on_timer(now_);
      commands_.process_commands(now_, engine);
    }
    for (const ReplayedCommand& command : commands_.get_commands()) {
      // The replay outlasts the records, and so every deadline.
      if (!command.signal_ticks.empty()) {
        outcome_.trips.push_back({command.zone->name + (command.is_withheld_at_closed_end() ? ", partly withheld" : ""),
                                  command.evidence.tick - kRecordStart});
      }
    }
    return outcome_;
  }

  void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence,
                   Timestamp /*evidence_at*/) override {
    commands_.add_decision(zone, window, evidence);
    for (const ZoneTerminal& breaker : zone.breakers) {
      monitors_.at(to_underlying(breaker.substation))
          .on_trip(breaker.terminal, window, now_, find_faulted_phases(zone, evidence));
    }
  }

  void on_refusal(const Refusal& refusal) override {
    const ZoneConfig& zone = *std::ranges::find(master_.zones, refusal.window.zone, &ZoneConfig::id);
    outcome_.refusals.push_back({zone.name, refusal.window.start - kRecordStart, refusal.reason});
  }

 private:
  MasterConfig master_;
  CommandReplay commands_;
  std::vector<ReplaySource> sources_;
  std::vector<StationMonitor> monitors_;
  ReplayOutcome outcome_;
  Timestamp end_time_;
  Tick now_;
};

}  // namespace

StationRecord synthesize_record(Duration duration,
                                const std::function<StationPhasors(double time_ms)>& compute_phasors) {
  StationRecord station;
  ComtradeRecord& record = station.record;
  const StationPhasors first = compute_phasors(0);
  record.analog_channels.resize(3 * first.voltages.size(), {.unit = "kV"});
  record.analog_channels.resize(3 * (first.voltages.size() + first.currents.size()), {.unit = "A"});
  for (std::size_t channel = 1; channel < record.analog_channels.size(); channel += 3) {
    station.first_channels.push_back(channel);
  }
  for (Duration time{}; time < duration; time += 250us) {
    record.sample_offsets.push_back(time);
    const Phasor rotation = std::numbers::sqrt2 * std::conj(compute_reference_rotation(50, Timestamp{time}));
    auto channel = record.analog_channels.begin();
    const auto append_samples = [&](const std::vector<ThreePhase>& waveforms, double scale) {
      for (const ThreePhase& phasors : waveforms) {
        for (const Phasor phasor : phasors) {
          channel++->values.push_back(scale * (phasor * rotation).real());
        }
      }
    };
    const StationPhasors phasors = compute_phasors(to_milliseconds(time));
    append_samples(phasors.voltages, kSynthesizedKv / std::numbers::sqrt3);
    append_samples(phasors.currents, get_base_current_a(kSynthesizedKv));
  }
  return station;
}

ReplayOutcome collect_replay_outcome(const Plan& plan, const std::vector<StationRecord>& records) {
  return RecordReplay(plan, records).collect_outcome();
}

}  // namespace wabp

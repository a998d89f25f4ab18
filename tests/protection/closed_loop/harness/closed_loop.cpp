#include "protection/closed_loop/harness/closed_loop.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "common/wire/codec.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/adapters/simulated/fourier_filter.hpp"
#include "protection/decision/decision_engine.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protection/rule/faulted_phases.hpp"
#include "support/sole_master_bounds.hpp"
#include "testbed/power/virtual_equipment.hpp"
#include "testbed/replay/command_replay.hpp"

namespace wabp {
namespace {

constexpr Tick kTimeZero{1'000'000ms};
constexpr auto kWarmUpTime = 300ms;
constexpr auto kIdleFrameInterval = 17ms;
constexpr std::size_t kFrameHistoryLength = 16;

struct StationFrame {
  std::vector<TaggedRecord> records;
  bool is_sent = false;
};

struct Station {
  NodeId id{};
  StationMonitor monitor;
  std::chrono::milliseconds path_delay{};
  bool is_dead = false;
  bool is_clock_good = true;
  std::optional<FourierFilter> filter;
  std::vector<AreaId> areas;
  std::array<StationFrame, kFrameHistoryLength> frames;

  StationFrame& get_frame(Tick tick) { return frames[tick.time_since_epoch().count() % kFrameHistoryLength]; }
};

std::vector<TimedWindow> list_signals(const CommandReplay& replay) {
  std::vector<TimedWindow> signals;
  for (const ReplayedCommand& command : replay.get_commands()) {
    if (!command.signal_ticks.empty() && !command.is_withheld_at_closed_end()) {
      const auto get_tick = [](const auto& signal) { return signal.second; };
      signals.push_back({command.window, std::ranges::max_element(command.signal_ticks, {}, get_tick)->second});
    }
  }
  return signals;
}

class ClosedLoop final : public DecisionListener {
 public:
  ClosedLoop(const Plan& plan, const Workload& workload, std::uint64_t seed)
      : plan_(plan),
        workload_(workload),
        random_(seed),
        simulator_(plan, workload.events, seed),
        equipment_(plan, simulator_, seed, get_one_core_percent(workload.cores), workload.uses_fourier_filter),
        current_records_(plan.terminals.size()) {
    if (workload.interlock_round_trip) {
      commands_.emplace(plan.areas[0].timing, *workload.interlock_round_trip);
    }
    for (const PlanNode& node : plan.nodes) {
      if (node.is_master) {
        engines_.emplace_back(master_configs_.emplace_back(make_master_config(plan, node.id)), now_, *this,
                              kSoleMasterBounds);
      } else {
        add_station(make_substation_config(plan, node.id));
      }
    }
  }

  LoopHistory run_workload() {
    equipment_.advance_to(now_);
    simulator_.start_scenario(kTimeZero);
    for (; now_ < kTimeZero + workload_.duration; now_ += 1ms) {
      apply_clock_steps();
      execute_trips();
      equipment_.advance_to(now_);
      for (Station& station : stations_) {
        measure_station(station);
        deliver_frame(station);
      }
      for (DecisionEngine& engine : engines_) {
        engine.on_timer(now_);
      }
      evaluate_all_zones();
      if (commands_) {
        commands_->process_commands(now_, engines_.front());
      }
    }
    if (commands_) {
      history_.signals = list_signals(*commands_);
    }
    history_.grid = simulator_.get_record();
    return history_;
  }

  void on_decision(const ZoneConfig& zone, const Window& window, const Evidence& evidence, Timestamp) override {
    history_.decisions.push_back({window, evidence.tick});
    if (commands_ && std::ranges::any_of(master_configs_.front().zones,
                                         [&](const ZoneConfig& first_zone) { return &first_zone == &zone; })) {
      commands_->add_decision(zone, window, evidence);
    }
    if (workload_.executes_trips && commanded_windows_.insert(window).second) {
      for (const ZoneTerminal& breaker : zone.breakers) {
        trips_.emplace(now_ + stations_[to_underlying(breaker.substation)].path_delay,
                       std::tuple(breaker, window, find_faulted_phases(zone, evidence)));
      }
    }
  }

  void on_refusal(const Refusal& refusal) override { history_.refusals.push_back({refusal, now_}); }

 private:
  void add_station(const SubstationConfig& config) {
    const auto& dead = workload_.dead_substations;
    stations_.push_back({.id = config.id,
                         .monitor = StationMonitor(config),
                         .path_delay = 2ms + 1ms * static_cast<int>(random_.draw_index(8)),
                         .is_dead = std::find(dead.begin(), dead.end(), config.id) != dead.end()});
    if (workload_.uses_fourier_filter) {
      stations_.back().filter.emplace(make_source_config(plan_, config.id, 0, 0));
    }
    for (const AreaConfig& area : config.areas) {
      stations_.back().areas.push_back(area.id);
    }
    if (commands_) {
      commands_->add_substation(config);
    }
  }

  void apply_clock_steps() {
    for (const ClockStep& step : workload_.clock_steps) {
      if (kTimeZero + step.at == now_) {
        equipment_.get_source(step.substation).set_clock_offset(step.offset);
        stations_[to_underlying(step.substation)].is_clock_good = !step.is_detected;
      }
    }
  }

  void execute_trips() {
    for (; !trips_.empty() && trips_.begin()->first <= now_; trips_.erase(trips_.begin())) {
      const auto& [breaker, window, faulted_phases] = trips_.begin()->second;
      if (Station& station = stations_[to_underlying(breaker.substation)]; !station.is_dead) {
        station.monitor.on_trip(breaker.terminal, window, now_, faulted_phases);
        simulator_.trip_breaker(breaker.terminal, now_);
      }
    }
  }

  void measure_station(Station& station) {
    SimulatedSource& source = equipment_.get_source(station.id);
    while (const Measurement* measurement = source.read_measurement(now_)) {
      if (station.filter) {
        filtered_measurement_ = station.filter->filter_measurement(source, *measurement);
        measurement = &filtered_measurement_;
      }
      StationFrame& frame = station.get_frame(measurement->tick);
      frame.records.clear();
      const auto records = station.monitor.process_measurement(*measurement, station.is_clock_good);
      if (commands_) {
        commands_->add_tick(station.id, *measurement, records, station.monitor);
      }
      for (const TerminalRecord& record : records) {
        frame.records.push_back({record});
        current_records_[to_underlying(record.terminal)] = &record;
      }
      history_.degraded_tick_count += static_cast<std::size_t>(now_ >= kTimeZero && station.monitor.has_bad_quality());
      frame.is_sent = !station.is_dead && (station.monitor.is_picked_up() || is_area_streaming(station.areas[0]) ||
                                           now_.time_since_epoch() % kIdleFrameInterval == 0ms);
      for (std::size_t index = 0; frame.is_sent && index < frame.records.size(); ++index) {
        history_.sent_records.add_record(frame.records[index].record);
      }
    }
  }

  DecisionEngine& get_engine(AreaId area, std::size_t master_index) {
    return engines_[std::size_t{2} * to_underlying(area) + master_index];
  }

  bool is_area_streaming(AreaId area) {
    return now_ < get_engine(area, 0).get_last_fault_tick() + get_area(plan_, area).timing.stream_hold;
  }

  void deliver_frame(Station& station) {
    const Tick tick = now_ - station.path_delay;
    const StationFrame& frame = station.get_frame(tick);
    for (const AreaId area : station.areas) {
      for (const std::size_t master_index : {0, 1}) {
        if (frame.is_sent && !random_.draw_bernoulli(workload_.loss_probability)) {
          get_engine(area, master_index).on_records(station.id, tick, frame.records, now_);
        }
      }
    }
  }

  void evaluate_all_zones() {
    for (const ZoneConfig& zone : plan_.zones) {
      StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
      for (const ZoneTerminal& member : zone.terminals) {
        records.push_back(current_records_[to_underlying(member.terminal)]);
      }
      const RuleResult result = evaluate_zone(zone.id, zone.kind, zone.settings, now_, as_span(records));
      if (result.is_trip && rule_windows_.insert(*result.window).second) {
        history_.rule_windows.push_back({*result.window, now_});
      }
      if (zone.id == workload_.traced_zone && now_ >= kTimeZero) {
        fmt::print("{} {}\n", now_.time_since_epoch().count(), format_zone_state(zone, as_span(records), result));
      }
    }
  }

  const Plan& plan_;
  const Workload& workload_;
  Random random_;
  GridSimulator simulator_;
  VirtualEquipment equipment_;
  Tick now_ = kTimeZero - kWarmUpTime;
  std::deque<Station> stations_;
  Measurement filtered_measurement_;
  std::deque<MasterConfig> master_configs_;
  std::deque<DecisionEngine> engines_;
  /// By TerminalId.
  std::vector<const TerminalRecord*> current_records_;
  std::multimap<Tick, std::tuple<ZoneTerminal, Window, TripPhases>> trips_;
  std::optional<CommandReplay> commands_;
  std::set<Window> commanded_windows_;
  std::set<Window> rule_windows_;
  LoopHistory history_;
};

}  // namespace

void RecordCounts::add_record(const TerminalRecord& record) {
  const CoreEvidence cores = record.cores.value_or(CoreEvidence{});
  ++records;
  bytes += get_encoded_size(record);
  with_voltages += record.has_voltages() ? 1 : 0;
  with_through_bounds += cores.through_bounds != CoreEvidence{}.through_bounds ? 1 : 0;
  with_other_currents += cores.other_currents ? 1 : 0;
}

std::string format_zone_state(const ZoneConfig& zone, ZoneRecords records, const RuleResult& result) {
  std::string text = fmt::format("trip={:d} start={}", result.is_trip,
                                 result.window.value_or(Window{}).start.time_since_epoch().count());
  for (const TerminalRecord* record : records) {
    text += fmt::format(" {}:{:02x}:{:02x}", get_name(record->direction), record->flags,
                        record->currents.overcurrent_phases);
    if (record->cores) {
      text += fmt::format(":{:02x}:{:02x}{}", record->cores->bits, record->cores->distorted_phases,
                          record->cores->other_currents ? "*" : "");
    }
  }
  for (const DifferentialValues& values : compute_differential(zone.settings, records)) {
    text += fmt::format(" {}/{}/{}", values.operate_milli_pu, values.threshold_milli_pu, values.restraint_milli_pu);
  }
  return text;
}

LoopHistory run_closed_loop(const Plan& plan, const Workload& workload, std::uint64_t seed) {
  return ClosedLoop(plan, workload, seed).run_workload();
}

}  // namespace wabp

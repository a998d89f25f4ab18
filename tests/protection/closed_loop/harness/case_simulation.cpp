#include "protection/closed_loop/harness/case_simulation.hpp"

#include "platform/adapters/simulated/fourier_filter.hpp"
#include "platform/adapters/simulated/simulated_source.hpp"
#include "testbed/power/state_publisher.hpp"
#include "testbed/power/virtual_equipment.hpp"

namespace wabp {
namespace {

constexpr int kCaseWarmUpMs = 130;
constexpr int kFilterFillMs = 24;
constexpr int kCaseEndMs = 200;
constexpr ChangeTolerance kCaseTolerance{.voltage_pu = 1e-6, .current_pu = 1e-6};

class CaseSimulation {
 public:
  CaseSimulation(const Plan& plan, const OperatingPoint& operating_point, const FailureCase& failure_case)
      : plan_(plan), case_(failure_case), solver_(plan, operating_point), publisher_(plan, solver_) {
    if (case_.has_fourier_filter && !case_.has_dc_offset) {
      publisher_.disable_dc_offsets();
    }
    Random random(case_.seed, 3);
    result_.inception = Tick{1'000'000ms} + 1ms * static_cast<int>(random.draw_index(kCheckpointInterval.count()));
    inception_offset_ = random.draw_bernoulli(0.5) ? 0us : 1us * static_cast<int>(random.draw_index(1000));
    result_.detectable_durations.resize(case_.faults.size());
    for (const ZoneTerminal& member : get_bus_zone(plan, case_.bus).terminals) {
      add_source(member.substation, random);
      for (const NodeId remote : get_terminal(plan, member.terminal).config.remote_substations) {
        add_source(remote, random);
      }
    }
  }

  CaseMeasurements run_case() {
    for (int time_ms = case_.first_event_ms - kCaseWarmUpMs - kFilterFillMs; time_ms < kCaseEndMs; ++time_ms) {
      apply_faults(time_ms);
      apply_failures(time_ms);
      if (time_ms == 0) {
        saturate_cts();
      }
      read_sources(time_ms);
    }
    return std::move(result_);
  }

 private:
  void add_source(NodeId substation, Random& random) {
    const std::size_t index = to_underlying(substation);
    SimulatedSourceConfig config = make_source_config(plan_, substation, get_one_core_percent(case_.cores), case_.seed);
    config.is_sampled = case_.has_fourier_filter;
    config.has_sample_noise = case_.has_sample_noise;
    const Duration clock_offset = inception_offset_ + case_.clock_error / 2 * static_cast<int>(random.draw_index(3));
    if (!case_.is_bus_only || index == plan_.grid.buses[case_.bus].substation) {
      sources_.try_emplace(substation, config).first->second.set_clock_offset(clock_offset);
      if (case_.has_fourier_filter) {
        filters_.try_emplace(substation, config);
      }
    }
  }

  void apply_faults(int time_ms) {
    std::vector<ShortCircuit> short_circuits;
    std::vector<std::size_t> fault_indexes;
    for (std::size_t index = 0; index < case_.faults.size(); ++index) {
      const CaseFault& fault = case_.faults[index];
      bool is_cleared = true;
      for (const auto& [breaker, opening_ms] : fault.openings) {
        is_cleared &= time_ms >= opening_ms;
        if (time_ms == opening_ms || (index == 0 && time_ms == case_.outage_from_ms)) {
          solver_.set_breaker_closed(breaker, false);
        } else if (index == 0 && time_ms == 0 && case_.outage_from_ms) {
          solver_.set_breaker_closed(breaker, true);
        }
      }
      if (time_ms >= fault.inception_ms && !is_cleared) {
        short_circuits.push_back(fault.short_circuit);
        fault_indexes.push_back(index);
      }
    }
    const std::vector<ShortCircuitResult>& results = solver_.solve_network(short_circuits);
    feeder_fault_current_ = {};
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (get_max_magnitude(results[index].current) > get_detectable_current_pu({})) {
        result_.detectable_durations[fault_indexes[index]] += 1ms;
      }
      if (!case_.faults[fault_indexes[index]].zone) {
        feeder_fault_current_ = results[index].current;
      }
    }
    publisher_.set_feeder_fault_current(case_.faults[0].terminal, feeder_fault_current_);
  }

  void apply_failures(int time_ms) {
    for (std::size_t index = 0; index < case_.failures.size(); ++index) {
      const CaseFailure& failure = case_.failures[index];
      if (time_ms != failure.from_ms && time_ms != failure.until_ms) {
        continue;
      }
      const ThreePhase gain = time_ms == failure.from_ms ? failure.gain : StatePublisher::kUnitGain;
      if (failure.kind == InstrumentFailureKind::vt_fuse) {
        publisher_.set_voltage_gain(case_.bus, index, gain);
      } else {
        publisher_.set_core_gain(failure.terminal, failure.core_index, index, gain);
      }
    }
  }

  /// The solver has a feeder's fault on its bus.
  ThreePhase get_true_current(TerminalId terminal) const {
    return subtract_phasors(to_phase_values(solver_.get_current(terminal)),
                            scale_phasors(feeder_fault_current_, terminal == case_.faults[0].terminal ? -1 : 0));
  }

  void saturate_cts() {
    std::vector<ZoneTerminal> members = get_bus_zone(plan_, case_.bus).terminals;
    std::ranges::sort(members, std::greater{},
                      [&](const ZoneTerminal& member) { return get_max_magnitude(get_true_current(member.terminal)); });
    members.resize(std::min(members.size(), case_.saturated_ct_count));
    result_.saturated_cts = case_.saturated_cts.empty() ? members : case_.saturated_cts;
    for (const ZoneTerminal& member : result_.saturated_cts) {
      const Measurement& load = result_.stations[member.substation].front();
      publisher_.begin_saturation(member.terminal,
                                  get_max_magnitude(load.terminals[get_terminal_index(plan_, member.terminal)].current),
                                  case_.min_time_to_saturate_ms);
    }
  }

  void read_sources(int time_ms) {
    const Tick tick = result_.inception + 1ms * time_ms;
    publisher_.publish_changes(tick, kCaseTolerance, [&](const StationUpdate& update) {
      if (const auto source = sources_.find(update.substation); source != sources_.end()) {
        source->second.add_update(update);
      }
    });
    for (auto& [substation, source] : sources_) {
      source.set_horizon(tick);
      Measurement measurement = *source.read_measurement(tick);
      if (case_.has_fourier_filter) {
        measurement = filters_.at(substation).filter_measurement(source, std::move(measurement));
      }
      if (time_ms >= case_.first_event_ms - kCaseWarmUpMs) {
        result_.stations[substation].push_back(std::move(measurement));
      }
    }
  }

  const Plan& plan_;
  const FailureCase& case_;
  NetworkSolver solver_;
  StatePublisher publisher_;
  std::map<NodeId, SimulatedSource> sources_;
  std::map<NodeId, FourierFilter> filters_;
  /// Common to all clocks, so that events fall between two ticks.
  Duration inception_offset_{};
  ThreePhase feeder_fault_current_{};
  CaseMeasurements result_;
};

}  // namespace

std::size_t get_terminal_index(const Plan& plan, TerminalId terminal) {
  const auto& terminals = plan.substation_terminals[to_underlying(get_terminal(plan, terminal).substation)];
  return std::ranges::find(terminals, terminal) - terminals.begin();
}

CaseMeasurements simulate_case(const Plan& plan, const OperatingPoint& operating_point,
                               const FailureCase& failure_case) {
  return CaseSimulation(plan, operating_point, failure_case).run_case();
}

}  // namespace wabp

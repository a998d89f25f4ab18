#include "protection/closed_loop/harness/failure_sweep.hpp"

#include <fmt/core.h>
#include <functional>

#include "planning/planner/node_config.hpp"
#include "platform/adapters/simulated/station_update.hpp"
#include "protection/closed_loop/harness/case_simulation.hpp"
#include "protection/closed_loop/harness/closed_loop.hpp"
#include "protection/measurement/station_monitor.hpp"
#include "protection/rule/fault_rule.hpp"
#include "support/sole_master_bounds.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kCasesPerGrid = 500;
constexpr TimingSettings kTiming;
/// A fault that another one masks or clears sooner need not trip.
constexpr Duration kMinDetectableDuration = 45ms;
/// Readings are equal if they differ by less than a constant plus a share of the substation's largest reading.
constexpr double kEqualCurrentPu = 0.03;
constexpr double kEqualCurrentRatio = 0.03;
constexpr double kEqualVoltagePu = 0.001;
constexpr double kEqualVoltageRatio = 0.01;

template <class Reading>
bool are_readings_equal(const std::vector<Reading>& left, const std::vector<Reading>& right, auto phasors,
                        double tolerance_pu, double tolerance_ratio) {
  double difference_pu = 0;
  double largest_pu = 0;
  for (std::size_t index = 0; index < left.size(); ++index) {
    difference_pu = std::max(difference_pu, get_max_magnitude(subtract_phasors(std::invoke(phasors, left[index]),
                                                                               std::invoke(phasors, right[index]))));
    largest_pu = std::max(largest_pu, get_max_magnitude(std::invoke(phasors, left[index])));
  }
  return difference_pu < tolerance_pu + tolerance_ratio * largest_pu;
}

bool are_measurements_equal(const Measurement& left, const Measurement& right) {
  const auto get_second_current = [](const TerminalMeasurement& terminal) {
    return terminal.second_core.value_or(CoreMeasurement{}).current;
  };
  return are_readings_equal(left.buses, right.buses, &BusMeasurement::voltage, kEqualVoltagePu, kEqualVoltageRatio) &&
         are_readings_equal(left.terminals, right.terminals, &TerminalMeasurement::current, kEqualCurrentPu,
                            kEqualCurrentRatio) &&
         are_readings_equal(left.terminals, right.terminals, get_second_current, kEqualCurrentPu, kEqualCurrentRatio);
}

std::string format_phasors(const ThreePhase& phasors) {
  std::string text;
  for (const Phasor phasor : phasors) {
    text += fmt::format(" {:.3f}{:+.3f}j", phasor.real(), phasor.imag());
  }
  return text;
}

FailureCase draw_case(const Plan& plan, std::uint64_t seed, const SweepOptions& options) {
  if (options.has_paired_cases) {
    return draw_paired_case(plan, seed);
  }
  if (options.has_remanence_cases) {
    return draw_remanence_case(plan, seed);
  }
  return options.has_coincident_cases ? draw_coincident_case(plan, seed) : draw_failure_case(plan, seed);
}

/// Runs and judges the cases of one grid.
class GridSweep {
 public:
  GridSweep(const SweepOptions& options, std::uint64_t grid_seed, SweepResult& result)
      : options_(options),
        plan_(make_scenario_plan(options.grid, grid_seed, std::nullopt)),
        operating_point_(compute_operating_point(plan_.grid)),
        records_(plan_.terminals.size()),
        result_(result) {}

  void run_case(std::uint64_t seed) {
    case_ = draw_case(plan_, seed, options_);
    if (options_.has_single_failures) {
      if (case_.failures.empty()) {
        return;
      }
      case_.failures.resize(1);
    }
    ++get_case_tally().case_count;
    case_.min_time_to_saturate_ms = options_.min_time_to_saturate_ms;
    case_.cores = options_.cores;
    case_.has_fourier_filter = options_.has_fourier_filter;
    case_.has_dc_offset = options_.has_dc_offset || case_.failures.empty();
    case_.has_sample_noise = options_.has_sample_noise;
    case_.is_bus_only = options_.is_bus_only;
    case_.clock_error = 1us * options_.clock_error_us;
    measurements_ = simulate_case(plan_, operating_point_, case_);
    std::map<ZoneId, std::optional<Tick>> trips = find_trips();
    for (std::size_t index = 0; index < case_.faults.size(); ++index) {
      const CaseFault& fault = case_.faults[index];
      const auto trip = fault.zone ? trips.find(*fault.zone) : trips.end();
      if (trip != trips.end() && (!trip->second || *trip->second >= get_tick(fault.inception_ms))) {
        if (measurements_.detectable_durations[index] >= kMinDetectableDuration) {
          tally_fault(fault, get_zone(trip->first), trip->second.has_value());
          judge_faulted_zone(fault, get_zone(trip->first), trip->second.has_value());
        }
        trips.erase(trip);
      }
    }
    for (const auto& [zone, tick] : trips) {
      if (tick) {
        ++get_case_tally().healthy_trip_count;
        judge_healthy_trip(get_zone(zone), *tick);
      }
    }
  }

 private:
  const ZoneConfig& get_zone(ZoneId zone) const { return plan_.zones[to_underlying(zone)]; }
  Tick get_tick(int time_ms) const { return measurements_.inception + 1ms * time_ms; }

  /// Returns the bus section and its protected branches.
  std::map<ZoneId, std::optional<Tick>> list_judged_zones() const {
    std::map<ZoneId, std::optional<Tick>> zones;
    const ZoneConfig& bus_zone = get_bus_zone(plan_, case_.bus);
    zones[bus_zone.id];
    for (const ZoneTerminal& member : bus_zone.terminals) {
      const auto branch = get_terminal(plan_, member.terminal).branch;
      if (branch && !options_.is_bus_only && get_branch_zone(plan_, *branch).id != case_.unprotected_zone) {
        zones[get_branch_zone(plan_, *branch).id];
      }
    }
    return zones;
  }

  SubstationConfig make_config(NodeId substation) const {
    SubstationConfig config = make_substation_config(plan_, substation);
    for (TerminalConfig& terminal : config.terminals) {
      if (options_.branch_has_source && terminal.kind != TerminalKind::feeder) {
        terminal.has_source = options_.branch_has_source;
      }
    }
    std::erase_if(config.zones, [&](const ZoneConfig& zone) { return zone.id == case_.unprotected_zone; });
    return config;
  }

  /// Returns the first tick at which each judged zone trips in an open window.
  std::map<ZoneId, std::optional<Tick>> find_trips() {
    std::map<ZoneId, std::optional<Tick>> trips = list_judged_zones();
    std::map<NodeId, StationMonitor> monitors;
    for (const auto& [substation, history] : measurements_.stations) {
      if (options_.is_bus_only && substation != get_substation()) {
        continue;
      }
      monitors.emplace(substation, make_config(substation));
    }
    const std::vector<Measurement>& ticks = measurements_.stations.begin()->second;
    std::map<ZoneId, WindowTracker> trackers;
    refused_windows_.clear();
    for (std::size_t index = 0; index < ticks.size(); ++index) {
      for (auto& [substation, monitor] : monitors) {
        for (const TerminalRecord& record :
             monitor.process_measurement(measurements_.stations[substation][index], true)) {
          records_[to_underlying(record.terminal)] = &record;
        }
      }
      if (options_.is_traced) {
        print_bus(index);
      }
      for (auto& [zone, trip] : trips) {
        if (is_trip(get_zone(zone), ticks[index].tick) && !trip) {
          trip = ticks[index].tick;
        }
        if (case_.failures.empty()) {
          const auto tracker = trackers.try_emplace(zone, get_zone(zone), kTiming, Timestamp{}, kSoleMasterBounds);
          collect_refusals(tracker.first->second, get_zone(zone), ticks[index].tick);
        }
      }
    }
    return trips;
  }

  StaticVector<const TerminalRecord*, kMaxZoneTerminals> get_records(const ZoneConfig& zone) const {
    StaticVector<const TerminalRecord*, kMaxZoneTerminals> records(zone.terminals.size());
    std::ranges::transform(zone.terminals, records.data(),
                           [&](const ZoneTerminal& member) { return records_[to_underlying(member.terminal)]; });
    return records;
  }

  void collect_refusals(WindowTracker& tracker, const ZoneConfig& zone, Tick tick) {
    const auto records = get_records(zone);
    tracker.on_records(tick, as_span(records), tick);
    if (tracker.has_candidate() && tracker.get_refusal_time(true) <= tick) {
      refused_windows_.push_back(tracker.take_refusal(tick).window);
    }
  }

  bool is_trip(const ZoneConfig& zone, Tick tick) const {
    const auto records = get_records(zone);
    const RuleResult result = evaluate_zone(zone.id, zone.kind, zone.settings, tick, as_span(records));
    if (options_.is_traced) {
      fmt::print("{} zone {} {}\n", (tick - measurements_.inception).count(), to_underlying(zone.id),
                 format_zone_state(zone, as_span(records), result));
    }
    return result.is_trip && tick < get_window_close_time(*result.window, zone.settings, {});
  }

  NodeId get_substation() const { return static_cast<NodeId>(plan_.grid.buses[case_.bus].substation); }

  const ThreePhase& get_bus_voltage(const Measurement& measurement) const {
    const auto& buses = plan_.substation_buses[to_underlying(get_substation())];
    return measurement.buses[std::ranges::find(buses, BusId{case_.bus}) - buses.begin()].voltage;
  }

  void print_bus(std::size_t tick_index) const {
    const Measurement& measurement = measurements_.stations.at(get_substation())[tick_index];
    fmt::print("{} bus{}", (measurement.tick - measurements_.inception).count(),
               format_phasors(get_bus_voltage(measurement)));
    for (const ZoneTerminal& member : get_bus_zone(plan_, case_.bus).terminals) {
      fmt::print(" | t{}{}", to_underlying(member.terminal),
                 format_phasors(measurement.terminals[get_terminal_index(plan_, member.terminal)].current));
    }
    fmt::print("\n");
  }

  /// Makes the terminal's current proportional to the voltage, as if no source were behind it.
  void replace_with_load(TerminalId terminal, std::vector<Measurement>& history) const {
    const std::size_t index = get_terminal_index(plan_, terminal);
    const Phasor admittance = history[0].terminals[index].current[0] / get_bus_voltage(history[0])[0];
    for (Measurement& measurement : history) {
      measurement.terminals[index].current = scale_phasors(get_bus_voltage(measurement), admittance);
    }
  }

  /// Counts the zone's own instruments that are failed at some time from `first` to `last`.
  std::ptrdiff_t count_failures(const ZoneConfig& zone, Tick first, Tick last) const {
    return std::ranges::count_if(case_.failures, [&](const CaseFailure& failure) {
      return get_tick(failure.from_ms) <= last && get_tick(failure.until_ms) > first &&
             std::ranges::count(zone.terminals, failure.terminal, &ZoneTerminal::terminal) > 0;
    });
  }

  CaseTally& get_case_tally() { return result_.cases.at(case_.failures.size()); }

  void tally_fault(const CaseFault& fault, const ZoneConfig& zone, bool has_tripped) {
    const auto add_fault = [&](TripTally& tally) {
      ++tally.fault_count;
      tally.tripped_count += static_cast<std::size_t>(has_tripped);
    };
    add_fault(get_case_tally().faults);
    if (case_.failures.size() != 1) {
      return;
    }
    const CaseFailure& failure = case_.failures.front();
    if (failure.kind != InstrumentFailureKind::vt_fuse && failure.from_ms < fault.openings.front().second &&
        failure.until_ms > fault.inception_ms) {
      add_fault(result_.faults_during_ct_failure);
      if (count_failures(zone, Tick::min(), Tick::max()) > 0) {
        add_fault(result_.faults_at_failed_ct);
      }
    }
  }

  bool is_refused(const CaseFault& fault) const {
    const int cleared_ms =
        std::ranges::max(fault.openings, {}, [](const auto& opening) { return opening.second; }).second;
    return std::ranges::any_of(refused_windows_, [&](const Window& window) {
      return window.zone == fault.zone && window.start > get_tick(fault.inception_ms) - kTiming.window_length &&
             window.start <= get_tick(cleared_ms);
    });
  }

  void judge_faulted_zone(const CaseFault& fault, const ZoneConfig& zone, bool has_tripped) {
    using enum SweepFinding;
    if (count_failures(zone, Tick::min(), Tick::max()) > 1) {
      return;
    }
    if (has_tripped) {
      ++result_.counts[case_.failures.empty() ? tripped : tripped_with_failure];
    } else if (!case_.failures.empty()) {
      add_finding(missed_with_failure, zone, measurements_.inception);
    } else {
      add_finding(zone.kind == ZoneKind::bus ? missed_bus_fault : missed_branch_fault, zone, measurements_.inception);
      if (!is_refused(fault)) {
        add_finding(unreported_fault, zone, measurements_.inception);
      }
    }
  }

  void judge_healthy_trip(const ZoneConfig& zone, Tick tick) {
    using enum SweepFinding;
    if (count_failures(zone, tick - get_filter_length(plan_.grid.frequency_hz), tick) > 1) {
      add_finding(trip_with_two_failures, zone, tick);
      return;
    }
    for (std::size_t index = 0; index < case_.faults.size(); ++index) {
      if (equals_ordinary_fault(index, zone, tick, true, zone.kind == ZoneKind::bus)) {
        add_finding(indistinguishable_trip, zone, tick);
        return;
      }
    }
    for (std::size_t index = 0; index < case_.faults.size(); ++index) {
      if (equals_ordinary_fault(index, zone, tick, true, true) ||
          equals_ordinary_fault(index, zone, tick, false, true)) {
        add_finding(indistinguishable_until_trip, zone, tick);
        break;
      }
    }
    add_finding(zone.kind == ZoneKind::bus ? healthy_bus_trip : healthy_branch_trip, zone, tick);
  }

  /// Compares at least two cycles of the fault, so that a premature trip is not excused. No rule can foresee that a CT
  /// will fail or recover after a trip, so with `is_frozen` the instruments keep their state at `trip_tick`. With
  /// `has_saturation` the ordinary fault saturates the same CTs as the case, and otherwise none.
  bool equals_ordinary_fault(std::size_t fault_index, const ZoneConfig& zone, Tick trip_tick, bool has_saturation,
                             bool is_frozen) const {
    std::optional<FailureCase> ordinary = make_ordinary_case(plan_, case_, fault_index, zone);
    if (!ordinary) {
      return false;
    }
    if (has_saturation) {
      ordinary->saturated_cts = measurements_.saturated_cts;
    } else {
      ordinary->saturated_ct_count = 0;
    }
    CaseMeasurements expected = simulate_case(plan_, operating_point_, *ordinary);
    const auto trip_ms = static_cast<int>((trip_tick - measurements_.inception).count());
    const CaseMeasurements actual =
        is_frozen ? simulate_case(plan_, operating_point_, freeze_failures(case_, trip_ms)) : measurements_;
    const Tick end = std::max(trip_tick, get_tick(case_.faults[fault_index].inception_ms) + 33ms);
    const auto is_station_equal = [&](const ZoneTerminal& member) {
      return std::ranges::equal(actual.stations.at(member.substation), expected.stations.at(member.substation),
                                [&](const Measurement& left, const Measurement& right) {
                                  return left.tick > end || are_measurements_equal(left, right);
                                });
    };
    const TerminalId terminal = case_.faults[fault_index].terminal;
    if (zone.kind == ZoneKind::bus && get_terminal(plan_, terminal).config.bus == BusId{case_.bus} &&
        !is_station_equal(zone.terminals[0])) {
      replace_with_load(terminal, expected.stations.at(get_substation()));
    }
    return std::ranges::all_of(zone.terminals, is_station_equal);
  }

  void add_finding(SweepFinding finding, const ZoneConfig& zone, Tick tick) {
    ++result_.counts[finding];
    result_.details +=
        fmt::format("{}: {} {} at {} ms: {}\n", get_name(finding), get_name(zone.kind), to_underlying(zone.id),
                    (tick - measurements_.inception).count(), format_failure_case(plan_, case_));
  }

  const SweepOptions& options_;
  Plan plan_;
  OperatingPoint operating_point_;
  FailureCase case_;
  CaseMeasurements measurements_;
  /// By TerminalId.
  std::vector<const TerminalRecord*> records_;
  /// Only of a case without an instrument failure.
  std::vector<Window> refused_windows_;
  SweepResult& result_;
};

}  // namespace

SweepResult run_failure_sweep(const SweepOptions& options) {
  SweepResult result;
  std::optional<GridSweep> sweep;
  for (std::uint64_t seed = options.first_case; seed < options.first_case + options.case_count; ++seed) {
    if (!sweep || seed % kCasesPerGrid == 0) {
      sweep.emplace(options, seed / kCasesPerGrid, result);
    }
    sweep->run_case(seed);
  }
  return result;
}

}  // namespace wabp

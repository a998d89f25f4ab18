#include "protection/measurement/end_monitor.hpp"

#include <algorithm>
#include <numeric>

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"
#include "protection/measurement/bus_sample.hpp"
#include "protection/measurement/record_encoding.hpp"
#include "protection/measurement/two_cores/ct_monitor.hpp"

namespace wabp {
namespace {

/// The errors of two class 5P CTs, and a clock error of 0.2 ms between their merging units.
constexpr double kEndSumErrorRatio = 0.15;
/// The CTs' errors alone. A larger share would hide the infeed of a line beside its bay's through current.
constexpr double kInfeedErrorRatio = 0.05;
/// Of the last sum that exceeded those errors: an opening leaves only the errors, which are normally far smaller.
constexpr double kMinRemainingLoadRatio = 0.8;
constexpr double kShuntMargin = 1.2;
/// A fault that lowers the voltage by more can stop the current of a closed disconnector.
constexpr double kMinDipPu = 0.1;
/// A pole that carries more is closed.
constexpr double kMinPoleCurrentPu = 0.05;
/// The signs of saturation can lag its first error by a tick.
constexpr int kMinInfeedCount = 2;

/// Returns whether some choice of cores makes the sum of `currents` less than `tolerance_pu` plus `error_ratio` of the
/// largest.
bool sums_to_zero(std::span<const std::array<ThreePhase, 2>> currents, double tolerance_pu, double error_ratio) {
  for (unsigned choice = 0; choice < 1U << currents.size(); ++choice) {
    ThreePhase sum{};
    double largest_pu = 0;
    for (std::size_t index = 0; index < currents.size(); ++index) {
      const ThreePhase& current = currents[index][choice >> index & 1U];
      sum = add_phasors(sum, current);
      largest_pu = std::max(largest_pu, get_max_magnitude(current));
    }
    if (get_max_magnitude(sum) < tolerance_pu + error_ratio * largest_pu) {
      return true;
    }
  }
  return false;
}

/// Bounds the sum of `currents` if either core is right.
double bound_current_sum(std::span<const std::array<ThreePhase, 2>> currents) {
  std::array<ThreePhase, 2> sums{};
  double largest_pu = 0;
  for (const auto& cores : currents) {
    std::ranges::transform(sums, cores, sums.begin(), add_phasors);
    largest_pu = std::max(largest_pu, get_aerial_magnitude(cores[0]));
  }
  // The position is right if a core has failed.
  return std::min(get_aerial_magnitude(sums[0]), get_aerial_magnitude(sums[1])) + kInfeedErrorRatio * largest_pu;
}

/// Returns the smaller of the two cores' sums of `currents`.
double compute_least_core_sum(std::span<const std::array<ThreePhase, 2>> currents) {
  std::array<ThreePhase, 2> sums{};
  for (const auto& cores : currents) {
    std::ranges::transform(sums, cores, sums.begin(), add_phasors);
  }
  return std::min(get_max_magnitude(sums[0]), get_max_magnitude(sums[1]));
}

double compute_dip(const ThreePhase& voltage) {
  const auto& [a, b, c] = voltage;
  return 1 - std::max(get_magnitude(compute_positive_sequence(voltage)),
                      get_magnitude(compute_positive_sequence({a, c, b})));
}

std::uint8_t encode_dip(double dip_pu) {
  return dip_pu > kMinDipPu ? static_cast<std::uint8_t>(
                                  std::min<double>(EndState::kMaxDip, std::round(dip_pu * EndState::kDipUnitsPerPu)))
                            : 0;
}

std::vector<std::size_t> find_level_terminals(const SubstationConfig& config, double base_kv) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < config.terminals.size(); ++index) {
    if (get_base_kv(config, config.terminals[index]) == base_kv) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool has_saturated_ct(std::span<const std::size_t> terminals, std::span<const TerminalRecord> records) {
  return std::ranges::any_of(terminals, [&](std::size_t index) { return records[index].may_be_saturated(); });
}

/// Sets each phase of `currents` to 0 in which a CT of `terminals` may be saturated.
void discard_nonlinear_phases(std::span<const std::size_t> terminals, std::span<const TerminalRecord> records,
                              std::span<std::array<ThreePhase, 2>> currents) {
  unsigned phases = 0;
  for (const std::size_t index : terminals) {
    const CoreEvidence cores = records[index].cores.value_or(CoreEvidence{});
    phases |= cores.other_currents ? ~0U : cores.bits | cores.distorted_phases;
  }
  for (auto& cores : currents) {
    for (std::size_t phase = 0; phase < cores[0].size(); ++phase) {
      if ((phases >> phase & 1U) != 0) {
        cores[0][phase] = cores[1][phase] = 0;
      }
    }
  }
}

/// A core without a valid reading takes the other's.
std::array<ThreePhase, 2> read_cores(const TerminalMeasurement& reading) {
  const ThreePhase& second =
      reading.second_core && reading.second_core->is_valid ? reading.second_core->current : reading.current;
  return {reading.is_valid ? reading.current : second, second};
}

}  // namespace

EndMonitor::EndMonitor(const SubstationConfig& config) : terminals_(config.terminals.size()) {
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    terminals_[index].bus_index =
        std::ranges::find(config.buses, config.terminals[index].bus, &BusConfig::id) - config.buses.begin();
  }
  for (const ZoneConfig& zone : config.zones) {
    const std::size_t first_index = ends_.size();
    std::uint8_t number = 0;
    for (const ZoneEnd& zone_end : zone.get_ends()) {
      End end{.zone = zone.id,
              .number = ++number,
              .element_end_count = zone.get_ends().size(),
              .checkpoint_count = std::max(get_checkpoint_count(zone.settings),
                                           get_checkpoint_count(zone.alternate_settings.value_or(zone.settings)))};
      for (const TerminalId id : zone_end.terminals) {
        if (const std::size_t index = find_terminal_index(config, id); index < terminals_.size()) {
          const TerminalConfig& terminal = config.terminals[index];
          const double base_kv = get_base_kv(config, terminal);
          end.terminals.push_back(index);
          end.buses.push_back(terminals_[index].bus_index);
          end.impedance_pu = bound_series_impedance(terminal);
          end.has_disconnector |= terminal.has_line_disconnector();
          end.noise_pu += derive_thresholds_pu(terminal, base_kv).pickup;
          end.shunt_pu += kShuntMargin * static_cast<double>(zone.get_ends().size()) *
                          (std::abs(terminal.charging_susceptance_pu) + get_unknown_charging_pu(terminal, base_kv) +
                           terminal.reactor_pu.value_or(0));
          terminals_[index].end_index = ends_.size();
        }
      }
      if (!end.terminals.empty()) {
        end.level_terminals = find_level_terminals(config, config.buses[end.buses.front()].base_kv);
        std::ranges::copy_if(end.level_terminals, std::back_inserter(end.other_branch_terminals),
                             [&](std::size_t index) {
                               return config.terminals[index].kind != TerminalKind::feeder &&
                                      std::ranges::count(end.terminals, index) == 0;
                             });
        ends_.push_back(std::move(end));
      }
    }
    for (std::size_t index = first_index; index < ends_.size(); ++index) {
      std::vector<std::size_t>& others = ends_[index].local_ends;
      others.resize(ends_.size() - first_index);
      std::iota(others.begin(), others.end(), first_index);
      std::erase(others, index);
    }
  }
  histories_.resize(ends_.size());
}

void EndMonitor::reset_state() {
  std::ranges::fill(histories_, History{});
  for (Terminal& terminal : terminals_) {
    terminal = {terminal.bus_index, terminal.end_index};
  }
}

void EndMonitor::add_sample(const End& end, const Measurement& measurement, const CoreCurrents& currents,
                            History& history) {
  if (!history.samples.empty() && history.samples.front().tick == get_checkpoint_tick(measurement.tick)) {
    return;
  }
  Sample sample{get_checkpoint_tick(measurement.tick), currents};
  for (std::size_t position = 0; position < end.terminals.size(); ++position) {
    sample.voltages.push_back(end.get_voltage(measurement, position));
    sample.closed_breakers[position] = measurement.terminals[end.terminals[position]].is_breaker_closed;
  }
  const auto is_idle = [&](std::size_t index) {
    return get_max_magnitude(measurement.terminals[index].current) < end.noise_pu;
  };
  const auto is_closed = [&](std::size_t index) { return measurement.terminals[index].is_breaker_closed; };
  sample.has_no_other_source =
      std::ranges::all_of(end.level_terminals, is_idle) && std::ranges::none_of(end.other_branch_terminals, is_closed);
  history.samples.resize(std::min(history.samples.size(), end.checkpoint_count - 1));
  history.samples.insert(history.samples.begin(), sample);
}

bool EndMonitor::detect_infeed(const End& end, const Measurement& measurement, std::span<const TerminalRecord> records,
                               CoreCurrents currents, History& history) {
  const Sample& reference = history.samples.back();
  double voltage_change_pu = 0;
  double largest_change_pu = 0;
  for (std::size_t position = 0; position < currents.size(); ++position) {
    std::ranges::transform(currents[position], reference.currents[position], currents[position].begin(),
                           subtract_phasors);
    largest_change_pu = std::max(largest_change_pu, get_max_magnitude(currents[position][0]));
    // A breaker's operation can switch all of the element's shunts.
    const bool has_switched =
        reference.closed_breakers[position] != measurement.terminals[end.terminals[position]].is_breaker_closed;
    voltage_change_pu = std::max(
        {voltage_change_pu, has_switched ? 1.0 : 0.0,
         get_max_magnitude(subtract_phasors(end.get_voltage(measurement, position), reference.voltages[position]))});
  }
  history.drop_change_pu = end.impedance_pu * bound_current_sum(as_span(currents));
  const double noise_pu = end.noise_pu / static_cast<double>(currents.size());
  if (sums_to_zero(as_span(currents), noise_pu + end.shunt_pu * voltage_change_pu, kInfeedErrorRatio)) {
    history.has_passed_through |= largest_change_pu > end.noise_pu;
    history.infeed_count = 0;
    return false;
  }
  // The other end's switching can change the sum by the shunts' current.
  const double max_shunt_pu = end.noise_pu + end.shunt_pu;
  const auto is_large = [&] { return !sums_to_zero(as_span(currents), max_shunt_pu, kEndSumErrorRatio); };
  history.has_passed_through |= !is_large() && largest_change_pu > 2 * max_shunt_pu;
  const bool is_saturated = has_saturated_ct(end.terminals, records);
  discard_nonlinear_phases(end.terminals, records, {currents.data(), currents.size()});
  if (is_large()) {
    history.infeed_count = std::min(history.infeed_count + 1, kMinInfeedCount);
  } else if (!is_saturated) {
    history.infeed_count = 0;
  }
  return !is_saturated || history.infeed_count == kMinInfeedCount || !history.has_passed_through;
}

void EndMonitor::update_history(const End& end, const Measurement& measurement, std::span<const TerminalRecord> records,
                                History& history) {
  if (std::ranges::any_of(end.terminals, [&](std::size_t index) { return records[index].is_unmeasured(); })) {
    history.has_proven_current = history.is_coupled = true;
    history.has_through_current = false;
    return;
  }
  CoreCurrents currents;
  for (const std::size_t index : end.terminals) {
    currents.push_back(read_cores(measurement.terminals[index]));
  }
  history.reads_open = measurement.terminals[end.terminals.front()].open_disconnectors != 0;
  const bool is_balanced = end.has_disconnector && sums_to_zero(as_span(currents), end.noise_pu, kEndSumErrorRatio);
  const bool is_linear = !has_saturated_ct(end.terminals, records);
  history.has_proven_current = !is_balanced && is_linear;
  history.has_through_current = is_linear && end.element_end_count == 2 &&
                                !sums_to_zero(as_span(currents), end.noise_pu + end.shunt_pu, kEndSumErrorRatio);
  history.drop_pu = end.impedance_pu * bound_current_sum(as_span(currents));
  bool has_dip = false;
  for (std::size_t position = 0; position < end.terminals.size(); ++position) {
    has_dip |= records[end.terminals[position]].has_flag(TerminalFlag::breaker_closed) &&
               compute_dip(end.get_voltage(measurement, position)) > kMinDipPu;
  }
  history.dip_count = has_dip ? std::min<int>(history.dip_count + 1, kMaxFaultDuration.count()) : 0;
  const bool may_be_faulted = has_dip && history.dip_count < kMaxFaultDuration.count();
  // A fault of the stub unbalances the end too, so only a longer current proves that a disconnector is closed.
  history.disagreement_count = is_balanced == history.is_idle ? 0 : history.disagreement_count + 1;
  const double sum_pu = compute_least_core_sum(as_span(currents));
  history.proven_sum_pu = is_balanced ? history.proven_sum_pu : sum_pu;
  // A through current raises the CTs' tolerance above a load that still flows, even at a normal voltage.
  const bool may_hide_load = sum_pu > std::max(end.noise_pu, kMinRemainingLoadRatio * history.proven_sum_pu);
  if (history.disagreement_count >=
      (history.is_idle || may_be_faulted || may_hide_load ? kMaxFaultDuration : kFilterSettlingTime).count()) {
    history.is_idle = is_balanced;
    history.disagreement_count = 0;
  }
  const bool has_disturbance =
      std::ranges::any_of(end.terminals, [&](std::size_t index) { return is_disturbed(records[index].direction); });
  add_sample(end, measurement, currents, history);
  if (!may_be_faulted) {
    history.had_no_other_source = history.samples.back().has_no_other_source;
  }
  if (has_disturbance) {
    history.is_coupled = history.had_no_other_source || detect_infeed(end, measurement, records, currents, history);
    return;
  }
  history.is_coupled = may_be_faulted && history.had_no_other_source;
  history.has_passed_through = false;
  history.infeed_count = 0;
  history.drop_change_pu = 0;
}

EndState EndMonitor::make_state(std::size_t terminal_index, const Measurement& measurement,
                                const TerminalRecord& record) const {
  const Terminal& terminal = terminals_[terminal_index];
  if (!terminal.end_index) {
    return record.end;
  }
  const History& history = histories_[*terminal.end_index];
  EndState state{.number = ends_[*terminal.end_index].number,
                 .is_isolated = history.is_idle && history.reads_open,
                 .is_unproven = history.is_idle && !history.reads_open,
                 .is_coupled = history.is_coupled,
                 .has_through_current = history.has_through_current,
                 .failure_sides = record.end.failure_sides};
  if (record.is_unmeasured()) {
    state.voltage_dip = EndState::kMaxDip;
  } else if (record.has_flag(TerminalFlag::breaker_closed)) {
    const double drop_change_pu = history.is_coupled ? 0 : history.drop_change_pu;
    state.voltage_change =
        encode_voltage_change(record.end.voltage_change / EndState::kChangeUnitsPerPu + drop_change_pu);
    const double dip_pu = compute_dip(measurement.get_terminal_bus(terminal_index, terminal.bus_index).voltage);
    state.voltage_dip = history.has_through_current ? 0 : encode_dip(dip_pu + history.drop_pu);
  }
  return state;
}

std::optional<FailureSide> EndMonitor::find_failure_side(std::size_t terminal_index, const EndState& failed,
                                                         std::span<const TerminalRecord> records) const {
  const Terminal& terminal = terminals_[terminal_index];
  if (!terminal.end_index) {
    return FailureSide::connected;
  }
  if (terminal.is_tripped(records[terminal_index])) {
    // A partial trip has commanded every far breaker that is connected to the fault.
    return terminal.was_trip_partial ? FailureSide::omitted : FailureSide::connected;
  }
  const End& end = ends_[*terminal.end_index];
  const History& history = histories_[*terminal.end_index];
  const FailureSide side = !history.is_idle || history.has_proven_current ? FailureSide::connected
                           : history.reads_open                           ? FailureSide::reads_open
                                                                          : FailureSide::reads_closed;
  FarConnections connections;
  for (const std::size_t far_index : end.local_ends) {
    for (const std::size_t index : ends_[far_index].terminals) {
      const bool is_closed = records[index].has_flag(TerminalFlag::breaker_closed) || records[index].is_unmeasured();
      connections.add_breaker(find_connection(side, failed, records[index].end, is_closed, end.element_end_count == 2),
                              is_closed);
    }
  }
  if (connections.get_common() == FarConnection::connected) {
    return side;
  }
  const bool is_local = end.local_ends.size() + 1 == end.element_end_count;
  return connections.get_common() == FarConnection::separated && is_local ? std::optional(FailureSide::omitted)
                                                                          : std::nullopt;
}

void EndMonitor::update_failure(std::size_t terminal_index, const Measurement& measurement,
                                std::optional<std::size_t> opposite, std::span<TerminalRecord> records) {
  Terminal& terminal = terminals_[terminal_index];
  TerminalRecord& record = records[terminal_index];
  if (!record.has_flag(TerminalFlag::breaker_failed)) {
    terminal.failure_sides = record.monitor_state.has_failure_timer ? terminal.failure_sides : std::nullopt;
    return;
  }
  if (!terminal.end_index && !(opposite && terminals_[*opposite].end_index)) {
    return;
  }
  // The VT is on the tripped side, unless the terminal's own element was tripped. An open pole separates it then.
  const bool has_far_side_voltage =
      record.is_usable() && (terminal.is_tripped(record) ||
                             get_min_magnitude(measurement.terminals[terminal_index].current) > kMinPoleCurrentPu);
  record.end.voltage_dip =
      has_far_side_voltage
          ? encode_dip(compute_dip(measurement.get_terminal_bus(terminal_index, terminal.bus_index).voltage))
          : 0;
  if (!terminal.failure_sides) {
    const std::optional<FailureSide> own = find_failure_side(terminal_index, record.end, records);
    const std::optional<FailureSide> other =
        opposite ? find_failure_side(*opposite, record.end, records) : FailureSide::connected;
    terminal.failure_sides = own && other ? std::optional(std::array{*own, *other}) : std::nullopt;
  }
  if (terminal.failure_sides) {
    record.end.failure_sides = *terminal.failure_sides;
  } else {
    record.set_flag(TerminalFlag::bad_quality);
  }
}

void EndMonitor::update_records(const Measurement& measurement, const OppositeTerminals& opposites,
                                std::span<TerminalRecord> records) {
  if (ends_.empty()) {
    return;
  }
  for (std::size_t index = 0; index < ends_.size(); ++index) {
    update_history(ends_[index], measurement, records, histories_[index]);
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    records[index].end = make_state(index, measurement, records[index]);
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    update_failure(index, measurement, opposites.find_opposite(index), records);
  }
}

}  // namespace wabp

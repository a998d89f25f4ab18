#include "node/substation/dead_station_ends.hpp"

#include "common/core/phasor_math.hpp"
#include "common/core/terminal_ratings.hpp"

namespace wabp {
namespace {

/// Of the largest current of an end: the errors of two class 5P CTs.
constexpr double kEndErrorRatio = 0.1;
/// Noise around the threshold must not restart the stage's delay.
constexpr double kConductionDropoutRatio = 0.7;

/// A core without a valid reading takes the other's.
const ThreePhase& get_core_current(const TerminalMeasurement& reading, std::size_t core) {
  const bool has_second_core = reading.second_core && reading.second_core->is_valid;
  return has_second_core && (core == 1 || !reading.is_valid) ? reading.second_core->current : reading.current;
}

}  // namespace

DeadStationEnds::DeadStationEnds(const SubstationConfig& config, const ZoneConfig& zone) {
  std::vector<ZoneTerminal> own_breakers = zone.breakers;
  std::erase_if(own_breakers, [&](const ZoneTerminal& breaker) { return breaker.substation != config.id; });
  for (const FarTerminal& far : zone.dead_station.value().far_terminals) {
    if (far.substation != config.id) {
      continue;
    }
    End end{find_end_terminals(config, far.terminal)};
    if (std::ranges::count(ends_, end.terminal_indexes, &End::terminal_indexes) > 0) {
      continue;
    }
    for (const std::size_t index : end.terminal_indexes) {
      const TerminalConfig& terminal = config.terminals[index];
      const std::size_t position =
          std::ranges::find(own_breakers, terminal.get_breaker(), &ZoneTerminal::terminal) - own_breakers.begin();
      end.breakers |= position < std::min(own_breakers.size(), kMaxFarTerminalsPerSubstation) ? 1U << position : 0;
      end.noise_pu += derive_thresholds_pu(terminal, get_base_kv(config, terminal)).pickup;
    }
    ends_.push_back(std::move(end));
  }
}

void DeadStationEnds::update_report(const Measurement& measurement, std::span<const TerminalRecord> records,
                                    DeadStationReport& report) {
  std::uint8_t separate_breakers = 0;
  std::uint8_t connected_breakers = 0;
  std::array<double, 2> stub_currents_pu{};
  for (End& end : ends_) {
    const EndState& state = records[end.terminal_indexes.front()].end;
    const bool is_idle = state.is_isolated || state.is_unproven;
    end.remaining_idle_count =
        is_idle ? kDeadStationSampleCount : std::max<std::size_t>(end.remaining_idle_count, 1) - 1;
    bool has_current = true;
    for (std::size_t core = 0; core < stub_currents_pu.size(); ++core) {
      ThreePhase sum{};
      ThreePhase open_breaker_sum{};
      double largest_pu = 0;
      for (const std::size_t index : end.terminal_indexes) {
        const ThreePhase& current = get_core_current(measurement.terminals[index], core);
        sum = add_phasors(sum, current);
        largest_pu = std::max(largest_pu, get_max_magnitude(current));
        if (!records[index].has_flag(TerminalFlag::breaker_closed)) {
          open_breaker_sum = add_phasors(open_breaker_sum, current);
        }
      }
      stub_currents_pu[core] +=
          get_magnitude(compute_positive_sequence(end.remaining_idle_count > 0 ? sum : open_breaker_sum));
      has_current &= get_max_magnitude(sum) >
                     (end.is_conducting ? kConductionDropoutRatio : 1) * (end.noise_pu + kEndErrorRatio * largest_pu);
    }
    // Saturation by a current through the bay unbalances an isolated end too.
    const bool may_be_saturated =
        std::ranges::any_of(end.terminal_indexes, [&](std::size_t index) { return records[index].may_be_saturated(); });
    end.is_conducting = has_current && (end.is_conducting || !may_be_saturated || !state.is_isolated);
    // An end without current feeds no fault, so only a proof that it is connected justifies its trip.
    const bool is_connected = !is_idle || end.is_conducting || (state.is_unproven && state.is_coupled);
    (is_connected ? connected_breakers : separate_breakers) |= end.breakers;
  }
  report.omitted_breakers = separate_breakers & ~connected_breakers;
  constexpr double kMaxCurrentUnits = 1U << kCurrentBits;
  report.stub_current = CompactCurrent::encode(
      std::lround(std::min(kMaxCurrentUnits, std::ranges::min(stub_currents_pu) * kCurrentUnitsPerPu)));
}

}  // namespace wabp

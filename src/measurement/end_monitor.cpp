#include "measurement/end_monitor.hpp"

#include <algorithm>

#include "core/phasor_math.hpp"
#include "core/terminal_ratings.hpp"
#include "measurement/bus_sample.hpp"
#include "measurement/record_encoding.hpp"
#include "measurement/two_cores/ct_monitor.hpp"

namespace wabp {
namespace {

/// The errors of two class 5P CTs, and a clock error of 0.2 ms between their merging units.
constexpr double kEndSumErrorRatio = 0.15;

/// Returns whether the currents of `terminals` sum to zero, with the other core of at most one CT.
bool is_end_balanced(std::span<const std::size_t> terminals, double noise_pu, std::span<const TerminalRecord> records) {
  ThreePhase sum{};
  double largest_pu = 0;
  for (const std::size_t index : terminals) {
    const ThreePhase current = decode_currents(records[index].currents);
    sum = add_phasors(sum, current);
    largest_pu = std::max(largest_pu, get_max_magnitude(current));
  }
  const double tolerance_pu = noise_pu + kEndSumErrorRatio * largest_pu;
  return get_max_magnitude(sum) < tolerance_pu || std::ranges::any_of(terminals, [&](std::size_t index) {
           const TerminalRecord& record = records[index];
           if (!record.cores || !record.cores->other_currents) {
             return false;
           }
           const ThreePhase change =
               subtract_phasors(decode_currents(*record.cores->other_currents), decode_currents(record.currents));
           return get_max_magnitude(add_phasors(sum, change)) < tolerance_pu;
         });
}

}  // namespace

EndMonitor::EndMonitor(const SubstationConfig& config) : terminals_(config.terminals.size()) {
  for (const ZoneConfig& zone : config.zones) {
    std::uint8_t number = 0;
    for (const ZoneEnd& zone_end : zone.get_ends()) {
      End end{.number = ++number};
      for (const TerminalId id : zone_end.terminals) {
        if (const std::size_t index = find_terminal_index(config, id); index < terminals_.size()) {
          const TerminalConfig& terminal = config.terminals[index];
          end.terminals.push_back(index);
          end.noise_pu += derive_thresholds_pu(terminal, get_base_kv(config, terminal)).pickup;
          terminals_[index].end_index = ends_.size();
        }
      }
      if (!end.terminals.empty()) {
        ends_.push_back(std::move(end));
      }
    }
  }
}

void EndMonitor::reset_state() {
  for (End& end : ends_) {
    end.is_isolated = false;
    end.disagreement_count = 0;
  }
  for (Terminal& terminal : terminals_) {
    terminal = {terminal.end_index};
  }
}

/// An open position counts once no current has passed it for a cycle. A fault of the stub unbalances the end too, so
/// only a current that outlasts any fault refutes the position again.
void EndMonitor::update_end(End& end, const Measurement& measurement, std::span<const TerminalRecord> records) {
  if (std::ranges::any_of(end.terminals, [&](std::size_t index) { return records[index].is_unmeasured(); })) {
    end.is_balanced = false;
    return;
  }
  const bool reads_open = measurement.terminals[end.terminals.front()].open_disconnectors != 0;
  end.is_balanced = reads_open && is_end_balanced(end.terminals, end.noise_pu, records);
  end.is_isolated &= reads_open;
  end.disagreement_count = end.is_balanced == end.is_isolated ? 0 : end.disagreement_count + 1;
  if (end.disagreement_count >= (end.is_isolated ? kMaxFaultDuration : kFilterSettlingTime).count()) {
    end.is_isolated = end.is_balanced;
    end.disagreement_count = 0;
  }
}

bool EndMonitor::may_omit_far_breakers(std::size_t terminal_index, const TerminalRecord& record) const {
  const Terminal& terminal = terminals_[terminal_index];
  if (!terminal.end_index) {
    return false;
  }
  // A partial trip has commanded every far breaker that feeds the fault.
  const End& end = ends_[*terminal.end_index];
  return record.has_flag(TerminalFlag::tripped) ? terminal.was_trip_partial : end.is_isolated && end.is_balanced;
}

void EndMonitor::update_records(const Measurement& measurement, const OppositeTerminals& opposites,
                                std::span<TerminalRecord> records) {
  if (ends_.empty()) {
    return;
  }
  for (End& end : ends_) {
    update_end(end, measurement, records);
  }
  for (std::size_t index = 0; index < terminals_.size(); ++index) {
    Terminal& terminal = terminals_[index];
    TerminalRecord& record = records[index];
    record.end = terminal.end_index
                     ? EndState{ends_[*terminal.end_index].number, ends_[*terminal.end_index].is_isolated}
                     : EndState{};
    if (record.has_flag(TerminalFlag::breaker_failed)) {
      const std::optional<std::size_t> opposite = opposites.find_opposite(index);
      terminal.omissions = terminal.omissions.value_or(std::pair(
          may_omit_far_breakers(index, record), opposite && may_omit_far_breakers(*opposite, records[*opposite])));
      std::tie(record.end.omits_far_breakers, record.end.omits_opposite_far_breakers) = *terminal.omissions;
    } else if (!record.monitor_state.has_failure_timer) {
      terminal.omissions.reset();
    }
  }
}

}  // namespace wabp

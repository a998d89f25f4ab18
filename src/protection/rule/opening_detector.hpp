#pragma once

#include <array>

#include "protection/rule/fault_rule.hpp"

namespace wabp {

inline bool is_pole_open(const TerminalRecord& record, std::size_t phase) {
  // The lowest CurrentThresholds::detector.
  constexpr std::int64_t kMaxOpenPoleCurrent = kCurrentUnitsPerPu / 20;
  return compute_magnitude(decode_phase(record.currents, phase)) <
         kMaxOpenPoleCurrent + std::abs(record.currents.charging_bound * get_scale(record.currents));
}

/// Detects that a breaker of a faulted zone has opened: by its position, or by a pole that has lost an overcurrent.
class OpeningDetector {
 public:
  /// Returns whether the terminal at `index` of ZoneConfig::terminals has opened since its earlier records.
  bool add_record(std::size_t index, const TerminalRecord& record) {
    Terminal& terminal = terminals_[index];
    const bool is_closed = record.has_flag(TerminalFlag::breaker_closed);
    if (record.has_flag(TerminalFlag::bad_quality)) {
      return false;
    }
    bool has_opened = terminal.was_closed && !is_closed;
    // An end that loses its source has no current either, but it has no voltage.
    for (std::size_t phase = 0; phase < kPhaseCount && !record.has_flag(TerminalFlag::undervoltage); ++phase) {
      has_opened |= (terminal.overcurrent_phases >> phase & 1U) != 0 && is_pole_open(record, phase);
    }
    terminal.was_closed |= is_closed;
    terminal.overcurrent_phases |= record.currents.overcurrent_phases;
    return has_opened;
  }

 private:
  struct Terminal {
    bool was_closed = false;
    std::uint8_t overcurrent_phases = 0;
  };

  std::array<Terminal, kMaxZoneTerminals> terminals_{};
};

}  // namespace wabp

#pragma once

#include <span>
#include <vector>

#include "node/substation/far_end_exchange.hpp"
#include "node/substation/record_history.hpp"

namespace wabp {

/// Withholds the trip signals of a line's end that has no position input and is separated from the fault. The masters
/// cannot tell a closure onto the line's fault from an end fault then, but neither needs this end's breakers. See
/// journal/end-faults-without-a-position.md.
class EndFaultGuard {
 public:
  /// The arguments must outlive the guard. No other member function allocates.
  EndFaultGuard(const SubstationConfig& config, const RecordHistory& history, const FarEndExchange& far_ends)
      : config_(config), history_(history), far_ends_(far_ends), separated_until_(config.terminals.size()) {}

  /// Returns whether the substation's breakers of the verified `decision` need no signal, and remembers that for the
  /// breaker-failure stage that follows an end fault. `last_tick` is that of the substation's newest records.
  bool try_withhold_trip(const ZoneConfig& zone, const ZoneSettings& settings, const Decision& decision,
                         const Evidence& evidence, Tick last_tick);

 private:
  using Records = StaticVector<const TerminalRecord*, kMaxZoneTerminals>;

  /// Returns the newest complete records of `zone`. The voltages of `evidence` may have hardly changed yet.
  Records find_newest_records(const ZoneConfig& zone, const Evidence& evidence, Tick last_tick) const;
  bool has_stayed_separated(std::size_t terminal_index, Tick last_tick) const;

  const SubstationConfig& config_;
  const RecordHistory& history_;
  const FarEndExchange& far_ends_;
  /// In the order of SubstationConfig::terminals.
  std::vector<Tick> separated_until_;
};

}  // namespace wabp

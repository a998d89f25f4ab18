#pragma once

#include "operations/monitor/area_event.hpp"

namespace wabp {

/// A command that a substation has accepted or begun to execute, as it concerns one breaker.
struct BreakerCommand {
  /// An element of AreaEvent::faults.
  const FaultHistory* fault = nullptr;
  Timestamp time;
  /// Verdict::executed if the breaker got a trip signal, and Verdict::blocked if only others did. It is the
  /// substation's verdict if the logs do not tell which breakers a partial execution has tripped.
  Verdict verdict = Verdict::executed;
};

using BreakerCommands = std::map<TerminalId, std::vector<BreakerCommand>>;

/// Returns the commands of all rows of `event`, from the substations' logs or else from their acknowledgements.
BreakerCommands collect_breaker_commands(const AreaEvent& event);

}  // namespace wabp

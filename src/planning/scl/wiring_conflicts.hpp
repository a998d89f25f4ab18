#pragma once

#include "planning/scl/signal_mapping.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

struct WiringConflict {
  SignalTarget target;
  std::string problem;
};

/// Returns each signal of `imported` that has another scale in `existing`, or whose source belongs to another of its
/// devices there.
std::vector<WiringConflict> find_wiring_conflicts(const SubstationDaemonConfig& existing,
                                                  const EquipmentConfig& imported);

}  // namespace wabp

#pragma once

#include "planning/planner/plan.hpp"
#include "platform/config/daemon_config.hpp"

namespace wabp {

/// A listed breaker whose terminal lies on another bus than in a substation's existing file.
struct MovedCt {
  std::string name;
  /// Its former bus is now in front of it. Otherwise its former direction is unknown.
  bool is_reversed = false;
};

/// `existing` and `config` are versions of one substation of `plan`, with permanent ids.
std::vector<MovedCt> list_moved_cts(const Plan& plan, const SubstationConfig& existing, const SubstationConfig& config);

/// Negates the scale of each input of a reversed CT in the equipment of `config`, which is a copy of the existing one.
void keep_ct_polarities(const Plan& plan, const SubstationConfig& existing, SubstationDaemonConfig& config);

}  // namespace wabp

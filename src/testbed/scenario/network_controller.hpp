#pragma once

#include <map>

#include "planning/planner/path_model.hpp"
#include "testbed/scenario/target_resolver.hpp"

namespace wabp {

/// Returns the change for a network action, without the links of a `cut_link`.
NetworkChange make_network_change(const ResolvedAction& resolved, Timestamp from);

/// Applies network actions to the testbed, and tracks which links are cut.
class NetworkController {
 public:
  NetworkController(const Plan& plan, Testbed& testbed, TargetResolver& resolver)
      : plan_(plan), testbed_(testbed), resolver_(resolver), path_model_(plan) {}

  /// Without `until`, the action lasts to the end of the run. Throws PlacementError.
  void start_action(const ResolvedAction& resolved, Timestamp now, std::optional<Timestamp> until);

 private:
  std::vector<LinkIndex> select_links(const ResolvedAction& resolved, Timestamp now);

  const Plan& plan_;
  Testbed& testbed_;
  TargetResolver& resolver_;
  PathModel path_model_;
  std::map<LinkIndex, Timestamp> link_repair_times_;
};

}  // namespace wabp

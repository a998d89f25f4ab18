#include "testbed/simulation/node_files.hpp"

#include <algorithm>

#include "planning/planner/deployment.hpp"

namespace wabp {

NodeFiles make_node_files(const Plan& plan, const PlanNode& node, KeyRing keys) {
  DaemonConfig config = make_daemon_config(plan, node, {});
  std::erase_if(keys, [&](const PeerKey& key) {
    return !std::ranges::binary_search(get_runtime(config).peers, key.peer, {}, &PeerAddress::id);
  });
  return {std::move(config), std::move(keys)};
}

}  // namespace wabp

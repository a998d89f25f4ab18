#include "planner/revision/rollout_order.hpp"

#include <algorithm>

namespace wabp {

bool precedes_masters(const SubstationConfig& existing, const SubstationConfig& revised) {
  return std::ranges::any_of(existing.terminals, [&](const TerminalConfig& terminal) {
    return std::ranges::count(revised.terminals, terminal.id, &TerminalConfig::id) == 0;
  });
}

}  // namespace wabp

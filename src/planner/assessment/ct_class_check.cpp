#include "planner/assessment/ct_class_check.hpp"

#include "grid/ct_class.hpp"

namespace wabp {
namespace {

CurrentTransformer get_current_transformer(const Plan& plan, const PlanTerminal& terminal) {
  if (!terminal.branch) {
    return plan.grid.buses[to_underlying(terminal.config.bus)].feeder_ct;
  }
  const std::vector<BranchEnd>& ends = plan.grid.branches[*terminal.branch].ends;
  return ends.empty() ? CurrentTransformer{} : ends[terminal.end_index].ct;
}

}  // namespace

std::vector<std::string> list_unknown_class_cts(const Plan& plan) {
  std::vector<std::string> names;
  for (const PlanTerminal& terminal : plan.terminals) {
    if (classify_ct_class(get_current_transformer(plan, terminal).accuracy_class.value_or("")) == CtPurpose::unknown) {
      names.push_back(terminal.config.name);
    }
  }
  return names;
}

}  // namespace wabp

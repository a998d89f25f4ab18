#include "planning/planner/assessment/ct_class_check.hpp"

#include "planning/grid/ct_class.hpp"

namespace wabp {

std::vector<std::string> list_unknown_class_cts(const Plan& plan) {
  std::vector<std::string> names;
  for (const PlanTerminal& terminal : plan.terminals) {
    const std::string accuracy_class = get_current_transformer(plan.grid, terminal).accuracy_class.value_or("");
    if (!terminal.config.opposite_of && classify_ct_class(accuracy_class) == CtPurpose::unknown) {
      names.push_back(terminal.config.name);
    }
  }
  return names;
}

}  // namespace wabp

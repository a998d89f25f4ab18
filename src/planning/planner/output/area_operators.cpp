#include "planning/planner/output/area_operators.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "planning/planner/output/node_files.hpp"
#include "planning/planner/plan_file.hpp"

namespace wabp {
namespace {

/// Returns the area to which the first existing substation of the new `area` belonged.
std::optional<AreaId> find_former_area(const ExistingNodes& existing, const Plan& plan, const AreaConfig& area) {
  for (const NodeId substation : area.substations) {
    const auto node = existing.find(plan.permanent_ids.get_id(substation));
    const auto* config = node == existing.end() ? nullptr : std::get_if<SubstationDaemonConfig>(&node->second.config);
    if (config != nullptr && !config->substation.areas.empty()) {
      return config->substation.areas.front().id;
    }
  }
  return std::nullopt;
}

bool is_plan_file_edited(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / "plan.json") &&
         !are_node_files_from_plan(read_plan_file(directory), directory);
}

}  // namespace

void adopt_operators(const ExistingNodes& existing, const std::filesystem::path& directory, Plan& plan) {
  const auto configs = index_area_configs(existing);
  const OperatorConfig default_operator = make_operator_config(make_default_operator_key(directory, {}));
  const bool has_default_key = std::filesystem::exists(directory / kOperatorKeyFileName);
  std::map<AreaId, std::vector<OperatorConfig>> area_operators;
  for (const auto& [id, config] : configs) {
    const std::vector<OperatorConfig>& listed = config->master.area.operators;
    const bool is_default =
        std::ranges::count(listed, default_operator.public_key, &OperatorConfig::public_key) == std::ssize(listed);
    area_operators[id] = is_default ? std::vector<OperatorConfig>() : listed;
  }
  for (AreaConfig& area : plan.areas) {
    const auto known = area_operators.find(plan.permanent_ids.get_id(area.id));
    if (known == area_operators.end()) {
      continue;
    }
    std::vector<OperatorConfig>& listed = known->second;
    const bool is_moved_default_key = !has_default_key && listed.size() == 1 && listed[0].name == default_operator.name;
    if (!area.operators.empty()) {
      listed = area.operators;
    } else if (listed.empty() || is_moved_default_key || !is_plan_file_edited(directory)) {
      area.operators = listed;
    } else {
      throw InputError(fmt::format(
          R"(area {} has no `operators` in the edited plan.json, but its nodes' files list "{}". List at least one who )"
          "may give its orders: {}",
          to_underlying(known->first), listed.back().name,
          has_default_key ? fmt::format(R"(operator.key is {{"name": "{}", "public_key": "{}"}})",
                                        default_operator.name, default_operator.public_key)
                          : "`wabp keygen` makes a key"));
    }
  }
  for (AreaConfig& area : plan.areas) {
    if (area.operators.empty() && !configs.empty() && !configs.contains(plan.permanent_ids.get_id(area.id))) {
      area.operators = area_operators[find_former_area(existing, plan, area).value_or(configs.begin()->first)];
    }
  }
}

}  // namespace wabp

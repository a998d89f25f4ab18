#include "planning/planner/revision/layout_repair.hpp"

#include <algorithm>

#include "planning/planner/assessment/constraint_check.hpp"
#include "planning/planner/master_siting.hpp"
#include "planning/planner/path_model.hpp"
#include "planning/planner/witness_selection.hpp"

namespace wabp {
namespace {

/// Each trial checks the whole plan. Beyond this many, a new partition is the better remedy.
constexpr std::size_t kMaxTrialCount = 200;
constexpr std::size_t kMaxMoveCandidateCount = 8;

/// Returns how many substations `area` has above its maximum size or, as a negative number, below its minimum.
std::ptrdiff_t get_size_excess(const Plan& plan, const AreaConfig& area) {
  const std::size_t size = area.substations.size();
  const std::size_t min_size = plan.areas.size() > 1 ? plan.constraints.min_area_size : 0;
  return static_cast<std::ptrdiff_t>(size - std::min(std::max(size, min_size), plan.constraints.max_area_size));
}

bool is_movable(const Plan& plan, NodeId substation) {
  const AreaConfig& area = get_area(plan, get_node(plan, substation).area);
  return area.substations.size() > 2 && std::ranges::count(area.witnesses, substation) == 0 &&
         std::ranges::none_of(area.masters, [&](NodeId master) {
           return get_node(plan, master).substation == to_underlying(substation);
         });
}

class PlanRepair {
 public:
  PlanRepair(Plan plan, const LayoutEditor& editor, const PlanAssembler& assemble)
      : plan_(std::move(plan)), editor_(editor), assemble_(assemble), violation_count_(count_violations(plan_)) {}

  Plan repair_until(std::size_t tolerated_count) && {
    while (violation_count_ > tolerated_count && make_one_change()) {
    }
    return std::move(plan_);
  }

 private:
  bool make_one_change() {
    const std::vector<ConstraintViolation> violations = check_constraints(plan_, CutAnalysis(plan_.communication));
    for (SubstationIndex substation = 0; substation < plan_.grid.substations.size(); ++substation) {
      if (editor_.is_new(substation) && try_other_areas(plan_.nodes[substation].id)) {
        return true;
      }
    }
    for (const bool moves_masters : {false, true}) {
      for (const AreaConfig& config : plan_.areas) {
        const AreaId area = config.id;
        const auto may_be_repaired = [&](const ConstraintViolation& violation) {
          return violation.area.value_or(area) == area && violation.constraint != PlanConstraint::area_size &&
                 (moves_masters || violation.constraint == PlanConstraint::witnesses);
        };
        if (std::ranges::any_of(violations, may_be_repaired) && try_roles(area, moves_masters)) {
          return true;
        }
      }
    }
    return std::ranges::any_of(violations, [&](const ConstraintViolation& violation) {
      return violation.path ? try_other_areas(violation.path->front())
                            : violation.constraint == PlanConstraint::area_size && try_resizing(*violation.area);
    });
  }

  bool try_roles(AreaId area, bool moves_masters) {
    return try_change([&] {
      Plan plan = plan_;
      select_roles(plan, area, moves_masters);
      return plan;
    });
  }

  bool try_other_areas(NodeId substation) {
    return is_movable(plan_, substation) &&
           std::ranges::any_of(editor_.rank_areas(get_area_layouts(plan_), to_underlying(substation)),
                               [&](std::size_t area_index) { return try_move(substation, area_index); });
  }

  /// Gives away one of the area's farthest substations, or takes one of the nearest of the others.
  bool try_resizing(AreaId id) {
    const AreaConfig area = get_area(plan_, id);
    const bool is_too_large = get_size_excess(plan_, area) > 0;
    std::vector<NodeId> candidates;
    for (const PlanNode& node : plan_.nodes) {
      const AreaConfig& owner = get_area(plan_, node.area);
      const bool can_spare = owner.substations.size() > plan_.constraints.min_area_size;
      if (!node.is_master && (node.area == id) == is_too_large && can_spare && is_movable(plan_, node.id)) {
        candidates.push_back(node.id);
      }
    }
    std::multimap<double, NodeId> ranking;
    for (const double delay_ms : PathModel(plan_).compute_delays_ms(area.masters[0], candidates)) {
      ranking.emplace(is_too_large ? -delay_ms : delay_ms, candidates[ranking.size()]);
    }
    return std::any_of(
        ranking.begin(),
        std::next(ranking.begin(), std::min<std::ptrdiff_t>(std::ssize(ranking), kMaxMoveCandidateCount)),
        [&](const auto& entry) {
          return is_too_large ? try_other_areas(entry.second) : try_move(entry.second, to_underlying(id));
        });
  }

  bool try_move(NodeId substation, std::size_t area_index) {
    return try_change([&] {
      Plan plan = assemble_(editor_.move_substation(get_area_layouts(plan_), to_underlying(substation), area_index));
      for (AreaConfig& area : plan.areas) {
        area.authority = get_area(plan_, area.id).authority;
      }
      return plan;
    });
  }

  /// Adopts the result of `make_plan` if it has fewer violations.
  bool try_change(const std::function<Plan()>& make_plan) {
    if (trial_count_++ >= kMaxTrialCount) {
      return false;
    }
    Plan plan = make_plan();
    const std::size_t count = count_violations(plan);
    if (count >= violation_count_) {
      return false;
    }
    plan_ = std::move(plan);
    violation_count_ = count;
    return true;
  }

  Plan plan_;
  const LayoutEditor& editor_;
  const PlanAssembler& assemble_;
  std::size_t violation_count_;
  std::size_t trial_count_ = 0;
};

}  // namespace

std::size_t count_violations(const Plan& plan) {
  std::size_t count = 0;
  for (const ConstraintViolation& violation : check_constraints(plan, CutAnalysis(plan.communication))) {
    count += violation.constraint == PlanConstraint::area_size
                 ? std::abs(get_size_excess(plan, get_area(plan, *violation.area)))
                 : 1;
  }
  return count;
}

void select_roles(Plan& plan, AreaId area, bool moves_masters) {
  const CutAnalysis cuts(plan.communication);
  std::vector<NodeId>& witnesses = plan.areas[to_underlying(area)].witnesses;
  if (moves_masters) {
    select_master_hosts(plan, cuts, area);
  } else if (witnesses.size() != kReducedWitnessCount) {
    witnesses.clear();
  }
  select_witnesses(plan, cuts, area);
}

Plan repair_plan(Plan plan, const LayoutEditor& editor, const PlanAssembler& assemble, std::size_t tolerated_count) {
  return PlanRepair(std::move(plan), editor, assemble).repair_until(tolerated_count);
}

}  // namespace wabp

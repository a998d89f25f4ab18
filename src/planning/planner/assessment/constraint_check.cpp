#include "planning/planner/assessment/constraint_check.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "planning/planner/storm_traffic.hpp"
#include "planning/planner/witness_selection.hpp"

namespace wabp {
namespace {

constexpr double kRoundingTolerance = 1e-9;

class AreaCheck {
 public:
  AreaCheck(const Plan& plan, const AreaConfig& area, std::vector<ConstraintViolation>& violations)
      : plan_(plan),
        limits_(plan.constraints),
        area_(area),
        served_(get_served_substations(area)),
        violations_(violations) {}

  void check_counts() {
    const std::size_t size = area_.substations.size();
    if (size > limits_.max_area_size || (size < limits_.min_area_size && plan_.areas.size() > 1)) {
      add_violation(PlanConstraint::area_size, fmt::format("{} substations; the limits are {} to {}", size,
                                                           limits_.min_area_size, limits_.max_area_size));
    }
    if (area_.witnesses.size() != get_witness_count(size) && area_.witnesses.size() != kReducedWitnessCount) {
      add_violation(PlanConstraint::witnesses,
                    fmt::format("{} witnesses; expected {}", area_.witnesses.size(), get_witness_count(size)));
    }
  }

  void check_master_distance() {
    const GridSubstation& primary = plan_.grid.substations[get_node(plan_, area_.masters[0]).substation];
    const GridSubstation& standby = plan_.grid.substations[get_node(plan_, area_.masters[1]).substation];
    const double distance_km = compute_distance_km(primary.position, standby.position);
    if (distance_km < limits_.min_master_distance_km - kRoundingTolerance) {
      add_violation(PlanConstraint::master_distance,
                    fmt::format("the masters at {} and {} are {:.1f} km apart; the minimum is {} km", primary.name,
                                standby.name, distance_km, limits_.min_master_distance_km));
    }
  }

  /// Reports each master's longest paths first.
  void check_path_delays(PathModel& paths) {
    for (const NodeId master : area_.masters) {
      std::vector<std::pair<double, NodeId>> ranked_paths;
      for (const double delay_ms : paths.compute_delays_ms(master, served_)) {
        ranked_paths.emplace_back(delay_ms, served_[ranked_paths.size()]);
      }
      std::ranges::sort(ranked_paths, std::greater());
      for (const auto& [delay_ms, substation] : ranked_paths) {
        if (delay_ms > limits_.max_path_delay_ms + kRoundingTolerance) {
          add_violation(PlanConstraint::path_delay, describe_path(substation, master, delay_ms)).path = {substation,
                                                                                                         master};
        }
      }
    }
  }

  void check_cuts(const CutAnalysis& cuts) {
    const std::vector<SiteIndex> masters = get_sites(plan_, area_.masters);
    std::vector<SiteIndex> sites = get_sites(plan_, served_);
    sites.insert(sites.end(), masters.begin(), masters.end());
    for (const SplittingCut* split : cuts.find_splitting_cuts(sites)) {
      const LinkCut& cut = cuts.get_cut(split->cut);
      const std::vector<SiteIndex> isolated = split->find_isolated_sites(sites, masters);
      if (limits_.requires_redundant_paths && !isolated.empty()) {
        const std::string others = isolated.size() > 1 ? fmt::format(" and {} more", isolated.size() - 1) : "";
        add_violation(PlanConstraint::single_cut, fmt::format("a cut of {} separates {}{} from both masters", cut.name,
                                                              plan_.grid.substations[isolated[0]].name, others))
            .cut = cut;
      }
      if (limits_.requires_witness_diversity && !keeps_majority(*split, masters[0]) &&
          !keeps_majority(*split, masters[1])) {
        add_violation(PlanConstraint::witnesses,
                      fmt::format("a cut of {} leaves neither master a majority of the witnesses", cut.name))
            .cut = cut;
      }
    }
  }

 private:
  ConstraintViolation& add_violation(PlanConstraint constraint, const std::string& detail) {
    violations_.push_back({constraint, fmt::format("area {}: {}", get_area_number(plan_, area_.id), detail), area_.id});
    return violations_.back();
  }

  [[nodiscard]] std::string describe_path(NodeId substation, NodeId master, double delay_ms) const {
    const std::string path =
        fmt::format("path from {} to the master at {}", plan_.grid.substations[to_underlying(substation)].name,
                    plan_.grid.substations[get_node(plan_, master).substation].name);
    return delay_ms == kUnreachableMs
               ? "there is no " + path
               : fmt::format("the {} takes {:.2f} ms; the limit is {} ms", path, delay_ms, limits_.max_path_delay_ms);
  }

  [[nodiscard]] bool keeps_majority(const SplittingCut& split, SiteIndex master) const {
    const std::size_t reached_count = std::ranges::count_if(get_sites(plan_, area_.witnesses), [&](SiteIndex witness) {
      return split.get_component(witness) == split.get_component(master);
    });
    return 2 * reached_count > area_.witnesses.size();
  }

  const Plan& plan_;
  const PlanConstraints& limits_;
  const AreaConfig& area_;
  std::vector<NodeId> served_;
  std::vector<ConstraintViolation>& violations_;
};

}  // namespace

std::vector<ConstraintViolation> check_constraints(const Plan& plan, const CutAnalysis& cuts) {
  std::vector<ConstraintViolation> violations;
  PathModel paths(plan);
  for (const AreaConfig& area : plan.areas) {
    AreaCheck check(plan, area, violations);
    check.check_counts();
    check.check_master_distance();
    check.check_path_delays(paths);
    check.check_cuts(cuts);
  }
  const std::vector<double> loads_percent = compute_link_loads_percent(plan);
  for (LinkIndex index = 0; index < loads_percent.size(); ++index) {
    if (is_overloaded(plan, loads_percent[index])) {
      violations.push_back({PlanConstraint::link_load, describe_overload(plan, index, loads_percent[index])});
    }
  }
  return violations;
}

std::vector<std::string> list_witness_warnings(const Plan& plan, const CutAnalysis& cuts) {
  std::vector<std::string> warnings;
  PathModel paths(plan);
  for (const AreaConfig& area : plan.areas) {
    if (area.witnesses.size() < get_witness_count(area.substations.size())) {
      warnings.push_back(
          fmt::format("area {}: its {} witnesses shorten a handover, but tolerate only {} failure at once",
                      get_area_number(plan, area.id), area.witnesses.size(), (area.witnesses.size() - 1) / 2));
    }
    std::vector<WitnessCuts> witness_cuts(area.witnesses.size());
    std::ranges::transform(area.witnesses, witness_cuts.begin(),
                           [&](NodeId witness) { return cuts.find_witness_cuts(paths, area, witness); });
    for (const CutIndex cut : find_majority_cuts(witness_cuts)) {
      warnings.push_back(fmt::format(
          "area {}: a cut of {} interrupts both masters' routes to a majority of the witnesses until they are rerouted",
          get_area_number(plan, area.id), cuts.get_cut(cut).name));
    }
  }
  return warnings;
}

}  // namespace wabp

#include "planning/planner/assessment/second_network.hpp"

#include <fmt/format.h>

#include "planning/planner/storm_traffic.hpp"

namespace wabp {
namespace {

class SecondNetworkCheck {
 public:
  SecondNetworkCheck(const Plan& plan, PlanAssessment& assessment)
      : plan_(plan),
        assessment_(assessment),
        cuts_(plan.communication),
        paths_(plan),
        loads_mbit_s_(compute_storm_loads_mbit_s(plan)) {}

  /// `rate_mbit_s` is what `node` sends to `master` in a storm.
  void check_routes(NodeId node, NodeId master, double rate_mbit_s) {
    const std::optional<NodePath> first = paths_.find_path(node, master);
    if (!first) {
      return;
    }
    const NodePath second = paths_.find_second_path(node, master).value();
    const NetworkRoutes& routes = assessment_.network_routes.emplace_back(
        NetworkRoutes{get_node(plan_, node).name, get_node(plan_, master).name, list_names(*first), list_names(second),
                      to_milliseconds(first->delay), to_milliseconds(second.delay)});
    const std::string subject = fmt::format("between {} and {}", routes.node, routes.master);
    check_independence(node, master, *first, second, subject);
    if (const Duration deadline = get_area(plan_, get_node(plan_, master).area).timing.command_deadline;
        second.delay >= deadline) {
      assessment_.warnings.push_back(
          fmt::format("the second network's route {} takes {:.2f} ms, so it cannot meet the deadline of {:g} ms",
                      subject, routes.delay_b_ms, to_milliseconds(deadline)));
    }
    for (const LinkDirection direction : get_link_directions(plan_, node, second.links)) {
      // Each network has a LAN link of its own.
      loads_mbit_s_[direction] += is_lan(direction / 2) ? 0 : rate_mbit_s;
    }
  }

  /// Skips the links that the first network alone overloads.
  void check_link_loads() {
    const std::vector<double> first_percent = compute_link_loads_percent(plan_);
    const std::vector<double> total_percent = convert_to_link_percent(plan_, loads_mbit_s_);
    for (LinkIndex link = 0; link < total_percent.size(); ++link) {
      if (!is_overloaded(plan_, first_percent[link]) && is_overloaded(plan_, total_percent[link])) {
        assessment_.violations.push_back(
            {PlanConstraint::link_load, "with both networks, " + describe_overload(plan_, link, total_percent[link])});
      }
      double& worst_percent = assessment_.summary.worst_link_load_percent;
      worst_percent = std::max(worst_percent, total_percent[link]);
    }
  }

 private:
  bool is_lan(LinkIndex link) const { return plan_.communication.links[link].medium == LinkMedium::lan; }

  std::vector<std::string> list_names(const NodePath& path) const {
    std::vector<std::string> names;
    for (const LinkIndex link : path.links) {
      if (!is_lan(link)) {
        names.push_back(plan_.communication.links[link].name);
      }
    }
    return names;
  }

  std::vector<CutIndex> find_wide_area_cuts(NodePath path) const {
    std::erase_if(path.links, [this](LinkIndex link) { return is_lan(link); });
    return cuts_.find_link_cuts(path.links);
  }

  void check_independence(NodeId node, NodeId master, const NodePath& first, const NodePath& second,
                          const std::string& subject) {
    std::vector<CutIndex> shared_cuts;
    std::ranges::set_intersection(find_wide_area_cuts(first), find_wide_area_cuts(second),
                                  std::back_inserter(shared_cuts));
    if (shared_cuts.empty()) {
      return;
    }
    const std::array sites{get_node(plan_, node).site, get_node(plan_, master).site};
    for (const SplittingCut* split : cuts_.find_splitting_cuts(sites)) {
      if (!std::ranges::binary_search(shared_cuts, split->cut)) {
        continue;
      }
      std::string detail = fmt::format("the two networks' routes {} share {}, which no route avoids", subject,
                                       cuts_.get_cut(split->cut).name);
      if (plan_.constraints.requires_redundant_paths) {
        assessment_.violations.push_back({PlanConstraint::shared_route, std::move(detail)});
      } else {
        assessment_.warnings.push_back(std::move(detail));
      }
      return;
    }
    assessment_.warnings.push_back(
        fmt::format("the two networks' routes {} share {}, unless the first network leaves its fastest route", subject,
                    cuts_.get_cut(shared_cuts.front()).name));
  }

  const Plan& plan_;
  PlanAssessment& assessment_;
  CutAnalysis cuts_;
  PathModel paths_;
  /// Indexed by LinkDirection.
  std::vector<double> loads_mbit_s_;
};

}  // namespace

void assess_second_network(const Plan& plan, const std::vector<bool>& is_on_second_network,
                           PlanAssessment& assessment) {
  if (std::ranges::count(is_on_second_network, true) == 0) {
    return;
  }
  SecondNetworkCheck check(plan, assessment);
  const auto check_pair = [&](NodeId node, NodeId master, double rate_mbit_s) {
    if (is_on_second_network[to_underlying(node)] && is_on_second_network[to_underlying(master)]) {
      check.check_routes(node, master, rate_mbit_s);
    }
  };
  for (const AreaConfig& area : plan.areas) {
    const std::vector<NodeId> substations = get_served_substations(area);
    const std::vector<double> rates_mbit_s = compute_storm_rates_mbit_s(plan, area);
    for (const NodeId master : area.masters) {
      for (std::size_t index = 0; index < substations.size(); ++index) {
        check_pair(substations[index], master, rates_mbit_s[index]);
      }
      if (!is_on_second_network[to_underlying(master)] &&
          std::ranges::any_of(substations, [&](NodeId node) { return is_on_second_network[to_underlying(node)]; })) {
        assessment.warnings.push_back(fmt::format("{} has no address_b, so its substations reach it over one network",
                                                  get_node(plan, master).name));
      }
    }
    check_pair(area.masters[1], area.masters[0], 0);
  }
  check.check_link_loads();
}

}  // namespace wabp

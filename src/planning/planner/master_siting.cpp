#include "planning/planner/master_siting.hpp"

#include <algorithm>
#include <numeric>

#include "planning/planner/handover_cost.hpp"
#include "planning/planner/plan_assembly.hpp"
#include "planning/planner/storm_traffic.hpp"
#include "planning/planner/witness_selection.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxCandidateCount = 160;
/// Ranks a host that cannot reach a substation behind every host that can.
constexpr double kUnreachableCostMs = 1e6;

/// The factor by which the worst path may grow so that a handover meets the deadline.
constexpr double kMaxDelayConcession = 2;
/// Bounds the number of host pairs whose witnesses are optimized, times the number of the area's zones.
constexpr std::size_t kWitnessSearchBudget = 12000;
constexpr std::size_t kWitnessSearchCandidateCount = 10;
/// An area gets kReducedWitnessCount witnesses if its excess cost is above this value, at which one zone has used half
/// of its margin, and falls by kMinReductionGain.
constexpr double kToleratedExcessCost = 0.25;
constexpr double kMinReductionGain = 2;
/// A larger area has five substations near its masters.
constexpr std::size_t kMaxReducedAreaSize = 30;

struct HostCandidate {
  SubstationIndex substation = 0;
  /// Index into the area's served substations, as for `delays_ms`.
  std::size_t served_index = 0;
  std::vector<double> delays_ms;
  double worst_delay_ms = 0;
  double total_delay_ms = 0;
  /// Computed on first use.
  std::optional<std::vector<DirectedLoad>> loads;
};

/// Compared in order of the members.
struct PairCost {
  double distance_deficit_km = 0;
  double excess_delay_ms = 0;
  /// Whether some cut separates a substation from both hosts.
  bool allows_isolation = false;
  double overload_mbit_s = 0;
  /// HandoverCost::compute_excess_cost(). Infinite beyond kMaxDelayConcession or kWitnessSearchBudget.
  double handover_excess_cost = 0;
  double worst_delay_ms = 0;
  /// Masters that are close in delay have close witnesses, which shortens a handover.
  double tie_break_ms = 0;

  auto operator<=>(const PairCost&) const = default;  // NOLINT(modernize-use-nullptr): false positive on <=>
};

struct CandidatePair {
  std::array<HostCandidate*, 2> hosts{};
  PairCost cost;
  /// The witnesses that `cost` assumes.
  std::vector<NodeId> witnesses;
};

class AreaSiting {
 public:
  /// `loads_mbit_s` has the storm load of all areas, and is kept up to date.
  AreaSiting(Plan& plan, AreaConfig& area, Router& router, std::vector<double>& loads_mbit_s)
      : plan_(plan),
        area_(area),
        router_(router),
        loads_mbit_s_(loads_mbit_s),
        sites_(get_sites(plan, get_served_substations(area))),
        rates_mbit_s_(compute_storm_rates_mbit_s(plan, area)),
        zone_ends_(list_zone_ends(plan, area)) {}

  void select_hosts(const CutAnalysis& cuts, SitingResult& result) {
    for (const NodeId master : area_.masters) {
      HostCandidate current{get_node(plan_, master).substation};
      add_loads(current, -1);
    }
    candidates_ = list_candidates();
    const std::vector<CandidatePair> pairs = list_pairs(candidates_);
    const std::vector<const SplittingCut*> splits = cuts.find_splitting_cuts(sites_);
    CandidatePair best = find_best_pair(pairs, splits, get_witness_count(area_.substations.size()));
    if (area_.substations.size() <= kMaxReducedAreaSize && best.witnesses.size() > kReducedWitnessCount &&
        best.cost.handover_excess_cost > kToleratedExcessCost) {
      CandidatePair reduced = find_best_pair(pairs, splits, kReducedWitnessCount);
      if (kMinReductionGain * reduced.cost.handover_excess_cost < best.cost.handover_excess_cost) {
        best = std::move(reduced);
      }
    }
    area_.witnesses = best.witnesses;
    result.overload_mbit_s += best.cost.overload_mbit_s;
    if (best.cost.worst_delay_ms > result.worst_delay_ms) {
      result.worst_delay_ms = best.cost.worst_delay_ms;
      result.is_limited_by_load = has_overloaded_pair_;
    }
    std::ranges::stable_sort(best.hosts, {}, &HostCandidate::total_delay_ms);
    for (const std::size_t index : {0, 1}) {
      add_loads(*best.hosts[index], 1);
      set_master_host(plan_, area_.masters[index], best.hosts[index]->substation);
    }
  }

 private:
  /// Returns the area's most central substations and the present hosts.
  std::vector<HostCandidate> list_candidates() {
    const std::array present{get_node(plan_, area_.masters[0]).substation,
                             get_node(plan_, area_.masters[1]).substation};
    const std::vector<double> center_delays_ms = router_.compute_delays(present[0], sites_);
    std::vector<std::size_t> indices(area_.substations.size());
    std::iota(indices.begin(), indices.end(), 0);
    std::ranges::stable_sort(
        indices, {}, [&](std::size_t index) { return sites_[index] == present[1] ? 0 : center_delays_ms[index]; });
    indices.resize(std::min(indices.size(), kMaxCandidateCount));
    std::vector<HostCandidate> candidates;
    for (const std::size_t index : indices) {
      HostCandidate candidate{sites_[index], index, router_.compute_delays(sites_[index], sites_)};
      const auto unreachable_count = static_cast<double>(std::ranges::count(candidate.delays_ms, kUnreachableMs));
      std::ranges::replace(candidate.delays_ms, kUnreachableMs, 0);
      candidate.worst_delay_ms = std::ranges::max(candidate.delays_ms) + unreachable_count * kUnreachableCostMs;
      candidate.total_delay_ms = std::reduce(candidate.delays_ms.begin(), candidate.delays_ms.end());
      candidates.push_back(std::move(candidate));
    }
    return candidates;
  }

  /// Returns all pairs in order of cost, which so far excludes isolation, overload and handover.
  std::vector<CandidatePair> list_pairs(std::vector<HostCandidate>& candidates) const {
    const PlanConstraints& limits = plan_.constraints;
    std::vector<CandidatePair> pairs;
    for (auto first = candidates.begin(); first != candidates.end(); ++first) {
      for (auto second = candidates.begin(); second != first; ++second) {
        const double distance_km = compute_distance_km(plan_.grid.substations[first->substation].position,
                                                       plan_.grid.substations[second->substation].position);
        const auto [better_ms, worse_ms] = std::minmax(first->worst_delay_ms, second->worst_delay_ms);
        pairs.push_back({{&*first, &*second},
                         {.distance_deficit_km = std::max(0.0, limits.min_master_distance_km - distance_km),
                          .excess_delay_ms = std::max(0.0, worse_ms + kLanDelaysMs[0] - limits.max_path_delay_ms),
                          .worst_delay_ms = worse_ms,
                          .tie_break_ms = better_ms + first->delays_ms[second->served_index]}});
      }
    }
    std::stable_sort(pairs.begin(), pairs.end(),
                     [](const auto& left, const auto& right) { return left.cost < right.cost; });
    return pairs;
  }

  CandidatePair find_best_pair(const std::vector<CandidatePair>& pairs, const std::vector<const SplittingCut*>& splits,
                               std::size_t witness_count) {
    CandidatePair best{pairs[0].hosts, {.distance_deficit_km = kUnreachableMs}};
    // Both count from the first pair that meets the constraints as well as `best`.
    double max_delay_ms = 0;
    std::size_t search_work = 0;
    for (CandidatePair pair : pairs) {
      if (pair.cost >= best.cost) {
        break;
      }
      if (pair.cost.worst_delay_ms > max_delay_ms || search_work > kWitnessSearchBudget) {
        pair.cost.handover_excess_cost = kUnreachableMs;
      }
      if (pair.cost < best.cost) {
        check_constraints(pair, splits);
      }
      if (pair.cost >= best.cost) {
        continue;
      }
      pair.cost.handover_excess_cost = kUnreachableMs;
      if (pair.cost < best.cost) {
        max_delay_ms = kMaxDelayConcession * pair.cost.worst_delay_ms;
        search_work = 0;
      }
      search_work += zone_ends_.size();
      estimate_handover(pair, witness_count);
      if (pair.cost < best.cost) {
        best = pair;
      }
    }
    return best;
  }

  /// Sets the isolation and the overload of `pair`.
  void check_constraints(CandidatePair& pair, const std::vector<const SplittingCut*>& splits) {
    const std::array hosts{pair.hosts[0]->substation, pair.hosts[1]->substation};
    pair.cost.allows_isolation = std::ranges::any_of(splits, [&](const SplittingCut* split) {
      return split->get_component(hosts[0]) == split->get_component(hosts[1]) ||
             !split->find_isolated_sites(sites_, hosts).empty();
    });
    pair.cost.overload_mbit_s = std::round(1000 * (add_loads(*pair.hosts[0], 1) + add_loads(*pair.hosts[1], 1))) / 1000;
    has_overloaded_pair_ = has_overloaded_pair_ || pair.cost.overload_mbit_s > 0;
    add_loads(*pair.hosts[0], -1);
    add_loads(*pair.hosts[1], -1);
  }

  /// Selects the witnesses of `pair` among the substations nearest to both hosts, and sets its cost.
  void estimate_handover(CandidatePair& pair, std::size_t witness_count) const {
    const auto map_delays = [&](std::vector<double> delays_ms) {
      for (double& delay_ms : delays_ms) {
        delay_ms =
            plan_.delay_range ? map_onto_range(delay_ms, {0, pair.cost.worst_delay_ms}, *plan_.delay_range) : delay_ms;
      }
      return delays_ms;
    };
    std::vector<std::pair<double, const HostCandidate*>> ranked;
    for (const HostCandidate& candidate : candidates_) {
      ranked.emplace_back(
          pair.hosts[0]->delays_ms[candidate.served_index] + pair.hosts[1]->delays_ms[candidate.served_index],
          &candidate);
    }
    std::ranges::sort(ranked);
    std::vector<WitnessDelays> witnesses;
    for (const auto& [total_ms, witness] :
         std::span(ranked).first(std::min(kWitnessSearchCandidateCount, ranked.size()))) {
      witnesses.push_back({witness->served_index, map_delays(witness->delays_ms)});
    }
    const HandoverCost cost(area_, zone_ends_,
                            {map_delays(pair.hosts[0]->delays_ms), map_delays(pair.hosts[1]->delays_ms)});
    pair.cost.handover_excess_cost = minimize_witness_cost(
        witnesses, witness_count, [&](auto selected) { return cost.compute_excess_cost(selected); });
    for (const WitnessDelays& witness : std::span(witnesses).first(witness_count)) {
      pair.witnesses.push_back(area_.substations[witness.index]);
    }
  }

  /// Adds `factor` times the traffic to `host` to the loads. Returns the increase of the load above the links' limits.
  double add_loads(HostCandidate& host, double factor) {
    if (!host.loads) {
      host.loads = route_traffic(plan_.communication, router_, host.substation, sites_, rates_mbit_s_);
    }
    double overload_mbit_s = 0;
    for (const DirectedLoad& load : *host.loads) {
      const double limit_mbit_s = plan_.communication.links[load.direction / 2].bandwidth_mbit_s *
                                  plan_.constraints.max_link_load_percent / 100;
      double& total_mbit_s = loads_mbit_s_[load.direction];
      overload_mbit_s -= std::max(0.0, total_mbit_s - limit_mbit_s);
      total_mbit_s += factor * load.load_mbit_s;
      overload_mbit_s += std::max(0.0, total_mbit_s - limit_mbit_s);
    }
    return overload_mbit_s;
  }

  Plan& plan_;
  AreaConfig& area_;
  Router& router_;
  std::vector<double>& loads_mbit_s_;
  std::vector<SiteIndex> sites_;
  std::vector<double> rates_mbit_s_;
  std::vector<ZoneEnds> zone_ends_;
  std::vector<HostCandidate> candidates_;
  bool has_overloaded_pair_ = false;
};

}  // namespace

SitingResult select_master_hosts(Plan& plan, const CutAnalysis& cuts, std::optional<AreaId> only_area) {
  SitingResult result;
  Router router(plan.communication);
  std::vector<double> loads_mbit_s = compute_storm_loads_mbit_s(plan);
  for (AreaConfig& area : plan.areas) {
    if (only_area.value_or(area.id) == area.id) {
      AreaSiting(plan, area, router, loads_mbit_s).select_hosts(cuts, result);
    }
  }
  return result;
}

}  // namespace wabp

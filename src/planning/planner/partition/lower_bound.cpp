#include "planning/planner/partition/lower_bound.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <map>

#include "planning/planner/partition/pair_selection.hpp"

// A radius is infeasible if the corridors can be weighted so that no pair of hosts covers 1 / area_count of the total
// weight. Such weights are a dual solution of the set cover's linear relaxation. They come from the primal-dual hybrid
// gradient method with column generation, and are checked against all pairs, so the bound holds even if that method
// has not converged.

namespace wabp {
namespace {

constexpr int kRoundCount = 60;
constexpr int kIterationsPerRound = 60;
constexpr std::size_t kColumnsPerRound = 300;
/// An unused column whose dual weight is below this is dropped; 1 is the weight of a column in use.
constexpr double kMinColumnWeight = 0.85;

class CoverRelaxation {
 public:
  CoverRelaxation(const PartitionProblem& problem, DelayUs radius_us)
      : problem_(problem), query_{.radius_us = radius_us, .pair_count = kColumnsPerRound} {
    query_.is_eligible = [&problem, radius_us](const HostPair& hosts) {
      return problem.delays.find_within(hosts, radius_us).size() >= problem.limits.min_area_size;
    };
    for (CorridorIndex corridor = 0; corridor < problem.corridors.size(); ++corridor) {
      query_.corridors.push_back({corridor, 0});
    }
    for (SubstationIndex host = 0; host < problem.positions.size(); ++host) {
      query_.hosts.push_back(host);
      const HostPair hosts{host,
                           find_nearest_partner(problem, host, problem.delays.find_within({&host, 1}, radius_us))};
      if (hosts[0] != hosts[1] && get_distance_deficit_km(problem, hosts) == 0 && query_.is_eligible(hosts)) {
        add_column(hosts);
      }
    }
  }

  bool prove_infeasibility() {
    const auto area_count = static_cast<double>(problem_.limits.area_count);
    for (int round = 0; round < kRoundCount; ++round) {
      run_iterations();
      double total_weight = 0;
      for (const WeightedCorridor& corridor : query_.corridors) {
        total_weight += corridor.weight;
      }
      const std::vector<ScoredPair> pairs = select_host_pairs(problem_, query_);
      if (area_count * (pairs.empty() ? 0 : pairs[0].covered_weight) < total_weight * (1 - 1e-9)) {
        return true;
      }
      std::erase_if(columns_, [&](const auto& entry) {
        return entry.second.value == 0 && get_weight(entry.second) < kMinColumnWeight;
      });
      for (const ScoredPair& pair : pairs) {
        add_column(pair.hosts);
      }
    }
    return false;
  }

 private:
  struct Column {
    std::vector<CorridorIndex> corridors;
    double value = 0;
  };

  void add_column(const HostPair& hosts) {
    columns_.emplace(std::minmax(hosts[0], hosts[1]),
                     Column{find_covered_corridors(problem_, problem_.delays.find_within(hosts, query_.radius_us))});
  }

  [[nodiscard]] double get_weight(const Column& column) const {
    double weight = 0;
    for (const CorridorIndex corridor : column.corridors) {
      weight += query_.corridors[corridor].weight;
    }
    return weight;
  }

  void run_iterations() {
    std::vector<double> column_counts(query_.corridors.size(), 1);
    for (const auto& [hosts, column] : columns_) {
      add_to_corridors(column, 1, column_counts);
    }
    for (int iteration = 0; iteration < kIterationsPerRound; ++iteration) {
      std::vector<double> coverage(query_.corridors.size());
      for (auto& [hosts, column] : columns_) {
        const double old_value = column.value;
        column.value =
            std::max(0.0, old_value + (get_weight(column) - 1) / static_cast<double>(column.corridors.size() + 1));
        add_to_corridors(column, 2 * column.value - old_value, coverage);
      }
      for (auto& [corridor, weight] : query_.corridors) {
        weight = std::max(0.0, weight + (1 - coverage[corridor]) / column_counts[corridor]);
      }
    }
  }

  static void add_to_corridors(const Column& column, double amount, std::vector<double>& totals) {
    if (amount != 0) {
      for (const CorridorIndex corridor : column.corridors) {
        totals[corridor] += amount;
      }
    }
  }

  const PartitionProblem& problem_;
  PairQuery query_;
  std::map<std::pair<SubstationIndex, SubstationIndex>, Column> columns_;
};

}  // namespace

DelayUs compute_delay_lower_bound(const PartitionProblem& problem, DelayUs known_delay_us,
                                  const ProgressCallback& report_progress) {
  int bound_us = 0;
  int unproven_us = known_delay_us;
  while (unproven_us - bound_us > known_delay_us / 250) {
    report_progress(fmt::format("computing the lower bound: between {} and {} us", bound_us, unproven_us));
    const int radius_us = std::max((bound_us + unproven_us) / 2, unproven_us * 9 / 10);
    if (CoverRelaxation(problem, radius_us).prove_infeasibility()) {
      bound_us = radius_us + 1;
    } else {
      unproven_us = radius_us;
    }
  }
  return bound_us;
}

}  // namespace wabp

#include "planning/planner/partition/host_search.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <numeric>
#include <optional>

#include "common/core/random.hpp"
#include "planning/planner/partition/area_assignment.hpp"
#include "planning/planner/partition/pair_selection.hpp"

// For a fixed radius, the problem is a set cover with size limits. Each step draws a violation and makes the best move
// of one area's hosts that addresses it. Violations that persist gain weight, which leads out of local optima. When
// none is left, the radius is reduced.

namespace wabp {
namespace {

constexpr double kRadiusReduction = 0.995;
constexpr std::size_t kNearAreaCount = 2;
constexpr std::size_t kPairsPerArea = 8;

class HostSearch {
 public:
  HostSearch(const PartitionProblem& problem, const std::vector<HostPair>& hosts, std::uint64_t seed)
      : problem_(problem),
        random_(seed),
        hosts_(hosts),
        assignment_(problem.positions.size(), problem.limits),
        covered_corridors_(hosts.size()),
        cover_counts_(problem.corridors.size()),
        weights_(problem.corridors.size(), 1) {
    int infeasible_us = -1;
    for (set_radius(0); !record_if_feasible(); set_radius(std::min<int>(kMaxDelayUs, radius_us_ * 5 / 4 + 100))) {
      infeasible_us = radius_us_;
    }
    while (infeasible_us + 1 < best_.radius_us) {
      set_radius((infeasible_us + best_.radius_us) / 2);
      if (!record_if_feasible()) {
        infeasible_us = radius_us_;
      }
    }
    set_radius(best_.radius_us);
  }

  [[nodiscard]] const HostSearchResult& get_best_result() const { return best_; }

  void run_step() {
    if (record_if_feasible()) {
      set_radius(static_cast<DelayUs>(radius_us_ * kRadiusReduction));
      return;
    }
    const bool addresses_size = uncovered_.empty() || (size_violation_ > 0 && random_.draw_bernoulli(0.5));
    const CorridorIndex focus = addresses_size ? draw_size_focus() : draw_element(uncovered_);
    const std::optional<Move> move = find_best_move(focus);
    if (move && (!addresses_size || move->gain >= 0)) {
      set_hosts(move->area, move->hosts);
    }
    update_violations();
    for (const CorridorIndex corridor : uncovered_) {
      weights_[corridor] += 1;
    }
    size_weight_ = size_violation_ > 0 ? size_weight_ + 0.2 : std::max(0.2, size_weight_ * 0.99);
  }

 private:
  struct Move {
    AreaIndex area;
    HostPair hosts;
    double gain;
  };

  template <class Element>
  Element draw_element(const std::vector<Element>& elements) {
    return elements[random_.draw_index(elements.size())];
  }

  bool record_if_feasible() {
    if (!uncovered_.empty() || size_violation_ > 0) {
      return false;
    }
    best_ = {{assignment_.get_areas(), hosts_}, radius_us_};
    return true;
  }

  void set_radius(DelayUs radius_us) {
    radius_us_ = radius_us;
    for (std::size_t area = 0; area < hosts_.size(); ++area) {
      set_hosts(area, hosts_[area]);
    }
    update_violations();
  }

  void set_hosts(AreaIndex area, HostPair hosts) {
    hosts_[area] = hosts;
    assignment_.set_coverage(area, problem_.delays.find_within(hosts, radius_us_));
    for (const CorridorIndex corridor : covered_corridors_[area]) {
      --cover_counts_[corridor];
    }
    covered_corridors_[area] = find_covered_corridors(problem_, assignment_.get_coverage(area));
    for (const CorridorIndex corridor : covered_corridors_[area]) {
      ++cover_counts_[corridor];
    }
  }

  void update_violations() {
    size_violation_ = assignment_.rebalance_sizes();
    uncovered_.clear();
    for (std::size_t corridor = 0; corridor < cover_counts_.size(); ++corridor) {
      if (cover_counts_[corridor] == 0) {
        uncovered_.push_back(corridor);
      }
    }
  }

  /// Draws a corridor in or near an area that violates a size limit.
  CorridorIndex draw_size_focus() {
    std::vector<AreaIndex> areas;
    for (std::size_t area = 0; area < hosts_.size(); ++area) {
      if (assignment_.get_size_violation(assignment_.get_size(area)) > 0) {
        areas.push_back(area);
      }
    }
    const auto range_us = static_cast<DelayUs>(std::min<double>(kMaxDelayUs, radius_us_ * random_.draw_uniform(1, 2)));
    const SubstationIndex center = hosts_[draw_element(areas)][0];
    return draw_element(
        problem_.substation_corridors[draw_element(problem_.delays.find_within({&center, 1}, range_us))]);
  }

  /// Returns the nearest areas that do not cover `focus`, and a random one, which may be redundant where it is.
  std::vector<AreaIndex> select_areas(const Corridor& focus) {
    std::vector<std::pair<DelayUs, AreaIndex>> ranked;
    for (std::size_t area = 0; area < hosts_.size(); ++area) {
      const DelayUs delay_us = problem_.delays.get_max_delay(focus.substations, hosts_[area]);
      if (delay_us > radius_us_) {
        ranked.emplace_back(delay_us, area);
      }
    }
    std::ranges::sort(ranked);
    std::vector<AreaIndex> areas;
    for (std::size_t rank = 0; rank < std::min(kNearAreaCount, ranked.size()); ++rank) {
      areas.push_back(ranked[rank].second);
    }
    if (ranked.size() > kNearAreaCount) {
      areas.push_back(ranked[kNearAreaCount + random_.draw_index(ranked.size() - kNearAreaCount)].second);
    }
    return areas;
  }

  /// Appends the best moves of `area` to two of `candidates`. Their gains exclude the change in size violation.
  void add_moves(AreaIndex area, const std::vector<SubstationIndex>& candidates, const Corridor& focus,
                 std::vector<Move>& moves) {
    PairQuery query{.radius_us = radius_us_, .hosts = candidates, .pair_count = kPairsPerArea, .min_weight = -1};
    for (const SubstationIndex host : hosts_[area]) {
      if (problem_.delays.get_max_delay(focus.substations, {&host, 1}) <= radius_us_) {
        query.hosts.push_back(host);
      }
    }
    std::shuffle(query.hosts.begin(), query.hosts.end(), random_.get_engine());
    const auto add_corridor = [&](CorridorIndex corridor) {
      if (problem_.delays.get_max_delay(focus.substations, problem_.corridors[corridor].substations) <=
          2 * radius_us_) {
        query.corridors.push_back({corridor, weights_[corridor]});
      }
    };
    std::ranges::for_each(uncovered_, add_corridor);
    double exclusive_weight = 0;
    for (const CorridorIndex corridor : covered_corridors_[area]) {
      if (cover_counts_[corridor] == 1) {
        add_corridor(corridor);
        exclusive_weight += weights_[corridor];
      }
    }
    for (const ScoredPair& pair : select_host_pairs(problem_, query)) {
      moves.push_back({area, pair.hosts, pair.covered_weight - exclusive_weight});
    }
  }

  std::size_t compute_size_violation(const Move& move) {
    std::vector<SubstationIndex> coverage = assignment_.get_coverage(move.area);
    assignment_.set_coverage(move.area, problem_.delays.find_within(move.hosts, radius_us_));
    const std::size_t violation = assignment_.rebalance_sizes();
    assignment_.set_coverage(move.area, std::move(coverage));
    return violation;
  }

  std::optional<Move> find_best_move(CorridorIndex focus_index) {
    const Corridor& focus = problem_.corridors[focus_index];
    std::vector<SubstationIndex> candidates = problem_.delays.find_within(focus.substations, radius_us_);
    for (const HostPair& hosts : hosts_) {
      for (const SubstationIndex host : hosts) {
        if (std::ranges::binary_search(candidates, host)) {
          std::erase(candidates, host);
        }
      }
    }
    std::vector<Move> moves;
    for (const AreaIndex area : select_areas(focus)) {
      add_moves(area, candidates, focus, moves);
    }
    std::ranges::stable_sort(moves, std::greater(), &Move::gain);
    std::optional<Move> best;
    for (Move move : moves) {
      move.gain += size_weight_ * static_cast<double>(size_violation_);
      if (best && move.gain <= best->gain) {
        break;
      }
      move.gain -= size_weight_ * static_cast<double>(compute_size_violation(move));
      if (!best || move.gain > best->gain) {
        best = move;
      }
    }
    return best;
  }

  const PartitionProblem& problem_;
  Random random_;
  DelayUs radius_us_ = 0;
  std::vector<HostPair> hosts_;
  AreaAssignment assignment_;
  std::vector<std::vector<CorridorIndex>> covered_corridors_;
  std::vector<AreaIndex> cover_counts_;
  std::vector<CorridorIndex> uncovered_;
  std::size_t size_violation_ = 0;
  std::vector<double> weights_;
  double size_weight_ = 1;
  HostSearchResult best_;
};

}  // namespace

HostSearchResult search_hosts(const PartitionProblem& problem, const std::vector<HostPair>& initial_hosts,
                              std::size_t step_count, std::uint64_t seed, const ProgressCallback& report_progress) {
  constexpr std::size_t kStepsPerReport = 1500;
  HostSearch search(problem, initial_hosts, seed);
  for (std::size_t step = 0; step < step_count; ++step) {
    if (step % kStepsPerReport == 0) {
      report_progress(fmt::format("searching master sites: {}%, worst path {:.2f} ms", 100 * step / step_count,
                                  search.get_best_result().radius_us / 1000.0));
    }
    search.run_step();
  }
  return search.get_best_result();
}

}  // namespace wabp

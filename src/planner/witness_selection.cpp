#include "planner/witness_selection.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "planner/handover_timing.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxCandidateCount = 20;

struct WitnessCandidate {
  /// Index into the area's served substations, as for `delays_ms`.
  std::size_t served_index = 0;
  std::vector<double> delays_ms;
  WitnessCuts cuts;
};

class WitnessSelector {
 public:
  WitnessSelector(AreaConfig& area, PathModel& paths, const CutAnalysis& cuts)
      : area_(area),
        served_(get_served_substations(area)),
        master_delays_ms_{paths.compute_delays_ms(area.masters[0], served_),
                          paths.compute_delays_ms(area.masters[1], served_)},
        witness_count_(get_witness_count(area.substations.size())),
        ranking_(area.substations.size()) {
    std::iota(ranking_.begin(), ranking_.end(), 0);
    std::ranges::stable_sort(ranking_, {},
                             [&](std::size_t index) { return master_delays_ms_[0][index] + master_delays_ms_[1][index]; });
    for (const std::size_t index : std::span(ranking_).first(std::min(kMaxCandidateCount, ranking_.size()))) {
      if (candidates_.size() >= witness_count_ && master_delays_ms_[0][index] == kUnreachableMs) {
        break;
      }
      candidates_.push_back(
          {index, paths.compute_delays_ms(served_[index], served_), cuts.find_witness_cuts(paths, area, served_[index])});
    }
  }

  /// Swaps witnesses with other candidates while that lowers the cost.
  void improve_selection() {
    std::pair best_cost(count_majority_cuts(), compute_handover_cost());
    for (bool is_improved = true; std::exchange(is_improved, false);) {
      for (std::size_t selected = 0; selected < witness_count_; ++selected) {
        for (std::size_t other = witness_count_; other < candidates_.size(); ++other) {
          is_improved = try_swap(selected, other, best_cost) || is_improved;
        }
      }
    }
  }

  void update_area() {
    std::ranges::transform(candidates_, ranking_.begin(), &WitnessCandidate::served_index);
    std::ranges::transform(ranking_, area_.substations.begin(), [&](std::size_t index) { return served_[index]; });
    area_.witnesses = area_.substations;
    area_.witnesses.resize(witness_count_);
  }

 private:
  bool try_swap(std::size_t selected, std::size_t other, std::pair<std::size_t, double>& best_cost) {
    std::swap(candidates_[selected], candidates_[other]);
    std::pair<std::size_t, double> cost(0, compute_handover_cost());
    if (cost < best_cost) {
      cost.first = count_majority_cuts();
    }
    if (cost < best_cost) {
      best_cost = cost;
      return true;
    }
    std::swap(candidates_[selected], candidates_[other]);
    return false;
  }

  [[nodiscard]] std::size_t count_majority_cuts() const {
    std::vector<WitnessCuts> cuts;
    for (std::size_t index = 0; index < witness_count_; ++index) {
      cuts.push_back(candidates_[index].cuts);
    }
    return find_majority_cuts(cuts).size();
  }

  /// Returns a smooth maximum of the latency after a crash of either master, over the substations.
  [[nodiscard]] double compute_handover_cost() const {
    constexpr int kNormOrder = 16;
    double cost = 0;
    std::vector<double> times_ms(witness_count_);
    for (const std::size_t holder : {0, 1}) {
      const std::vector<double>& holder_ms = master_delays_ms_[holder];
      for (std::size_t target = 0; target < served_.size(); ++target) {
        for (std::size_t index = 0; index < witness_count_; ++index) {
          const WitnessCandidate& witness = candidates_[index];
          times_ms[index] =
              compute_grant_time_ms(holder_ms[witness.served_index], witness.delays_ms[target], area_.authority);
        }
        const double latency_ms = holder_ms[target] - master_delays_ms_[1 - holder][target] + get_majority_time_ms(times_ms);
        cost += std::isfinite(latency_ms) ? std::pow(std::max(0.0, latency_ms), kNormOrder) : 0;
      }
    }
    return cost;
  }

  AreaConfig& area_;
  std::vector<NodeId> served_;
  std::array<std::vector<double>, 2> master_delays_ms_;
  std::size_t witness_count_;
  /// Indices of the area's own substations, by the sum of their delays to the masters.
  std::vector<std::size_t> ranking_;
  /// The first witness_count_ are selected.
  std::vector<WitnessCandidate> candidates_;
};

}  // namespace

void select_witnesses(Plan& plan, const CutAnalysis& cuts) {
  PathModel paths(plan);
  for (AreaConfig& area : plan.areas) {
    WitnessSelector selector(area, paths, cuts);
    selector.improve_selection();
    selector.update_area();
  }
}

}  // namespace wabp

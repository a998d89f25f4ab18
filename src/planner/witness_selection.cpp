#include "planner/witness_selection.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "planner/handover_timing.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxWitnessCandidateCount = 20;

class WitnessSelector {
 public:
  WitnessSelector(AreaConfig& area, PathModel& paths, const CutAnalysis& cuts)
      : area_(area),
        served_(get_served_substations(area)),
        master_delays_ms_{paths.compute_delays_ms(area.masters[0], served_),
                          paths.compute_delays_ms(area.masters[1], served_)},
        timings_{
            {{area, master_delays_ms_[0], master_delays_ms_[1]}, {area, master_delays_ms_[1], master_delays_ms_[0]}}},
        witness_count_(get_witness_count(area.substations.size())),
        ranking_(area.substations.size()) {
    std::iota(ranking_.begin(), ranking_.end(), 0);
    std::ranges::stable_sort(
        ranking_, {}, [&](std::size_t index) { return master_delays_ms_[0][index] + master_delays_ms_[1][index]; });
    for (const std::size_t index : std::span(ranking_).first(std::min(kMaxWitnessCandidateCount, ranking_.size()))) {
      if (candidates_.size() >= witness_count_ && master_delays_ms_[0][index] == kUnreachableMs) {
        break;
      }
      candidates_.push_back({index, paths.compute_delays_ms(served_[index], served_)});
      candidate_cuts_.push_back(cuts.find_witness_cuts(paths, area, served_[index]));
    }
  }

  /// Swaps witnesses with other candidates while that lowers the cost.
  void improve_selection() {
    Cost best_cost = compute_cost();
    for (bool is_improved = true; std::exchange(is_improved, false);) {
      for (std::size_t selected = 0; selected < witness_count_; ++selected) {
        for (std::size_t other = witness_count_; other < candidates_.size(); ++other) {
          is_improved = try_swap(selected, other, best_cost) || is_improved;
        }
      }
    }
  }

  void update_area() {
    std::ranges::transform(candidates_, ranking_.begin(), &WitnessDelays::index);
    std::ranges::transform(ranking_, area_.substations.begin(), [&](std::size_t index) { return served_[index]; });
    area_.witnesses = area_.substations;
    area_.witnesses.resize(witness_count_);
  }

 private:
  using Cost = std::tuple<double, std::size_t, double>;

  void swap_candidates(std::size_t first, std::size_t second) {
    std::swap(candidates_[first], candidates_[second]);
    std::swap(candidate_cuts_[first], candidate_cuts_[second]);
  }

  bool try_swap(std::size_t selected, std::size_t other, Cost& best_cost) {
    swap_candidates(selected, other);
    if (const Cost cost = compute_cost(); cost < best_cost) {
      best_cost = cost;
      return true;
    }
    swap_candidates(selected, other);
    return false;
  }

  [[nodiscard]] Cost compute_cost() const {
    const auto witnesses = std::span(candidates_).first(witness_count_);
    return {timings_[0].compute_total_excess_ms(witnesses) + timings_[1].compute_total_excess_ms(witnesses),
            find_majority_cuts(std::span(candidate_cuts_).first(witness_count_)).size(), compute_handover_cost()};
  }

  /// Returns a smooth maximum of the latency after a crash of either master, over the substations.
  [[nodiscard]] double compute_handover_cost() const {
    constexpr int kNormOrder = 16;
    double cost = 0;
    for (const HandoverTiming& timing : timings_) {
      for (std::size_t target = 0; target < served_.size(); ++target) {
        const double latency_ms = timing.predict_latency_ms({&target, 1}, std::span(candidates_).first(witness_count_));
        cost += std::isfinite(latency_ms) ? std::pow(latency_ms, kNormOrder) : 0;
      }
    }
    return cost;
  }

  AreaConfig& area_;
  std::vector<NodeId> served_;
  std::array<std::vector<double>, 2> master_delays_ms_;
  /// With either master as the holder.
  std::array<HandoverTiming, 2> timings_;
  std::size_t witness_count_;
  /// Indices of the area's own substations, by the sum of their delays to the masters.
  std::vector<std::size_t> ranking_;
  /// The first witness_count_ are selected.
  std::vector<WitnessDelays> candidates_;
  std::vector<WitnessCuts> candidate_cuts_;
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

#include "planning/planner/witness_selection.hpp"

#include <algorithm>
#include <numeric>

#include "planning/planner/handover_cost.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxWitnessCandidateCount = 20;
// journal/handover-limit.md explains these values.
constexpr Duration kShortBidInterval = 250us;
constexpr Duration kShortFailureTimeout = 650us;
/// The short timers decide whether a trip is on time only if its predicted latency is this close to the deadline.
constexpr double kShortTimerRangeMs = 0.65;

class WitnessSelector {
 public:
  WitnessSelector(const Plan& plan, AreaConfig& area, PathModel& paths, const CutAnalysis& cuts)
      : area_(area),
        served_(get_served_substations(area)),
        master_delays_ms_{paths.compute_delays_ms(area.masters[0], served_),
                          paths.compute_delays_ms(area.masters[1], served_)},
        zone_ends_(list_zone_ends(plan, area)),
        handover_cost_(area, zone_ends_, master_delays_ms_),
        witness_count_(area.witnesses.empty() ? get_witness_count(area.substations.size()) : area.witnesses.size()),
        ranking_(area.substations.size()),
        candidate_cuts_(area.substations.size()) {
    std::iota(ranking_.begin(), ranking_.end(), 0);
    std::ranges::stable_sort(
        ranking_, {}, [&](std::size_t index) { return master_delays_ms_[0][index] + master_delays_ms_[1][index]; });
    for (const std::size_t index : std::span(ranking_).first(std::min(kMaxWitnessCandidateCount, ranking_.size()))) {
      if (candidates_.size() >= witness_count_ && master_delays_ms_[0][index] == kUnreachableMs) {
        break;
      }
      candidates_.push_back({index, paths.compute_delays_ms(served_[index], served_)});
      candidate_cuts_[index] = cuts.find_witness_cuts(paths, area, served_[index]);
    }
  }

  void update_area() {
    minimize_witness_cost(candidates_, witness_count_, [&](auto witnesses) { return compute_cost(witnesses); });
    std::ranges::transform(candidates_, ranking_.begin(), &WitnessDelays::index);
    std::ranges::transform(ranking_, area_.substations.begin(), [&](std::size_t index) { return served_[index]; });
    area_.witnesses = area_.substations;
    area_.witnesses.resize(witness_count_);
    const double deadline_ms = to_milliseconds(area_.timing.command_deadline);
    if (handover_cost_.has_latency_between(std::span(candidates_).first(witness_count_),
                                           deadline_ms - kShortTimerRangeMs, deadline_ms + kShortTimerRangeMs)) {
      area_.authority.bid_interval = kShortBidInterval;
      area_.authority.failure_timeout = kShortFailureTimeout;
    }
  }

 private:
  using Cost = std::tuple<double, std::size_t, double>;

  [[nodiscard]] Cost compute_cost(std::span<const WitnessDelays> witnesses) const {
    std::vector<WitnessCuts> cuts;
    for (const WitnessDelays& witness : witnesses) {
      cuts.push_back(candidate_cuts_[witness.index]);
    }
    return {handover_cost_.compute_excess_cost(witnesses), find_majority_cuts(cuts).size(),
            handover_cost_.compute_latency_norm(witnesses)};
  }

  AreaConfig& area_;
  std::vector<NodeId> served_;
  std::array<std::vector<double>, 2> master_delays_ms_;
  std::vector<ZoneEnds> zone_ends_;
  HandoverCost handover_cost_;
  std::size_t witness_count_;
  /// Indices of the area's own substations, by the sum of their delays to the masters.
  std::vector<std::size_t> ranking_;
  /// The first witness_count_ are selected.
  std::vector<WitnessDelays> candidates_;
  /// Indexed like `served_`.
  std::vector<WitnessCuts> candidate_cuts_;
};

}  // namespace

void select_witnesses(Plan& plan, const CutAnalysis& cuts, std::optional<AreaId> only_area) {
  PathModel paths(plan);
  for (AreaConfig& area : plan.areas) {
    if (only_area.value_or(area.id) == area.id) {
      WitnessSelector(plan, area, paths, cuts).update_area();
    }
  }
}

}  // namespace wabp

#include "planner/assessment/latency_prediction.hpp"

#include <algorithm>
#include <map>

#include "planner/handover_timing.hpp"

namespace wabp {
namespace {

constexpr double kPickupMs = 3;

/// Delays are indexed like `served_`, and a zone's ends are such indices.
class AreaPredictor {
 public:
  AreaPredictor(const AreaConfig& area, PathModel& paths, const CutAnalysis& cuts)
      : area_(area),
        paths_(paths),
        cuts_(cuts),
        served_(get_served_substations(area)),
        primary_ms_(paths.compute_delays_ms(area.masters[0], served_)),
        standby_ms_(paths.compute_delays_ms(area.masters[1], served_)) {
    for (const NodeId witness : area.witnesses) {
      witness_delays_ms_[find_index(witness)] = paths.compute_delays_ms(witness, served_);
    }
    for (const NodeId substation : served_) {
      primary_path_cuts_.push_back(cuts.find_path_cuts(paths, area.masters[0], substation));
    }
  }

  ZonePrediction predict_zone(const ZoneConfig& zone) {
    Ends ends;
    for (const NodeId substation : get_substations(zone.terminals)) {
      ends.push_back(find_index(substation));
    }
    ZonePrediction prediction{zone.name,
                              zone.kind,
                              to_underlying(zone.area),
                              get_max_delay_ms(primary_ms_, ends),
                              predict_crash_ms(ends, 0),
                              predict_crash_ms(ends, kSlowStandbyExtraMs)};
    prediction.worst_cut_ms = prediction.normal_ms;
    for (const std::size_t end : ends) {
      for (const CutIndex cut : primary_path_cuts_[end]) {
        if (const double latency_ms = predict_cut_ms(ends, cut); latency_ms > prediction.worst_cut_ms) {
          prediction.worst_cut_ms = latency_ms;
          prediction.worst_cut = cuts_.get_cut(cut).name;
        }
      }
    }
    prediction.fault_to_trip_ms = kPickupMs + to_milliseconds(zone.settings.trip_delay) + 2 * prediction.normal_ms;
    return prediction;
  }

 private:
  using Ends = std::vector<std::size_t>;

  [[nodiscard]] std::size_t find_index(NodeId substation) const {
    return std::ranges::find(served_, substation) - served_.begin();
  }

  static double get_max_delay_ms(const std::vector<double>& delays_ms, const Ends& ends) {
    return delays_ms[std::ranges::max(ends, {}, [&](std::size_t end) { return delays_ms[end]; })];
  }

  /// Returns the time after the crash at which a majority's grants are in effect at one receiver.
  template <class GetDelay>
  [[nodiscard]] double compute_majority_ms(GetDelay get_witness_to_receiver_ms) const {
    std::vector<double> times_ms;
    for (const auto& [witness, delays_ms] : witness_delays_ms_) {
      times_ms.push_back(
          compute_grant_time_ms(primary_ms_[witness], get_witness_to_receiver_ms(witness), area_.authority));
    }
    return get_majority_time_ms(times_ms);
  }

  /// Times are relative to the standby's last required frame.
  [[nodiscard]] double predict_crash_ms(const Ends& ends, double extra_ms) const {
    const double crash_ms = get_max_delay_ms(primary_ms_, ends) - get_max_delay_ms(standby_ms_, ends) - extra_ms;
    if (!std::isfinite(crash_ms)) {
      return kUnreachableMs;
    }
    const double authority_ms =
        crash_ms + compute_majority_ms([&](std::size_t witness) { return standby_ms_[witness] + extra_ms; });
    double latency_ms = 0;
    for (const std::size_t end : ends) {
      const double path_ms = standby_ms_[end] + extra_ms;
      const double release_ms =
          crash_ms + compute_majority_ms([&](std::size_t witness) { return witness_delays_ms_.at(witness)[end]; });
      // The breaker trips on the release of the staged decision or on the new holder's command, whichever is first.
      latency_ms = std::max({latency_ms, path_ms, std::min(release_ms, authority_ms + path_ms)});
    }
    return latency_ms;
  }

  double predict_cut_ms(const Ends& ends, CutIndex cut) {
    for (const NodeId master : area_.masters) {
      const auto [entry, is_new] = cut_delays_ms_.try_emplace({cut, master});
      if (is_new) {
        entry->second = paths_.compute_delays_ms(master, served_, cuts_.get_cut(cut).links);
      }
      if (const double latency_ms = get_max_delay_ms(entry->second, ends); latency_ms != kUnreachableMs) {
        return latency_ms;
      }
    }
    return kUnreachableMs;
  }

  const AreaConfig& area_;
  PathModel& paths_;
  const CutAnalysis& cuts_;
  std::vector<NodeId> served_;
  std::vector<double> primary_ms_;
  std::vector<double> standby_ms_;
  std::map<std::size_t, std::vector<double>> witness_delays_ms_;
  std::vector<std::vector<CutIndex>> primary_path_cuts_;
  std::map<std::pair<CutIndex, NodeId>, std::vector<double>> cut_delays_ms_;
};

}  // namespace

std::vector<ZonePrediction> predict_latencies(const Plan& plan, const CutAnalysis& cuts) {
  std::vector<ZonePrediction> predictions(plan.grid.branches.size() + plan.grid.buses.size());
  PathModel paths(plan);
  for (const AreaConfig& area : plan.areas) {
    AreaPredictor predictor(area, paths, cuts);
    for (std::size_t zone = 0; zone < predictions.size(); ++zone) {
      if (plan.zones[zone].area == area.id) {
        predictions[zone] = predictor.predict_zone(plan.zones[zone]);
      }
    }
  }
  return predictions;
}

}  // namespace wabp

#include "planner/assessment/latency_prediction.hpp"

#include <algorithm>
#include <map>

#include "planner/handover_cost.hpp"

namespace wabp {
namespace {

constexpr double kPickupMs = 3;

std::vector<double> add_extra_delay(std::vector<double> delays_ms) {
  for (double& delay_ms : delays_ms) {
    delay_ms += kSlowStandbyExtraMs;
  }
  return delays_ms;
}

/// Delays are indexed like `served_`, and a zone's ends are such indices.
class AreaPredictor {
 public:
  AreaPredictor(const AreaConfig& area, PathModel& paths, const CutAnalysis& cuts)
      : area_(area),
        paths_(paths),
        cuts_(cuts),
        served_(get_served_substations(area)),
        primary_ms_(paths.compute_delays_ms(area.masters[0], served_)),
        standby_ms_(paths.compute_delays_ms(area.masters[1], served_)),
        crash_timing_(area, primary_ms_, standby_ms_),
        slow_standby_timing_(area, primary_ms_, add_extra_delay(standby_ms_)) {
    for (const NodeId witness : area.witnesses) {
      witnesses_.push_back({find_index(witness), paths.compute_delays_ms(witness, served_)});
    }
    for (const NodeId substation : served_) {
      primary_path_cuts_.push_back(cuts.find_path_cuts(paths, area.masters[0], substation));
    }
  }

  ZonePrediction predict_zone(const ZoneConfig& zone) {
    const ZoneEnds ends = find_zone_ends(zone, served_);
    ZonePrediction prediction{zone.name,
                              zone.kind,
                              to_underlying(zone.area),
                              get_max_delay_ms(primary_ms_, ends),
                              crash_timing_.predict_latency_ms(ends, witnesses_),
                              slow_standby_timing_.predict_latency_ms(ends, witnesses_)};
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
  [[nodiscard]] std::size_t find_index(NodeId substation) const {
    return std::ranges::find(served_, substation) - served_.begin();
  }

  double predict_cut_ms(const ZoneEnds& ends, CutIndex cut) {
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
  HandoverTiming crash_timing_;
  HandoverTiming slow_standby_timing_;
  std::vector<WitnessDelays> witnesses_;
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
      if (plan.zones[zone].area == area.id && can_trip(plan.zones[zone])) {
        predictions[zone] = predictor.predict_zone(plan.zones[zone]);
      }
    }
  }
  // A node of a switch that lies inside another zone has an empty zone.
  std::vector<ZonePrediction> zone_predictions;
  for (std::size_t zone = 0; zone < predictions.size(); ++zone) {
    if (can_trip(plan.zones[zone])) {
      zone_predictions.push_back(std::move(predictions[zone]));
    }
  }
  return zone_predictions;
}

}  // namespace wabp

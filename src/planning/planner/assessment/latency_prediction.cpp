#include "planning/planner/assessment/latency_prediction.hpp"

#include <algorithm>
#include <map>

#include "planning/planner/handover_cost.hpp"

namespace wabp {
namespace {

constexpr double kPickupMs = 3;
/// To the first record that shows a persistent differential: from the inception, and from the earliest evidence.
constexpr double kPersistenceMs = 8.5;
constexpr double kEvidenceToPersistenceMs = 6;

std::vector<double> add_extra_delay(std::vector<double> delays_ms) {
  for (double& delay_ms : delays_ms) {
    delay_ms += kSlowStandbyExtraMs;
  }
  return delays_ms;
}

std::optional<std::vector<std::string>> list_breakers(const Plan& plan, const ZoneConfig& zone) {
  if (!zone.terminal_names && !zone.ends) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  std::ranges::transform(zone.breakers, std::back_inserter(names),
                         [&](const ZoneTerminal& breaker) { return get_terminal(plan, breaker.terminal).config.name; });
  return names;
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
    const double path_ms = prediction.normal_ms;
    const double delay_ms = to_milliseconds(zone.settings.trip_delay);
    const double direct_far_end_ms = find_far_end_delay_ms(ends);
    // The master's repeated command replaces a slower path between the ends.
    const auto get_far_end_ms = [&](double master_ms) { return std::min(direct_far_end_ms, 2 * master_ms); };
    const auto add_interlock_wait = [&](double& latency_ms, double master_ms) {
      if (delay_ms < kEvidenceToPersistenceMs && master_ms != kUnreachableMs) {
        latency_ms = std::max(latency_ms, kEvidenceToPersistenceMs - delay_ms + get_far_end_ms(master_ms) - master_ms);
      }
    };
    add_interlock_wait(prediction.normal_ms, path_ms);
    add_interlock_wait(prediction.holder_crash_ms, get_max_delay_ms(standby_ms_, ends));
    prediction.worst_cut_ms = prediction.normal_ms;
    for (const std::size_t end : ends) {
      for (const CutIndex cut : primary_path_cuts_[end]) {
        if (const double latency_ms = predict_cut_ms(ends, cut); latency_ms > prediction.worst_cut_ms) {
          prediction.worst_cut_ms = latency_ms;
          prediction.worst_cut = cuts_.get_cut(cut).name;
        }
      }
    }
    prediction.fault_to_trip_ms =
        std::max(kPickupMs + delay_ms + 2 * path_ms, kPersistenceMs + get_far_end_ms(path_ms));
    return prediction;
  }

 private:
  [[nodiscard]] std::size_t find_index(NodeId substation) const {
    return std::ranges::find(served_, substation) - served_.begin();
  }

  /// Returns the longest delay between two of `ends`, whose records the persistence interlock waits for.
  double find_far_end_delay_ms(const ZoneEnds& ends) {
    double longest_ms = 0;
    for (std::size_t first = 0; first < ends.size(); ++first) {
      for (std::size_t second = 0; second < first; ++second) {
        const std::optional<NodePath> path = paths_.find_path(served_[ends[first]], served_[ends[second]]);
        if (!path) {
          return kUnreachableMs;
        }
        longest_ms = std::max(longest_ms, to_milliseconds(path->delay));
      }
    }
    return longest_ms;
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
  std::vector<std::optional<ZonePrediction>> predictions(plan.grid.branches.size() + plan.grid.buses.size());
  PathModel paths(plan);
  for (const AreaConfig& area : plan.areas) {
    AreaPredictor predictor(area, paths, cuts);
    for (const ZoneConfig& zone : std::span(plan.zones).first(predictions.size())) {
      if (zone.area == area.id && can_trip(zone)) {
        predictions[to_underlying(zone.id)].emplace(predictor.predict_zone(zone)).breakers = list_breakers(plan, zone);
      }
    }
  }
  std::vector<ZonePrediction> zone_predictions;
  for (std::optional<ZonePrediction>& prediction : predictions) {
    if (prediction) {
      zone_predictions.push_back(std::move(*prediction));
    }
  }
  return zone_predictions;
}

}  // namespace wabp

#include "testbed/checker/refusal_index.hpp"

#include <algorithm>

#include "common/core/equipment_ports.hpp"
#include "testbed/checker/coverage_index.hpp"
#include "testbed/checker/feasibility.hpp"

namespace wabp {
namespace {

/// Returns whether both masters and each substation of the zone failed before they had to report `demand`.
bool have_all_reporters_failed(const RunAnalysis& analysis, const Demand& demand) {
  const AreaConfig& area = analysis.get_area(demand.zone);
  const Timestamp due_at = demand.span.from + kMaxRefusalDelay;
  const auto has_failed_since = [&](NodeId node, Timestamp from) {
    const NodeTimeline& timeline = analysis.get_timeline(node);
    return timeline.is_down({from, due_at}) || timeline.is_disrupted({due_at, due_at}) ||
           timeline.is_disk_impaired({due_at, due_at}) ||
           timeline.get_clock_error(demand.span) > area.timing.window_length;
  };
  const auto has_failed = [&](NodeId node) { return has_failed_since(node, demand.span.from - kRecoveryTime); };
  // A master that receives no frame of a fault knows as little as one that is down.
  const auto has_master_failed = [&](NodeId master) {
    return has_failed(master) || are_all_observers(analysis, demand, [&](NodeId substation) {
             return analysis.is_cut_throughout(substation, master, demand.span);
           });
  };
  // A substation that runs from the inception on owes its own refusal when a master is merely cut off.
  const Timestamp from =
      demand.span.from - (std::ranges::all_of(area.masters, has_failed) ? kRecoveryTime : Duration{});
  const auto has_substation_failed = [&](const ZoneTerminal& member) {
    return has_failed_since(member.substation, from);
  };
  // A terminal behind an open breaker measures no fault current.
  const auto cannot_report = [&](const ZoneTerminal& member) {
    return has_substation_failed(member) || is_open_throughout(analysis.record.grid, member.terminal, demand.span);
  };
  const auto& terminals = analysis.get_zone(demand.zone).terminals;
  return std::ranges::all_of(area.masters, has_master_failed) &&
         std::ranges::any_of(terminals, has_substation_failed) && std::ranges::all_of(terminals, cannot_report);
}

/// Returns whether the reporter may have dated `entry` in true time: a substation removes a large step of its clock.
bool may_be_corrected(const RunAnalysis& analysis, const RefusalEntry& entry) {
  const Duration offset = analysis.get_timeline(entry.reporter).get_clock_offset(entry.refusal.window.start);
  return !analysis.is_any_master(entry.reporter) && std::chrono::abs(offset) >= kMaxTickRegression;
}

bool is_omitted(const RefusalEntry& entry, const CoverageIndex& coverage,
                const std::function<bool(const RefusalEntry&)>& is_selected) {
  return coverage.is_superseded(entry) || (is_selected && !is_selected(entry));
}

}  // namespace

bool is_unreportable(const RunAnalysis& analysis, const Demand& demand) {
  return have_all_reporters_failed(analysis, demand) || is_unmeasured(analysis, demand);
}

RefusalIndex::RefusalIndex(const RunAnalysis& analysis, const std::function<bool(const RefusalEntry&)>& is_selected)
    : analysis_(analysis) {
  for (const Demand& demand : analysis.demands) {
    std::vector<const Demand*>& demands = zone_demands_[demand.zone];
    const auto get_beginning = [](const Demand* other) { return other->span.from; };
    demands.insert(std::ranges::upper_bound(demands, demand.span.from, {}, get_beginning), &demand);
  }
  const CoverageIndex coverage(analysis, collect_final_master_logs(analysis));
  std::vector<std::pair<const RefusalEntry*, std::vector<Timestamp>>> ambiguous_refusals;
  for (const auto& [window, history] : analysis.windows) {
    const SubstationSet zone_substations = get_substations(analysis.get_zone(window.zone).terminals);
    for (const RefusalEntry& refusal : history.refusals) {
      if (is_omitted(refusal, coverage, is_selected)) {
        continue;
      }
      // The window's start is a reading of the clock of one of the zone's substations.
      std::vector<Timestamp> starts;
      for (const NodeId substation : zone_substations) {
        starts.push_back(analysis.get_timeline(substation).to_true_time(window.start));
        starts.push_back(analysis.get_timeline(substation).to_latest_true_time(window.start));
      }
      if (may_be_corrected(analysis, refusal)) {
        starts.push_back(window.start);
      }
      starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
      if (is_ambiguous(window.zone, starts)) {
        ambiguous_refusals.emplace_back(&refusal, std::move(starts));
      } else {
        add_refusal(refusal, starts);
      }
    }
  }
  // Such a refusal reports one of its faults: the first that has no other report.
  for (const auto& [refusal, starts] : ambiguous_refusals) {
    const ZoneId zone = refusal->refusal.window.zone;
    const Timestamp start = std::ranges::max(starts, {}, [&](Timestamp candidate) {
      const Demand* demand = find_demand(zone, candidate);
      const bool is_undecided = demand != nullptr && demand->windows.empty();
      return std::pair(is_undecided, is_undecided && demand->is_detectable && find_refusal(*demand, {}) == nullptr);
    });
    add_refusal(*refusal, {start});
  }
}

const Demand* RefusalIndex::find_demand(ZoneId zone, Timestamp start) const {
  const auto demands = zone_demands_.find(zone);
  if (demands == zone_demands_.end()) {
    return nullptr;
  }
  const auto demand = std::ranges::find_if(demands->second, [&](const Demand* candidate) {
    return candidate->span.widen_by(analysis_.get_area(zone).timing.window_length, kFilterMemory).contains(start);
  });
  return demand == demands->second.end() ? nullptr : *demand;
}

bool RefusalIndex::is_ambiguous(ZoneId zone, const std::vector<Timestamp>& starts) const {
  Timestamp last_beginning;
  Timestamp first_end = kNever;
  for (const Timestamp start : starts) {
    if (const Demand* demand = find_demand(zone, start)) {
      last_beginning = std::max(last_beginning, demand->span.from);
      first_end = std::min(first_end, demand->span.until);
    }
  }
  return last_beginning > first_end;
}

void RefusalIndex::add_refusal(const RefusalEntry& entry, const std::vector<Timestamp>& starts) {
  const ZoneConfig& zone = analysis_.get_zone(entry.refusal.window.zone);
  // A substation's own refusal names nobody, so it involves every substation of its zone.
  const SubstationSet substations = is_master(analysis_.get_area(zone.area), entry.reporter)
                                        ? entry.refusal.substations
                                        : get_substations(zone.terminals);
  for (const Timestamp start : starts) {
    zone_refusals_[zone.id].emplace(start, &entry);
    for (const NodeId substation : substations) {
      substation_refusals_[substation].emplace(start, &entry);
    }
  }
}

const RefusalEntry* RefusalIndex::select_refusal(const Refusals& refusals, const Demand& demand) const {
  const AreaConfig& area = analysis_.get_area(demand.zone);
  const auto is_report = [&](const RefusalEntry& entry) {
    const Timestamp final_at = std::max(analysis_.get_timeline(entry.reporter).to_latest_true_time(entry.time),
                                        may_be_corrected(analysis_, entry) ? entry.time : Timestamp{});
    return final_at >= demand.span.from && (!entry.is_interval() || is_unreportable(analysis_, demand));
  };
  const auto is_clearance = [&](const Refusals::value_type& entry) {
    return entry.second->refusal.reason == RefusalReason::cleared_by_main &&
           entry.first >= demand.span.from - kCheckpointInterval;
  };
  // The refusal of a fault that had left the phasors before this one began does not report both.
  const auto is_of_ended_fault = [&](const Refusals::value_type& entry) {
    const Demand* other =
        entry.second->refusal.window.zone == demand.zone && entry.first < demand.span.from - kCheckpointInterval
            ? find_demand(demand.zone, entry.first)
            : nullptr;
    return other != nullptr && other->is_detectable && other->span.until + kFilterMemory < demand.span.from;
  };
  // An earlier clearance says nothing about this fault.
  const auto is_own_report = [&](const Refusals::value_type& entry) {
    return is_report(*entry.second) && !is_of_ended_fault(entry) &&
           (entry.second->refusal.reason != RefusalReason::cleared_by_main || is_clearance(entry));
  };
  // A trip delay lengthens a refused window.
  const Timestamp earliest_start = demand.span.from - area.timing.window_length;
  const auto is_earlier_report = [&](const Refusals::value_type& entry) {
    const Refusal& refusal = entry.second->refusal;
    return refusal.window.zone == demand.zone && refusal.reason != RefusalReason::cleared_by_main &&
           is_report(*entry.second) && !is_of_ended_fault(entry);
  };
  // The cause is in a refusal of the fault's beginning. Later windows, and nodes that started during the fault, see
  // only its remaining currents.
  const auto rank_refusal = [&](const Refusals::value_type& entry) {
    return std::tuple(is_own_report(entry), is_clearance(entry), can_become_final(entry.second->refusal.reason),
                      !analysis_.get_timeline(entry.second->reporter).is_down({demand.span.from, demand.span.from}),
                      entry.first < demand.span.from + area.timing.window_length,
                      entry.first >= to_tick(demand.span.from), !entry.second->refusal.substations.empty(),
                      is_master(area, entry.second->reporter));
  };
  const auto end = refusals.upper_bound(demand.span.until + kFilterMemory);
  const auto begin = refusals.upper_bound(earliest_start);
  const auto best = std::max_element(
      begin, end, [&](const auto& left, const auto& right) { return rank_refusal(left) < rank_refusal(right); });
  if (best != end && is_own_report(*best)) {
    return best->second;
  }
  const Duration trip_delay = analysis_.get_zone(demand.zone).settings.trip_delay;
  const auto earlier = std::find_if(refusals.upper_bound(earliest_start - trip_delay), begin, is_earlier_report);
  return earlier != begin ? earlier->second : nullptr;
}

const RefusalEntry* RefusalIndex::find_refusal(const Demand& demand,
                                               const std::vector<NodeId>& silent_substations) const {
  const auto find_by_key = [&](const auto& index, auto key) {
    const auto refusals = index.find(key);
    return refusals == index.end() ? nullptr : select_refusal(refusals->second, demand);
  };
  const RefusalEntry* refusal = find_by_key(zone_refusals_, demand.zone);
  for (const NodeId substation : silent_substations) {
    if (refusal == nullptr) {
      refusal = find_by_key(substation_refusals_, substation);
    }
  }
  return refusal;
}

}  // namespace wabp

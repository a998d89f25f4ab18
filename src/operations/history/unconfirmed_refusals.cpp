#include "operations/history/unconfirmed_refusals.hpp"

#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// A running master has logged its coverage of a disturbance by then.
constexpr auto kMaxDisturbanceCoverageDelay = 1500ms;

}  // namespace

bool may_lack_decision(const FaultHistory& fault, const AreaCoverage& coverage,
                       const std::set<NodeId>& unread_masters) {
  if (fault.decision_copy_count > 0) {
    return false;
  }
  const std::vector<RefusalEntry> refusals = fault.get_own_refusals();
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  const AreaConfig& area = fault.catalog->get_area();
  if (refusals.empty() || zone == nullptr) {
    return false;
  }
  const TickInterval ticks{fault.window.start,
                           to_tick(get_window_close_time(fault.window, zone->settings, area.timing))};
  const auto is_deferred = [&](const RefusalEntry& entry) {
    return entry.time >= entry.refusal.window.start + get_deferral_time(area.timing);
  };
  // Complete records of a clearance exclude a trip. Every node but the holder defers its refusal.
  const auto excludes_trip = [&](const RefusalEntry& entry) {
    return entry.refusal.reason == RefusalReason::cleared_by_main ||
           (!is_deferred(entry) &&
            !coverage.has_term_start(entry.reporter, {to_tick(ticks.from - area.timing.window_length), ticks.until}));
  };
  const auto is_unreached = [&](const ZoneTerminal& breaker) {
    return !coverage.has_executions_of(breaker.substation, ticks);
  };
  const auto may_have_commanded = [&](NodeId master) {
    return std::ranges::count(refusals, master, &RefusalEntry::reporter) == 0 &&
           !coverage.has_reports_of(master, ticks) &&
           (unread_masters.contains(master) ||
            (coverage.has_any_reports_of(master) && std::ranges::any_of(zone->breakers, is_unreached)));
  };
  return std::ranges::none_of(refusals, excludes_trip) && std::ranges::any_of(area.masters, may_have_commanded);
}

bool may_yet_be_superseded(const FaultHistory& fault, const AreaCoverage& coverage, Tick now,
                           const std::set<NodeId>& stopped_masters) {
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  const AreaConfig& area = fault.catalog->get_area();
  if (fault.decision_copy_count > 0 || zone == nullptr || fault.window.stage != 1) {
    return false;
  }
  const Tick close_tick = to_tick(get_window_close_time(fault.window, zone->settings, area.timing));
  if (now < fault.window.start || now >= close_tick + kMaxDisturbanceCoverageDelay) {
    return false;
  }
  const std::vector<RefusalEntry> refusals = fault.get_own_refusals();
  const auto is_awaited = [&](NodeId master) {
    const auto may_supersede = [&](const RefusalEntry& entry) {
      return entry.reporter != master && (entry.refusal.reason == RefusalReason::missing_frames ||
                                          entry.refusal.reason == RefusalReason::no_holder);
    };
    return !stopped_masters.contains(master) && !coverage.has_reports_of(master, {close_tick, close_tick + 1ms}) &&
           std::ranges::all_of(refusals, may_supersede);
  };
  return std::ranges::any_of(area.masters, is_awaited);
}

}  // namespace wabp

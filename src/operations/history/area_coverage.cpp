#include "operations/history/area_coverage.hpp"

#include "operations/history/legacy_coverage.hpp"
#include "operations/history/repeated_coverage.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// The gaps that one event causes in several substations differ by less than this at each end.
constexpr auto kJoinTolerance = 100ms;
/// A substation of a new area that starts later than this after the first master has a gap.
constexpr auto kMaxStartupTime = 1min;

/// `gaps` is sorted by start. Each joined gap encloses its members.
std::vector<CoverageGap> join_gaps(const std::vector<CoverageGap>& gaps) {
  std::vector<CoverageGap> joined;
  // The first member of each joined gap, by its start, with its end and the index in `joined`.
  std::multimap<Tick, std::pair<Tick, std::size_t>> first_members;
  for (const CoverageGap& gap : gaps) {
    const auto match = std::find_if(
        first_members.lower_bound(gap.ticks.from - kJoinTolerance), first_members.end(),
        [&](const auto& member) { return std::chrono::abs(member.second.first - gap.ticks.until) <= kJoinTolerance; });
    if (match == first_members.end()) {
      first_members.emplace(gap.ticks.from, std::pair(gap.ticks.until, joined.size()));
      joined.push_back(gap);
    } else {
      CoverageGap& target = joined[match->second.second];
      target.ticks.until = std::max(target.ticks.until, gap.ticks.until);
      target.substations.insert(gap.substations.begin(), gap.substations.end());
    }
  }
  return joined;
}

}  // namespace

void AreaCoverage::add_entries(std::span<const CoverageEntry> entries, NodeId master, Tick covered_until,
                               Tick extended_entry_end, TickInterval ticks) {
  Tick latest_own_end;
  for (const CoverageEntry& entry : entries) {
    latest_own_end = entry.reporter == master ? std::max(latest_own_end, entry.until) : latest_own_end;
  }
  const HostBoots boots(entries);
  const MisdatedCoverage misdated(entries, boots);
  const Tick extended_end = extended_entry_end == Tick{} ? latest_own_end : extended_entry_end;
  for (const CoverageEntry& entry : entries) {
    const bool is_extended = entry.reporter == master && entry.until == extended_end;
    add_entry(entry, misdated, is_extended ? std::max(entry.until, covered_until) : entry.until);
  }
  const auto add_gaps = [this](const NodeGaps& node_gaps, TickInterval range) {
    for (const auto& [substation, gaps] : node_gaps) {
      for (const TickInterval& gap : gaps) {
        overwritten_gaps_[substation] +=
            make_interval(std::max(gap.from, range.from), std::min(gap.until, range.until));
      }
    }
  };
  add_gaps(find_overwritten_gaps(entries), ticks);
  add_gaps(find_overwritten_restarts(entries), ticks);
  add_gaps(boots.find_overwritten_outages(), {Tick::min(), Tick::max()});
  add_gaps(boots.find_unverified_times(), {Tick::min(), Tick::max()});
}

void AreaCoverage::add_entry(const CoverageEntry& entry, const MisdatedCoverage& misdated, Tick until) {
  Tick earliest_from = until;
  std::optional<Tick> orders_from;
  for (const auto& [substation, from] : entry.substations) {
    earliest_from = std::min(earliest_from, from);
    if (substation == kMasterServiceId) {
      orders_from = from;
    } else if (substation == kOwnOrdersId) {
      const Tick service_from = entry.substations.front().from;
      const Tick valid_from = misdated.find_valid_start(entry, std::max(from, service_from));
      own_orders_.add_interval(entry.reporter, service_from, {valid_from > service_from ? valid_from : from, until});
    } else if (substation == kDelayedFaultsId) {
      master_ticks_[substation][entry.reporter] += make_interval(from, until);
    } else if (substation == kRevokedCoverageId) {
      covered_ticks_[substation] += make_interval(from, until);
    } else if (is_covered_substation(substation) || substation == kLegacyPeriodId) {
      (substation == kLegacyPeriodId ? legacy_ticks_ : covered_ticks_[substation]) +=
          make_interval(misdated.find_valid_start(entry, from), until);
      if (substation != entry.reporter) {
        master_ticks_[substation][entry.reporter] += make_interval(misdated.find_valid_start(entry, from), until);
      } else {
        own_entry_ends_[substation] = std::max(own_entry_ends_[substation], until);
      }
    }
  }
  const auto members = as_span(entry.substations);
  const bool is_by_master = std::ranges::count(members, entry.reporter, &CoveredSubstation::substation) == 0;
  if (is_by_master || entry.reporter == kLegacyPeriodId) {
    end_ = std::max(end_.value_or(until), until);
  }
  if (is_by_master) {
    const auto service = std::ranges::find(members, kMasterServiceId, &CoveredSubstation::substation);
    const Tick service_from = service != members.end() ? service->from : earliest_from;
    covered_ticks_[kMasterServiceId] +=
        make_interval(misdated.find_valid_start(entry, orders_from.value_or(service_from)), until);
    service_start_ = std::min(service_start_, service_from);
  }
}

void AreaCoverage::add_outage(const RefusalEntry& entry, const TimingSettings& timing) {
  if (!entry.is_outage()) {
    return;
  }
  const Tick start = entry.refusal.window.start;
  const TickInterval ticks{
      start, to_tick((entry.is_interval() ? entry.time - get_deferral_time(timing) : start) + timing.window_length)};
  outages_[entry.reporter] += make_interval(ticks.from, ticks.until);
  // Such a log does not show whether the masters ran meanwhile.
  outages_[kMasterServiceId] += make_interval(ticks.from, ticks.until);
  legacy_ticks_ += make_interval(ticks.from, ticks.until);
  end_ = std::max(end_.value_or(ticks.until), ticks.until);
}

TickSet AreaCoverage::find_covered_ticks(NodeId substation, TickInterval range) const {
  if (substation == kOwnOrdersId) {
    return find_covered_ticks(kMasterServiceId, range) + own_orders_.find_running_ticks();
  }
  // The operator & would copy the whole set first.
  const auto clip_ticks = [&](const TickSet& ticks) {
    TickSet clipped;
    boost::icl::add_intersection(clipped, ticks, make_interval(range.from, range.until));
    return clipped;
  };
  const auto find_ticks = [&](const std::map<NodeId, TickSet>& sets, NodeId id) {
    const auto found = sets.find(id);
    return found == sets.end() ? TickSet() : clip_ticks(found->second);
  };
  TickSet ticks = clip_ticks(legacy_ticks_) - make_interval(service_start_, Tick::max());
  ticks -= find_ticks(outages_, substation);
  ticks += find_ticks(covered_ticks_, substation);
  if (substation == kMasterServiceId) {
    ticks += own_orders_.find_complete_ticks();
  }
  ticks -= find_ticks(covered_ticks_, kRevokedCoverageId);
  ticks -= find_ticks(overwritten_gaps_, substation);
  return ticks;
}

bool AreaCoverage::is_invalidated(NodeId substation, TickInterval ticks) const {
  const auto intersects_ticks = [&](const std::map<NodeId, TickSet>& sets, NodeId id) {
    const auto found = sets.find(id);
    return found != sets.end() && boost::icl::intersects(found->second, make_interval(ticks.from, ticks.until));
  };
  return intersects_ticks(covered_ticks_, kRevokedCoverageId) || intersects_ticks(overwritten_gaps_, substation);
}

bool AreaCoverage::is_covered_by_masters(NodeId substation, TickInterval ticks) const {
  const auto masters = master_ticks_.find(substation);
  if (masters == master_ticks_.end()) {
    return false;
  }
  const auto interval = make_interval(ticks.from, ticks.until);
  TickSet covered;
  for (const auto& [master, master_ticks] : masters->second) {
    boost::icl::add_intersection(covered, master_ticks, interval);
  }
  return boost::icl::contains(covered, interval) && !is_invalidated(substation, ticks);
}

bool AreaCoverage::is_covered_by(NodeId master, NodeId substation, TickInterval ticks) const {
  const auto masters = master_ticks_.find(substation);
  return masters != master_ticks_.end() && masters->second.contains(master) &&
         boost::icl::contains(masters->second.at(master), make_interval(ticks.from, ticks.until)) &&
         !is_invalidated(substation, ticks);
}

bool AreaCoverage::has_executions_of(NodeId substation, TickInterval ticks) const {
  // A log is replicated in order. A master that has the frames of a trip reports it, even if the substation cannot.
  const auto own_end = own_entry_ends_.find(substation);
  return (own_end != own_entry_ends_.end() && own_end->second > ticks.until) ||
         is_covered_by_masters(substation, {ticks.from, ticks.until + 1ms});
}

Tick AreaCoverage::get_latest_start() const {
  return service_start_ == Tick::max() ? Tick::max() : service_start_ + kMaxStartupTime;
}

std::optional<Tick> AreaCoverage::find_start(const std::set<NodeId>& substations) const {
  std::optional<Tick> latest_start;
  Tick start = get_latest_start();
  for (const NodeId substation : substations) {
    if (const TickSet ticks = find_covered_ticks(substation, {Tick::min(), Tick::max()}); !ticks.empty()) {
      latest_start = std::max(latest_start.value_or(Tick::min()), Tick{ticks.begin()->lower() * 1ms});
      start = std::min(start, Tick{ticks.begin()->upper() * 1ms});
    }
  }
  start = std::min(start, latest_start.value_or(service_start_));
  if (!legacy_ticks_.empty()) {
    start = std::min(start, Tick{legacy_ticks_.begin()->lower() * 1ms});
  }
  // A master ran before the earliest start in these logs, so earlier logs are lost.
  if (first_activity_ < service_start_) {
    start = std::min(start, first_activity_);
  }
  return start == Tick::max() ? std::nullopt : std::optional(start);
}

std::vector<CoverageGap> AreaCoverage::find_gaps(const std::set<NodeId>& substations, TickInterval range) const {
  std::vector<CoverageGap> gaps;
  for (const NodeId substation : substations) {
    for (const auto& interval :
         TickSet(make_interval(range.from, range.until)) - find_covered_ticks(substation, range)) {
      gaps.push_back({{Tick{interval.lower() * 1ms}, Tick{interval.upper() * 1ms}}, {substation}});
    }
  }
  std::ranges::stable_sort(gaps, {}, [](const CoverageGap& gap) { return gap.ticks.from; });
  gaps = join_gaps(gaps);
  std::ranges::reverse(gaps);
  return gaps;
}

}  // namespace wabp

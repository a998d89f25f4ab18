#include "history/area_coverage.hpp"

namespace wabp {
namespace {

/// The gaps that one event causes in several substations differ by less than this at each end.
constexpr auto kJoinTolerance = 100ms;

auto make_interval(Tick from, Tick until) {
  return boost::icl::interval<Tick::rep>::right_open(from.time_since_epoch().count(), until.time_since_epoch().count());
}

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

void AreaCoverage::add_entries(std::span<const CoverageEntry> entries, NodeId master, Tick covered_until) {
  Tick latest_own_end;
  for (const CoverageEntry& entry : entries) {
    latest_own_end = entry.reporter == master ? std::max(latest_own_end, entry.until) : latest_own_end;
  }
  for (const CoverageEntry& entry : entries) {
    const bool is_extended = entry.reporter == master && entry.until == latest_own_end;
    const Tick until = is_extended ? std::max(entry.until, covered_until) : entry.until;
    start_ = std::min(start_.value_or(entry.until), entry.until);
    if (std::ranges::count(as_span(entry.substations), entry.reporter, &CoveredSubstation::substation) == 0) {
      end_ = std::max(end_.value_or(until), until);
    }
    for (const auto& [substation, from] : entry.substations) {
      start_ = std::min(*start_, from);
      covered_ticks_[substation] += make_interval(from, until);
    }
  }
}

void AreaCoverage::add_outage(NodeId substation, TickInterval ticks) {
  outages_[substation] += make_interval(ticks.from, ticks.until);
}

AreaCoverage::TickSet AreaCoverage::find_uncovered_ticks(NodeId substation) const {
  const auto outage = outages_.find(substation);
  TickSet ticks = outage == outages_.end() ? TickSet() : outage->second;
  const auto covered = covered_ticks_.find(substation);
  if (covered != covered_ticks_.end() && !covered->second.empty()) {
    ticks += make_interval(Tick{covered->second.begin()->lower() * 1ms}, Tick::max());
    ticks -= covered->second;
  } else if (start_) {
    ticks += make_interval(*start_, Tick::max());
  }
  return ticks;
}

std::vector<CoverageGap> AreaCoverage::find_gaps(const std::set<NodeId>& substations, TickInterval range) const {
  std::vector<CoverageGap> gaps;
  for (const NodeId substation : substations) {
    for (const auto& interval : find_uncovered_ticks(substation) & make_interval(range.from, range.until)) {
      gaps.push_back({{Tick{interval.lower() * 1ms}, Tick{interval.upper() * 1ms}}, {substation}});
    }
  }
  std::ranges::stable_sort(gaps, {}, [](const CoverageGap& gap) { return gap.ticks.from; });
  gaps = join_gaps(gaps);
  std::ranges::reverse(gaps);
  return gaps;
}

}  // namespace wabp

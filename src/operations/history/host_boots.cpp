#include "operations/history/host_boots.hpp"

#include "operations/history/tick_set.hpp"

namespace wabp {

HostBoots::HostBoots(std::span<const CoverageEntry> entries) {
  // By master and boot id, and then by process start and boot time.
  std::map<std::pair<NodeId, Tick>, std::map<std::pair<Tick, Tick>, ClockSegment>> boot_segments;
  for (const CoverageEntry& entry : entries) {
    for (const auto& [substation, from] : entry.substations) {
      if (is_covered_substation(substation)) {
        members_.insert(substation);
      }
    }
    const std::optional<Tick> boot_id = find_member_start(entry, kHostBootId);
    const std::optional<Tick> boot_time = find_member_start(entry, kHostBootTimeId);
    const std::optional<Tick> process_start = find_member_start(entry, kMasterServiceId);
    if (!boot_id || !boot_time || !process_start) {
      undated_until_ = process_start ? std::max(undated_until_, entry.until) : undated_until_;
      continue;
    }
    ClockSegment& segment = boot_segments[{entry.reporter, *boot_id}]
                                .try_emplace({*process_start, *boot_time}, ClockSegment{*process_start, *boot_time})
                                .first->second;
    segment.until = std::max(segment.until, entry.until);
    segment.synchronized_from = find_member_start(entry, kSynchronizedId).value_or(segment.synchronized_from);
    for (const auto& [substation, from] : entry.substations) {
      if (is_covered_substation(substation)) {
        Tick& first_tick = segment.first_ticks.try_emplace(substation, from).first->second;
        first_tick = std::min(first_tick, from);
      }
    }
  }
  for (auto& [key, segments] : boot_segments) {
    Boot& boot = boots_.emplace_back(Boot{key.first});
    for (auto& [times, segment] : segments) {
      boot.segments.push_back(std::move(segment));
    }
    std::ranges::sort(boot.segments, {}, [](const ClockSegment& segment) { return segment.until - segment.boot_time; });
    for (const ClockSegment& segment : boot.segments) {
      boot.synchronized_from =
          boot.synchronized_from == Tick::max() ? segment.synchronized_from : boot.synchronized_from;
    }
  }
  std::ranges::sort(boots_, {}, [](const Boot& boot) { return boot.get_ticks().from; });
}

std::vector<TickInterval> HostBoots::find_unobserved_forward_steps() const {
  std::vector<TickInterval> steps;
  for (const Boot& boot : boots_) {
    Tick least_later_boot_time = Tick::max();
    for (std::size_t index = boot.segments.size() - 1; index > 0; --index) {
      const ClockSegment& earlier = boot.segments[index - 1];
      const ClockSegment& later = boot.segments[index];
      least_later_boot_time = std::min(least_later_boot_time, later.boot_time);
      const auto step = least_later_boot_time - earlier.boot_time;
      if (step > kGapAccuracy && earlier.process_start != later.process_start) {
        const Tick from = later.process_start - (later.boot_time - earlier.boot_time);
        steps.push_back({from, from + step});
      }
    }
  }
  return steps;
}

bool HostBoots::was_step_observed(NodeId master, const ClockSegment& earlier, const ClockSegment& later) const {
  const auto is_same_step = [&](const ClockSegment& before, const ClockSegment& after) {
    return before.process_start == after.process_start && before.process_start <= earlier.until &&
           earlier.until <= before.until &&
           std::chrono::abs((after.boot_time - before.boot_time) - (later.boot_time - earlier.boot_time)) <
               kGapAccuracy;
  };
  return std::ranges::any_of(boots_, [&](const Boot& boot) {
    return boot.master != master && std::ranges::adjacent_find(boot.segments, is_same_step) != boot.segments.end();
  });
}

NodeGaps HostBoots::find_overwritten_outages() const {
  std::vector<TickInterval> overwritten_ends;
  for (const Boot& boot : boots_) {
    const Tick end = boot.get_ticks().until;
    if (std::ranges::any_of(boots_, [&](const Boot& other) {
          return other.master == boot.master && other.get_ticks().from <= end && end < other.get_ticks().until;
        })) {
      overwritten_ends.push_back({end, end + 1ms});
    }
  }
  NodeGaps gaps = assign_to_members(overwritten_ends);
  for (const Boot& boot : boots_) {
    for (std::size_t index = 1; index < boot.segments.size(); ++index) {
      const ClockSegment& earlier = boot.segments[index - 1];
      const ClockSegment& later = boot.segments[index];
      const auto backward_step = earlier.boot_time - later.boot_time;
      if (backward_step <= kGapAccuracy || earlier.process_start == later.process_start ||
          was_step_observed(boot.master, earlier, later)) {
        continue;
      }
      for (const NodeId member : members_) {
        const auto first_tick = later.first_ticks.find(member);
        const Tick resumed_at = first_tick != later.first_ticks.end() ? first_tick->second : later.process_start;
        gaps[member].push_back({earlier.until, resumed_at + backward_step});
      }
    }
  }
  return gaps;
}

bool HostBoots::overlaps_other_boot(const Boot& boot) const {
  return std::ranges::any_of(boots_, [&](const Boot& other) {
    return &other != &boot && other.master == boot.master && other.get_ticks().from < boot.get_ticks().until &&
           boot.get_ticks().from < other.get_ticks().until;
  });
}

bool HostBoots::is_first_boot_trusted() const {
  return std::ranges::count(boots_, Tick::max(), &Boot::synchronized_from) == std::ssize(boots_) &&
         (undated_until_ == Tick{} || boots_.front().segments.front().boot_time < undated_until_);
}

NodeGaps HostBoots::find_unverified_times() const {
  TickSet verified_ticks;
  TickSet unverified_ticks;
  for (const Boot& boot : boots_) {
    const auto [from, until] = boot.get_ticks();
    // A clock that agrees with a verified one is verified.
    const bool is_verified = ((&boot == &boots_.front() && is_first_boot_trusted()) ||
                              boost::icl::contains(verified_ticks, from.time_since_epoch().count())) &&
                             !overlaps_other_boot(boot);
    const Tick verified_from = is_verified ? from : boot.synchronized_from;
    verified_ticks += make_interval(verified_from, until);
    unverified_ticks += make_interval(from, std::min(verified_from, std::max(from + 1ms, until)));
  }
  std::vector<TickInterval> gaps;
  if (!unverified_ticks.empty()) {
    for (const auto& interval : TickSet(make_interval(boots_.front().get_ticks().from, Tick::max())) - verified_ticks) {
      if (boost::icl::intersects(unverified_ticks, interval)) {
        gaps.push_back({Tick{interval.lower() * 1ms}, Tick{interval.upper() * 1ms}});
      }
    }
  }
  return assign_to_members(gaps);
}

NodeGaps HostBoots::assign_to_members(const std::vector<TickInterval>& intervals) const {
  NodeGaps gaps;
  for (const NodeId member : members_) {
    gaps[member] = intervals;
  }
  return gaps;
}

}  // namespace wabp

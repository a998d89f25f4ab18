#pragma once

#include <set>
#include <span>

#include "operations/history/coverage_members.hpp"

namespace wabp {

/// Derives from the boot clocks of the masters' hosts what the wall clocks did while no master ran; see
/// docs/internals/clocks.md.
class HostBoots {
 public:
  /// `entries` are all of one log. Those without kHostBootId date nothing.
  explicit HostBoots(std::span<const CoverageEntry> entries);

  /// Returns the time that each forward step between two processes of one boot skipped, less what later steps undid.
  std::vector<TickInterval> find_unobserved_forward_steps() const;
  /// Returns the outages after which a master's clock was behind its earlier one, dated by the earlier one. An outage
  /// with a reboot has an unknown length, and gets one tick.
  NodeGaps find_overwritten_outages() const;
  /// Returns the times from a reboot that no other master ran through until a master's kernel was synchronized. The
  /// outage may have lasted for any part of them.
  NodeGaps find_unverified_times() const;

 private:
  /// The entries that one process wrote between two clock steps.
  struct ClockSegment {
    Tick process_start;
    Tick boot_time;
    Tick until;
    Tick synchronized_from = Tick::max();
    /// The earliest covered tick of each substation.
    std::map<NodeId, Tick> first_ticks;
  };

  struct Boot {
    NodeId master{};
    /// The first segment's `synchronized_from` that is not Tick::max().
    Tick synchronized_from = Tick::max();
    /// In the order of the boot clock.
    std::vector<ClockSegment> segments;

    TickInterval get_ticks() const { return {segments.front().process_start, segments.back().until}; }
  };

  /// Returns whether a process of another master ran from `earlier` on, and through the step from it to `later`.
  bool was_step_observed(NodeId master, const ClockSegment& earlier, const ClockSegment& later) const;

  /// Returns whether `boot` has ticks in common with another boot of its host, which shows a wrong clock.
  bool overlaps_other_boot(const Boot& boot) const;
  /// Returns whether the earliest boot counts without a synchronized kernel: no host ever had one, and that boot
  /// follows no outage of an earlier release.
  bool is_first_boot_trusted() const;
  NodeGaps assign_to_members(const std::vector<TickInterval>& intervals) const;

  /// Sorted by start.
  std::vector<Boot> boots_;
  /// The end of the masters' entries without kHostBootId.
  Tick undated_until_;
  /// Every substation that an entry names, and kMasterServiceId.
  std::set<NodeId> members_{kMasterServiceId};
};

}  // namespace wabp

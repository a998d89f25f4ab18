#pragma once

#include <set>
#include <span>
#include <vector>

#include "common/core/coverage.hpp"
#include "common/core/log_entry.hpp"
#include "operations/history/host_boots.hpp"

namespace wabp {

/// A forward step of an area's trusted clocks may correct an error that they have had since all nodes were last down.
/// Each gap before the step may then have ended that much later; see docs/internals/refusals.md.
class MisdatedCoverage {
 public:
  /// `entries` are all of one log, and `boots` are derived from them.
  MisdatedCoverage(std::span<const CoverageEntry> entries, const HostBoots& boots);

  /// Returns the tick from which the interval of `entry` that begins at `from` holds.
  Tick find_valid_start(const CoverageEntry& entry, Tick from) const;

 private:
  /// The reporter of an entry, and the start of its process if that is a master.
  using ProcessKey = std::pair<NodeId, Tick>;

  static ProcessKey get_process_key(const CoverageEntry& entry);
  void find_suspect_processes(std::span<const CoverageEntry> entries);

  /// The time that each forward step skipped, unless a later step undid it.
  std::vector<TickInterval> skipped_intervals_;
  /// The masters' processes that can have hidden an outage: those that follow another, or that saw a step.
  std::set<ProcessKey> suspect_processes_;
  Tick first_suspect_start_ = Tick::max();
  /// The process and the end of each entry with kMisdatedCoverageId.
  std::vector<std::pair<ProcessKey, Tick>> markers_;
};

}  // namespace wabp

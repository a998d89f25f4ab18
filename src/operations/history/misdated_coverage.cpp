#include "operations/history/misdated_coverage.hpp"

#include <map>

#include "operations/history/coverage_members.hpp"

namespace wabp {
namespace {

/// The readings after one step differ by less than this between the nodes that log it and a master that revokes it.
constexpr auto kMaxStepSpread = 1s;

}  // namespace

MisdatedCoverage::MisdatedCoverage(std::span<const CoverageEntry> entries, const HostBoots& boots)
    : skipped_intervals_(boots.find_unobserved_forward_steps()) {
  std::vector<Tick> revoked_starts;
  for (const CoverageEntry& entry : entries) {
    if (const std::optional<Tick> start = find_member_start(entry, kRevokedCoverageId)) {
      revoked_starts.push_back(*start);
    } else if (find_member_start(entry, kMisdatedCoverageId)) {
      markers_.emplace_back(get_process_key(entry), entry.until);
    }
  }
  for (const CoverageEntry& entry : entries) {
    const std::optional<Tick> end = find_member_start(entry, kSkippedTimeId);
    if (end && std::ranges::none_of(revoked_starts,
                                    [&](Tick start) { return std::chrono::abs(start - *end) < kMaxStepSpread; })) {
      skipped_intervals_.push_back({entry.until, *end});
      if (find_member_start(entry, kMasterServiceId)) {
        suspect_processes_.insert(get_process_key(entry));
      }
    }
  }
  if (!skipped_intervals_.empty()) {
    find_suspect_processes(entries);
  }
}

MisdatedCoverage::ProcessKey MisdatedCoverage::get_process_key(const CoverageEntry& entry) {
  return {entry.reporter, find_member_start(entry, kMasterServiceId).value_or(Tick{})};
}

void MisdatedCoverage::find_suspect_processes(std::span<const CoverageEntry> entries) {
  std::map<ProcessKey, Tick> process_ends;
  for (const CoverageEntry& entry : entries) {
    if (find_member_start(entry, kMasterServiceId)) {
      Tick& end = process_ends[get_process_key(entry)];
      end = std::max(end, entry.until);
    }
  }
  Tick first_end = Tick::max();
  for (const auto& [process, end] : process_ends) {
    first_end = std::min(first_end, end);
  }
  std::set<NodeId> started_masters;
  for (const auto& [process, end] : process_ends) {
    if (!started_masters.insert(process.first).second || process.second > first_end) {
      suspect_processes_.insert(process);
    }
  }
  for (const auto& [master, start] : suspect_processes_) {
    first_suspect_start_ = std::min(first_suspect_start_, start);
  }
}

Tick MisdatedCoverage::find_valid_start(const CoverageEntry& entry, Tick from) const {
  const ProcessKey process = get_process_key(entry);
  // A substation trusts its clock on a master's word.
  const auto is_substation_after = [&](Tick start) { return process.second == Tick{} && entry.until > start; };
  Tick start = from;
  if (suspect_processes_.contains(process) || is_substation_after(first_suspect_start_)) {
    for (const TickInterval& skipped : skipped_intervals_) {
      start = std::max(start, std::min(skipped.from, from + (skipped.until - skipped.from)));
    }
  }
  for (const auto& [marked_process, until] : markers_) {
    if (process == marked_process || is_substation_after(marked_process.second)) {
      start = std::max(start, until);
    }
  }
  return start;
}

}  // namespace wabp

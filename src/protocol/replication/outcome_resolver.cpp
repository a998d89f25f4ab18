#include "protocol/replication/outcome_resolver.hpp"

#include <algorithm>
#include <utility>

#include "protocol/replication/log_contents.hpp"

namespace wabp {
namespace {

bool has_acceptance(LogStore& store, NodeId substation, const Window& window) {
  return std::ranges::any_of(store.find_rows({window.start, window.zone}), [&](const IndexRow& row) {
    // Of the command entries, only the accepted ones have a decision hash.
    if (row.decision_hash == 0) {
      return false;
    }
    const LogEntry entry = read_entry(store, row.sequence);
    const auto* command = std::get_if<CommandEntry>(&entry);
    return command != nullptr && command->substation == substation && command->decision.window == window;
  });
}

}  // namespace

void OutcomeResolver::record_incarnation(NodeId substation, Incarnation incarnation) {
  if (Source& source = sources_[substation]; source.incarnation != incarnation) {
    source = {.incarnation = incarnation};
    undated_sources_.push_back(substation);
  }
}

void OutcomeResolver::date_incarnations(Timestamp time, Timestamp monotonic) {
  if (time == kNever) {
    return;
  }
  last_trusted_time_ = time;
  clock_offset_ = time - monotonic;
  for (const NodeId substation : std::exchange(undated_sources_, {})) {
    sources_[substation].began_before = time;
    sources_[substation].clock_offset = clock_offset_;
  }
}

bool OutcomeResolver::add_outcome(NodeId substation, const OutcomeEntry& outcome) {
  Source& source = sources_[substation];
  // A forward step since the incarnation was dated shows that the clock may have been behind.
  const Duration forward_step = std::max(clock_offset_ - source.clock_offset, Duration{});
  // A window that starts in the future is from before a backward clock step, so it may precede the incarnation.
  if (source.began_before == kNever || source.began_before + forward_step > outcome.window.start ||
      outcome.window.start > last_trusted_time_) {
    return false;
  }
  source.outcomes.push_back(outcome);
  return true;
}

void OutcomeResolver::on_log_end(NodeId substation) {
  for (const OutcomeEntry& outcome : std::exchange(sources_[substation].outcomes, {})) {
    answered_outcomes_.emplace_back(substation, outcome);
  }
}

std::vector<OutcomeEntry> OutcomeResolver::take_late_outcomes(LogStore& store) {
  std::vector<OutcomeEntry> late_outcomes;
  for (const auto& [substation, outcome] : std::exchange(answered_outcomes_, {})) {
    if (!has_acceptance(store, substation, outcome.window)) {
      late_outcomes.push_back({substation, outcome.window, Outcome::late, outcome.results});
    }
  }
  return late_outcomes;
}

}  // namespace wabp

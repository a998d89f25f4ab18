#include "operations/history/decision_record.hpp"
#include "operations/history/text_formats.hpp"

namespace wabp {
namespace {

/// An execution outranks an inhibition, which outranks an incomplete execution, which outranks any rejection. Only the
/// first two are positive.
int get_rank(Verdict verdict) {
  if (is_accepted(verdict)) {
    return verdict == Verdict::executed ? 2 : 1;
  }
  // A late copy of a command does not explain why the timely ones were rejected.
  if (verdict == Verdict::past_deadline) {
    return -2;
  }
  return is_incomplete_execution(verdict) ? 0 : -1;
}

/// The facts about one fault that its outcome depends on.
struct FaultFacts {
  explicit FaultFacts(const FaultHistory& fault);

  /// Keeps each substation's latest answer of the highest rank.
  void add_result(const TargetResult& result) {
    TargetResult& kept = results.try_emplace(result.substation, result).first->second;
    if (std::pair(get_rank(result.verdict), result.time) > std::pair(get_rank(kept.verdict), kept.time)) {
      kept = result;
    }
  }

  void add_decision(const Decision& decision) {
    breaker_sets.emplace(decision.breakers.begin(), decision.breakers.end());
  }

  const TargetResult* find_result(NodeId substation) const {
    const auto found = results.find(substation);
    return found == results.end() ? nullptr : &found->second;
  }

  bool has_acceptance(NodeId substation) const {
    const TargetResult* result = find_result(substation);
    return result != nullptr && is_accepted(result->verdict);
  }

  bool is_proven_late(NodeId substation) const {
    return !has_acceptance(substation) && (has_anonymous_proof || late_substations.contains(substation));
  }

  std::optional<TargetResult> find_last_acceptance() const {
    std::optional<TargetResult> last;
    for (const auto& [substation, result] : results) {
      if (is_accepted(result.verdict) && (!last || result.time > last->time)) {
        last = result;
      }
    }
    return last;
  }

  std::set<std::set<TerminalId>> breaker_sets;
  std::map<NodeId, TargetResult> results;
  /// When each master received the last required frame.
  std::map<NodeId, Timestamp> evidence_times;
  /// The substations whose logs prove that they did not execute. A rejection is no proof, because the substation may
  /// have executed another command and lost that entry.
  std::set<NodeId> late_substations;
  /// Releases up to 0.7.0 did not record whose log was the proof.
  bool has_anonymous_proof = false;
};

FaultFacts::FaultFacts(const FaultHistory& fault) {
  for (const DecisionEntry& entry : fault.get_entries<DecisionEntry>()) {
    add_decision(entry.decision);
    evidence_times[entry.master] = entry.evidence_at;
  }
  for (const CommandEntry& entry : fault.get_entries<CommandEntry>()) {
    add_decision(entry.decision);
    add_result({entry.substation, entry.verdict, entry.epoch, entry.time});
    evidence_times.try_emplace(entry.master, entry.deadline - fault.catalog->get_area().timing.command_deadline);
  }
  for (const OutcomeEntry& entry : fault.get_entries<OutcomeEntry>()) {
    if (entry.outcome == Outcome::late && !fault.is_master_node(entry.master)) {
      late_substations.insert(entry.master);
    } else if (entry.outcome == Outcome::late) {
      has_anonymous_proof = true;
    }
    for (const TargetResult& result : entry.results) {
      add_result(result);
    }
  }
  // A substation's log shows an area only the executions of that area's commands.
  if (fault.may_lack_decision) {
    late_substations.clear();
    has_anonymous_proof = false;
  }
}

/// A reason that names substations is the most specific one. Any master's outranks a substation's `no_holder`, which
/// an explanation keeps even if it is superseded.
int get_reason_rank(const Refusal& refusal) {
  if (!refusal.substations.empty()) {
    return 3;
  }
  if (refusal.reason == RefusalReason::no_holder) {
    return 0;
  }
  return refusal.reason == RefusalReason::unexplained_differential ? 1 : 2;
}

void add_refusal(const FaultHistory& fault, OrderedJson& summary) {
  summary["outcome"] = fault.may_lack_decision ? get_name(Outcome::unconfirmed) : "refused";
  std::set<NodeId> substations;
  int highest_rank = -1;
  for (const RefusalEntry& entry : fault.get_own_refusals()) {
    // One master's complete records of the clearance outweigh what other nodes missed.
    if (entry.refusal.reason == RefusalReason::cleared_by_main) {
      summary.update({{"outcome", get_name(entry.refusal.reason)}, {"reason", nullptr}});
      return;
    }
    if (const int rank = get_reason_rank(entry.refusal); rank > highest_rank || !entry.refusal.substations.empty()) {
      highest_rank = rank;
      summary["reason"] = get_name(entry.refusal.reason);
    }
    substations.insert(entry.refusal.substations.begin(), entry.refusal.substations.end());
  }
  summary["missing_substations"] = fault.catalog->get_node_names(substations);
}

std::set<NodeId> find_targets(const FaultHistory& fault, const FaultFacts& facts) {
  std::set<NodeId> targets;
  for (const auto& [substation, result] : facts.results) {
    targets.insert(substation);
  }
  if (const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone)) {
    for (const ZoneTerminal& breaker : zone->breakers) {
      if (facts.breaker_sets.begin()->contains(breaker.terminal)) {
        targets.insert(breaker.substation);
      }
    }
  }
  return targets;
}

void add_missing_target(const FaultHistory& fault, NodeId target, const TargetResult* rejection, OrderedJson& summary) {
  summary["missing_substations"].push_back(fault.catalog->get_node_name(target));
  if (rejection != nullptr) {
    summary["reason"] = get_name(rejection->verdict);
  }
}

void add_execution(const FaultHistory& fault, const FaultFacts& facts, OrderedJson& summary) {
  const AreaCatalog& catalog = *fault.catalog;
  for (const TerminalId breaker : *facts.breaker_sets.begin()) {
    summary["breakers"].push_back(catalog.get_terminal_name(breaker));
  }
  std::optional<Verdict> inhibition;
  const std::set<NodeId> targets = find_targets(fault, facts);
  const bool is_late = std::ranges::any_of(targets, [&](NodeId target) { return facts.is_proven_late(target); });
  Outcome outcome = facts.results.empty() ? Outcome::unconfirmed : Outcome::on_time;
  for (const NodeId target : targets) {
    const TargetResult* result = facts.find_result(target);
    if (!facts.has_acceptance(target)) {
      // A target without a proof may have tripped.
      if (!is_late || facts.is_proven_late(target)) {
        add_missing_target(fault, target, result, summary);
      }
      outcome = is_late ? Outcome::late : Outcome::unconfirmed;
      continue;
    }
    inhibition = is_inhibited(result->verdict) ? result->verdict : inhibition;
    if (result->verdict == Verdict::executed || result->verdict == Verdict::partly_blocked) {
      summary["executed_substations"].push_back(catalog.get_node_name(target));
    }
  }
  // A miss at one end outranks an inhibition at another, since it shows what would have happened without the order.
  const bool is_only_inhibited = inhibition && outcome == Outcome::on_time;
  summary["outcome"] = get_name(is_only_inhibited ? Outcome::inhibited : outcome);
  if (is_only_inhibited) {
    summary["reason"] = get_name(*inhibition);
  } else if (outcome == Outcome::late && summary["reason"].is_null()) {
    summary["reason"] = "not_received";
  }
  const std::optional<TargetResult> last_acceptance = facts.find_last_acceptance();
  if (!last_acceptance) {
    return;
  }
  const NodeId master = get_epoch_master(catalog.get_area(), last_acceptance->epoch);
  summary["epoch"] = to_underlying(last_acceptance->epoch);
  summary["master"] = catalog.get_node_name(master);
  if (outcome == Outcome::on_time && facts.evidence_times.contains(master)) {
    summary["latency_ms"] = to_milliseconds(last_acceptance->time - facts.evidence_times.at(master));
  }
}

}  // namespace

std::optional<TargetResult> find_last_acceptance(const FaultHistory& fault) {
  return FaultFacts(fault).find_last_acceptance();
}

bool has_final_result(const FaultHistory& fault, const TargetResult& result) {
  const FaultFacts facts(fault);
  const auto found = facts.results.find(result.substation);
  return found != facts.results.end() && found->second == result;
}

OrderedJson describe_completeness(const MergedHistory& history, std::size_t gap_limit) {
  std::vector<AreaGap> gaps = history.find_gaps(gap_limit);
  const std::optional<TickInterval> checked = history.find_checked_range();
  OrderedJson description = {{"complete", history.are_logs_merged() && checked && gaps.empty()},
                             {"logs_merged", history.are_logs_merged()},
                             {"errors", history.get_errors()},
                             {"offline_logs", history.list_offline_logs()},
                             {"checked_from", checked ? OrderedJson(format_time(checked->from)) : OrderedJson()},
                             {"checked_until", checked ? OrderedJson(format_time(checked->until)) : OrderedJson()},
                             {"gaps", OrderedJson::array()}};
  if (gaps.size() > gap_limit) {
    // A gap that still lasts is kept, however early it began.
    std::ranges::stable_sort(gaps, std::greater(), [](const AreaGap& item) { return item.gap.ticks.until; });
    // The range in which every gap is listed begins after the omitted ones.
    if (checked) {
      description["checked_from"] = format_time(
          std::clamp(gaps[gap_limit].gap.ticks.until, checked->from, std::max(checked->from, checked->until)));
    }
    gaps.resize(gap_limit);
    std::ranges::stable_sort(gaps, std::greater(), [](const AreaGap& item) { return item.gap.ticks.from; });
  }
  for (const auto& [catalog, gap] : gaps) {
    description["gaps"].push_back({{"area", to_underlying(catalog->get_area().id)},
                                   {"from", format_time(gap.ticks.from)},
                                   {"until", format_time(gap.ticks.until)},
                                   {"substations", catalog->get_node_names(gap.substations)}});
  }
  return description;
}

OrderedJson summarize_fault(const FaultHistory& fault) {
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  const FaultFacts facts(fault);
  OrderedJson summary = {{"id", format_decision_id(fault.window)},
                         {"time", format_time(fault.window.start)},
                         {"area", to_underlying(fault.catalog->get_area().id)},
                         {"zone_id", to_underlying(fault.window.zone)},
                         {"zone", zone != nullptr ? zone->name : "unknown"},
                         {"kind", zone != nullptr ? get_name(zone->kind) : "unknown"},
                         {"outcome", nullptr},
                         {"reason", nullptr},
                         {"latency_ms", nullptr},
                         {"epoch", nullptr},
                         {"master", nullptr},
                         {"breakers", OrderedJson::array()},
                         {"executed_substations", OrderedJson::array()},
                         {"missing_substations", OrderedJson::array()},
                         {"saved", fault.is_saved},
                         {"conflict", facts.breaker_sets.size() > 1},
                         {"refused_until", nullptr}};
  if (facts.breaker_sets.empty()) {
    summary["saved"] = nullptr;
    add_refusal(fault, summary);
  } else {
    add_execution(fault, facts, summary);
  }
  return summary;
}

}  // namespace wabp

#include "node/substation/decision_verifier.hpp"

#include "node/substation/trip_preconditions.hpp"
#include "protection/rule/breaker_selection.hpp"
#include "protection/rule/fault_rule.hpp"

namespace wabp {
namespace {

/// The other breakers on the bus of a failed breaker are verified only by the substation that has them.
bool has_expected_breakers(const Decision& decision, std::span<const ZoneTerminal> expected, const LocalZone& zone,
                           const SubstationConfig& config) {
  if (zone.config->kind != ZoneKind::breaker_failure || zone.terminal_indices[0]) {
    return std::ranges::equal(as_span(decision.breakers), expected, {}, {}, &ZoneTerminal::terminal);
  }
  return std::ranges::all_of(config.terminals, [&](const TerminalConfig& terminal) {
    return std::ranges::count(as_span(decision.breakers), terminal.id) ==
           std::ranges::count(expected, terminal.id, &ZoneTerminal::terminal);
  });
}

Verdict verify_selection(const Decision& decision, const LocalZone& zone, const SubstationConfig& config,
                         const Evidence& evidence) {
  const BreakerSelection expected = select_breakers(*zone.config, evidence);
  return has_expected_breakers(decision, as_span(expected), zone, config) ? Verdict::executed
                                                                          : Verdict::config_mismatch;
}

/// Collects a record for each terminal that the substation's own configuration requires.
std::optional<Verdict> collect_evidence(const ProvenDecision& content, const LocalZone& zone,
                                        const StationServices& station, Evidence& evidence) {
  evidence.tick = content.evidence_tick;
  const std::span<const TerminalRecord> local_records = station.history.find_records(evidence.tick);
  const std::span<const RecordBlock> remote_blocks = as_span(content.remote_blocks);
  for (std::size_t index = 0; index < zone.terminal_indices.size(); ++index) {
    if (const std::optional<std::size_t>& local_index = zone.terminal_indices[index]) {
      if (local_records.empty()) {
        return Verdict::incomplete_evidence;
      }
      evidence.records.push_back({.record = local_records[*local_index]});
      continue;
    }
    const ZoneTerminal& required = zone.config->terminals[index];
    const auto remote = std::ranges::find(remote_blocks, required.terminal, &RecordBlock::terminal);
    if (remote == remote_blocks.end()) {
      return Verdict::incomplete_evidence;
    }
    if (const std::optional<Verdict> error = find_tag_error(*remote, evidence.tick, required.substation, station)) {
      return error;
    }
    const std::optional<TerminalRecord> record = decode_record(*remote);
    if (!record) {
      return Verdict::incomplete_evidence;
    }
    evidence.records.push_back({.record = *record});
  }
  return std::nullopt;
}

}  // namespace

Verdict verify_decision(const ProvenDecision& content, const LocalZone& zone, const TimingSettings& timing,
                        const StationServices& station, Timestamp now, Evidence& evidence) {
  const bool is_selectable = has_selectable_breakers(*zone.config);
  if (!is_selectable && !has_expected_breakers(content.decision, zone.config->breakers, zone, station.config)) {
    return Verdict::config_mismatch;
  }
  if (const std::optional<Verdict> error =
          find_command_error(zone, content.config_hash, content.deadline, station, now)) {
    return *error;
  }
  const ZoneSettings* settings = zone.find_settings(content.config_hash);
  if (now >= get_window_close_time(content.decision.window, *settings, timing)) {
    return Verdict::window_closed;
  }
  if (zone.config->dead_station) {
    const Verdict verdict =
        station.dead_stations.verify_window(content.decision.window, *settings, content.evidence_tick, now, evidence);
    return verdict == Verdict::executed ? verify_selection(content.decision, zone, station.config, evidence) : verdict;
  }
  if (const std::optional<Verdict> rejection = collect_evidence(content, zone, station, evidence)) {
    return *rejection;
  }
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> records;
  for (const TaggedRecord& tagged : evidence.records) {
    records.push_back(&tagged.record);
  }
  const RuleResult result =
      evaluate_zone(zone.config->id, zone.config->kind, *settings, evidence.tick, as_span(records));
  if (!result.is_trip || result.window != content.decision.window) {
    return Verdict::rule_not_satisfied;
  }
  return is_selectable ? verify_selection(content.decision, zone, station.config, evidence) : Verdict::executed;
}

}  // namespace wabp

#pragma once

#include "common/core/random.hpp"
#include "protection/rule/config_hash.hpp"
#include "protocol/replication/log_appender.hpp"

namespace wabp {

inline constexpr Tick kHistoryStart = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);

inline Evidence draw_evidence(const ZoneConfig& zone, Tick tick, Random& random) {
  Evidence evidence{.tick = tick};
  for (const ZoneTerminal& terminal : zone.terminals) {
    TerminalRecord record{
        .terminal = terminal.terminal,
        .direction = Direction::forward,
        .flags = to_underlying(TerminalFlag::breaker_closed) | to_underlying(TerminalFlag::undervoltage)};
    for (std::int16_t& mantissa : record.currents.mantissas) {
      mantissa = static_cast<std::int16_t>(random.draw_bits());
    }
    record.checkpoints.resize(get_checkpoint_count(zone.settings));
    for (Checkpoint& checkpoint : record.checkpoints) {
      std::ranges::generate(checkpoint.currents.mantissas,
                            [&] { return static_cast<std::int8_t>(random.draw_bits()); });
    }
    evidence.records.push_back({record, {std::bit_cast<Tag>(random.draw_bits())}});
  }
  return evidence;
}

/// Appends both masters' decisions and outcomes, and both ends' commands. Phasors and tags are random, so they do not
/// compress.
inline void append_trip(LogAppender& appender, const AreaConfig& area, const ZoneConfig& zone, Tick start,
                        Random& random) {
  const auto draw_delay = [&] { return from_milliseconds(random.draw_uniform(2, 9)); };
  DecisionEntry decision{.decision = {.window = {zone.id, 1, start}},
                         .evidence = draw_evidence(zone, start, random),
                         .epoch = static_cast<Epoch>(2 * kHistoryStart.time_since_epoch().count()),
                         .config_hash = compute_config_hash(zone, zone.settings)};
  for (const ZoneTerminal& breaker : zone.breakers) {
    decision.decision.breakers.push_back(breaker.terminal);
  }
  for (const NodeId master : {area.masters[1], area.masters[0]}) {
    decision.master = master;
    decision.was_holder = master == area.masters[0];
    decision.evidence_at = start + draw_delay();
    decision.sent_at = decision.evidence_at + draw_delay() / 200;
    appender.append_entry(encode_entry(decision));
  }
  OutcomeEntry outcome{.window = decision.decision.window, .outcome = Outcome::on_time};
  for (const NodeId substation : get_substations(zone.breakers)) {
    const CommandEntry command{.substation = substation,
                               .master = decision.master,
                               .area = area.id,
                               .decision = decision.decision,
                               .evidence = decision.evidence,
                               .epoch = decision.epoch,
                               .current_epoch = decision.epoch,
                               .config_hash = decision.config_hash,
                               .issued_at = decision.sent_at - draw_delay() / 1000,
                               .deadline = decision.evidence_at + area.timing.command_deadline,
                               .time = decision.sent_at + draw_delay()};
    appender.append_entry(encode_entry(command));
    outcome.results.push_back({substation, Verdict::executed, command.epoch, command.time});
  }
  for (const NodeId master : area.masters) {
    outcome.master = master;
    appender.append_entry(encode_entry(outcome));
  }
}

}  // namespace wabp

#include "protection/rule/breaker_selection.hpp"

#include "common/core/invariant.hpp"

#include <algorithm>
#include <bitset>
#include <utility>

#include "protection/rule/two_core_check.hpp"

namespace wabp {
namespace {

/// The errors of two class 5P CTs in a bay's through current, and a clock error of 0.2 ms between their merging units.
constexpr std::int64_t kBayErrorPercent = 15;

using EndRecords = StaticVector<const TerminalRecord*, kMaxBranchTerminals>;

EndRecords find_end_records(const ZoneEnd& end, const Evidence& evidence) {
  EndRecords records;
  for (const TaggedRecord& tagged : evidence.records) {
    if (std::ranges::count(end.terminals, tagged.record.terminal) > 0 && records.size() < records.capacity()) {
      records.push_back(&tagged.record);
    }
  }
  return records;
}

bool is_end_isolated(const EndRecords& records) {
  return std::ranges::all_of(records, [](const TerminalRecord* record) { return record->end.is_isolated; });
}

/// Saturation by a through current unbalances a healthy part too, but does not couple its ends.
bool feeds_fault(const ZoneSettings& settings, const EndRecords& part) {
  return std::ranges::any_of(part, [](const TerminalRecord* record) { return record->end.is_coupled; }) &&
         !is_part_balanced(settings, as_span(part));
}

EndRecords find_sibling_records(ZoneRecords records, const TerminalRecord& record) {
  EndRecords siblings;
  std::ranges::copy_if(records, std::back_inserter(siblings),
                       [&](const TerminalRecord* other) { return other->end.number == record.end.number; });
  return siblings;
}

/// Open disconnectors divide a branch into parts: the stub of each isolated end, and the element with the other ends.
void omit_balanced_parts(const ZoneConfig& zone, const Evidence& evidence, BreakerSelection& breakers) {
  EndRecords connected_records;
  for (const ZoneEnd& end : zone.get_ends()) {
    if (const EndRecords records = find_end_records(end, evidence); !is_end_isolated(records)) {
      connected_records.insert(connected_records.end(), records.begin(), records.end());
    }
  }
  if (connected_records.size() == evidence.records.size()) {
    return;
  }
  for (const ZoneEnd& end : zone.get_ends()) {
    const EndRecords records = find_end_records(end, evidence);
    if (!feeds_fault(zone.settings, is_end_isolated(records) ? records : connected_records)) {
      const auto is_omitted = [&](const ZoneTerminal& breaker) {
        return std::ranges::count(end.breakers, breaker.terminal) > 0;
      };
      breakers.erase(std::remove_if(breakers.begin(), breakers.end(), is_omitted), breakers.end());
    }
  }
}

/// Returns whether the breakers of `side`, which is one side of a disconnector, may trip whatever its true position.
bool may_trip_side(const ZoneSettings& settings, const EndRecords& side) {
  const auto is_closed = [](const TerminalRecord* record) { return record->has_flag(TerminalFlag::breaker_closed); };
  if (std::ranges::none_of(side, is_closed)) {
    return true;
  }
  const auto is_coupled = [](const TerminalRecord* record) { return record->end.is_coupled; };
  const bool is_one_end = std::ranges::all_of(
      side, [&](const TerminalRecord* record) { return record->end.number == side.front()->end.number; });
  // Two ends can exchange a current without feeding the fault.
  return std::ranges::any_of(side, is_coupled) && (is_one_end || !is_part_balanced(settings, as_span(side)));
}

/// Returns whether each closed end that does not feed the fault is proven separate from it: by two open disconnectors,
/// or by one and its voltage.
bool are_omitted_ends_separate(const ZoneSettings& settings, ZoneRecords records, const EndRecords& connected) {
  EndRecords feeding;
  EndRecords omitted;
  for (const TerminalRecord* record : records) {
    if (feeds_fault(settings, record->end.is_isolated ? find_sibling_records(records, *record) : connected)) {
      feeding.push_back(record);
    } else if (record->has_flag(TerminalFlag::breaker_closed)) {
      omitted.push_back(record);
    }
  }
  // In the first ticks, a clock error or the travel time delays the change of a connected end's voltage.
  const auto is_established = [](const TerminalRecord* record) {
    return record->end.is_coupled && record->since_age_ms >= kPersistenceTickCount;
  };
  return std::ranges::all_of(omitted, [&](const TerminalRecord* record) {
    const auto is_less_disturbed = [&](const TerminalRecord* sibling) {
      return sibling->has_flag(TerminalFlag::breaker_closed) && std::ranges::any_of(feeding, [&](const auto* source) {
               return is_established(source) && is_voltage_change_smaller(sibling->end, source->end);
             });
    };
    return (record->end.is_isolated && is_end_isolated(feeding)) ||
           std::ranges::any_of(find_sibling_records(records, *record), is_less_disturbed);
  });
}

FailureSide get_failure_side(const TerminalRecord& failed, const FarBreakers& side) {
  return failed.end.failure_sides[side.terminal == failed.terminal ? 0 : 1];
}

/// `breaker` is in the substation of `config`, at an end of the branch in front of `side`.
FarConnection find_side_connection(TerminalId breaker, bool is_closed, const FarBreakers& side,
                                   const TerminalRecord& failed, const SubstationConfig& config,
                                   std::span<const TerminalRecord> records) {
  if (get_failure_side(failed, side) == FailureSide::omitted) {
    return FarConnection::separated;
  }
  for (const ZoneConfig& branch : config.zones) {
    if (std::ranges::count(branch.terminals, side.terminal, &ZoneTerminal::terminal) == 0) {
      continue;
    }
    for (const ZoneEnd& end : branch.get_ends()) {
      if (const auto match = std::ranges::find(end.breakers, breaker); match != end.breakers.end()) {
        const TerminalRecord& record =
            records[find_terminal_index(config, end.terminals[match - end.breakers.begin()])];
        return find_connection(get_failure_side(failed, side), failed.end, record.end, is_closed,
                               branch.get_ends().size() == 2);
      }
    }
  }
  return FarConnection::connected;
}

/// Parallel lines can share a far breaker, which then trips unless both sides omit it.
void omit_far_breakers(const ZoneConfig& zone, const TerminalRecord& failed, BreakerSelection& breakers) {
  const auto is_omitted = [&](const ZoneTerminal& breaker) {
    const auto has_breaker = [&](const FarBreakers& side) {
      return std::ranges::count(side.breakers, breaker.terminal) > 0;
    };
    return std::ranges::any_of(zone.get_far_breakers(), has_breaker) &&
           std::ranges::all_of(zone.get_far_breakers(), [&](const FarBreakers& side) {
             return !has_breaker(side) || get_failure_side(failed, side) == FailureSide::omitted;
           });
  };
  breakers.erase(std::remove_if(breakers.begin(), breakers.end(), is_omitted), breakers.end());
}

void omit_healthy_busbars(const ZoneConfig& zone, const Evidence& evidence, BreakerSelection& breakers) {
  const auto tagged = std::ranges::find_if(evidence.records, [&](const TaggedRecord& candidate) {
    return candidate.record.has_flag(TerminalFlag::breaker_failed) == (zone.kind == ZoneKind::breaker_failure);
  });
  const std::bitset<kMaxBusbarBays> mask(tagged != evidence.records.end() ? tagged->record.omitted_breakers.mask : ~0U);
  const auto is_omitted = [&](const ZoneTerminal& breaker) {
    const std::size_t index =
        std::ranges::find(*zone.busbar_breakers, breaker.terminal) - zone.busbar_breakers->begin();
    return index < std::min(zone.busbar_breakers->size(), mask.size()) && mask[index];
  };
  breakers.erase(std::remove_if(breakers.begin(), breakers.end(), is_omitted), breakers.end());
}

/// Each far end of a dead station has selected among its own breakers.
void omit_isolated_far_ends(const ZoneConfig& zone, const Evidence& evidence, BreakerSelection& breakers) {
  for (const FarTerminal& far : zone.dead_station->far_terminals) {
    const auto tagged = std::ranges::find(evidence.records, far.terminal,
                                          [](const TaggedRecord& candidate) { return candidate.record.terminal; });
    std::uint32_t mask = tagged != evidence.records.end() ? tagged->record.omitted_breakers.mask : 0;
    for (const ZoneTerminal& breaker : zone.breakers) {
      if (breaker.substation == far.substation && (std::exchange(mask, mask >> 1U) & 1U) != 0) {
        breakers.erase(std::remove(breakers.begin(), breakers.end(), breaker), breakers.end());
      }
    }
  }
}

}  // namespace

bool is_part_balanced(const ZoneSettings& settings, ZoneRecords records) {
  return any_core_choice(records, [&](const auto& choice) {
    return std::ranges::all_of(std::array{0, 1, 2}, [&](std::size_t phase) {
      IntegerPhasor sum;
      std::int64_t largest = 0;
      std::int64_t tolerance = settings.pickup_milli_pu * kCurrentUnitsPerPu / 2000;
      for (const PhaseCurrents* currents : choice) {
        sum += decode_phase(*currents, phase);
        largest = std::max(largest, compute_magnitude(decode_phase(*currents, phase)));
        tolerance += std::abs(currents->charging_bound * get_scale(*currents));
      }
      return compute_magnitude(sum) <= tolerance + largest * kBayErrorPercent / 100;
    });
  });
}

void check_decision(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence) {
  for (const TerminalId breaker : decision.breakers) {
    check_invariant(std::ranges::count(zone.breakers, breaker, &ZoneTerminal::terminal) > 0,
                    "a decision for zone {} names the foreign breaker {}", to_underlying(zone.id),
                    to_underlying(breaker));
  }
  check_invariant(evidence.records.size() >= zone.terminals.size(), "a decision for zone {} has {} of {} records",
                  to_underlying(zone.id), evidence.records.size(), zone.terminals.size());
}

FarConnection find_far_connection(const ZoneConfig& zone, const Decision& decision, const Evidence& evidence,
                                  const SubstationConfig& config, std::span<const TerminalRecord> records) {
  if (!zone.far_breakers || zone.terminals.front().substation == config.id) {
    return FarConnection::connected;
  }
  if (records.empty()) {
    return FarConnection::unknown;
  }
  FarConnections connections;
  for (const TerminalId breaker : decision.breakers) {
    const std::size_t index = find_terminal_index(config, breaker);
    if (index == records.size()) {
      continue;
    }
    const bool is_closed = records[index].direction != Direction::open;
    std::optional<FarConnection> closest;
    for (const FarBreakers& side : zone.get_far_breakers()) {
      if (std::ranges::count(side.breakers, breaker) > 0) {
        closest =
            std::min(closest.value_or(FarConnection::separated),
                     find_side_connection(breaker, is_closed, side, evidence.records.front().record, config, records));
      }
    }
    connections.add_breaker(closest.value_or(FarConnection::connected), is_closed);
  }
  return connections.get_common();
}

bool are_disconnectors_proven(const ZoneSettings& settings, ZoneRecords records) {
  if (std::ranges::none_of(
          records, [](const TerminalRecord* record) { return record->end.is_unproven || record->end.is_isolated; })) {
    return true;
  }
  if (records.size() > kMaxBranchTerminals) {
    return false;
  }
  EndRecords connected;
  std::ranges::copy_if(records, std::back_inserter(connected),
                       [](const auto* record) { return !record->end.is_isolated; });
  if (connected.size() < records.size() && !are_omitted_ends_separate(settings, records, connected)) {
    return false;
  }
  if (connected.size() < records.size() && !feeds_fault(settings, connected)) {
    return std::ranges::any_of(records, [&](const TerminalRecord* record) {
      return record->end.is_isolated && feeds_fault(settings, find_sibling_records(records, *record));
    });
  }
  return std::ranges::all_of(connected, [&](const TerminalRecord* record) {
    std::array<EndRecords, 2> sides;
    for (const TerminalRecord* other : connected) {
      sides[other->end.number == record->end.number ? 0 : 1].push_back(other);
    }
    return !record->end.is_unproven || (may_trip_side(settings, sides[0]) && may_trip_side(settings, sides[1]));
  });
}

BreakerSelection select_breakers(const ZoneConfig& zone, const Evidence& evidence) {
  BreakerSelection breakers(zone.breakers.begin(), zone.breakers.end());
  if (zone.dead_station) {
    omit_isolated_far_ends(zone, evidence, breakers);
  } else if (zone.ends) {
    omit_balanced_parts(zone, evidence, breakers);
  } else if (zone.far_breakers) {
    omit_far_breakers(zone, evidence.records.front().record, breakers);
  }
  if (zone.busbar_breakers) {
    omit_healthy_busbars(zone, evidence, breakers);
  }
  return breakers;
}

}  // namespace wabp

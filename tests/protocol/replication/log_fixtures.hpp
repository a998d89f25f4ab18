#pragma once

#include <set>

#include "common/core/config.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {

inline constexpr NodeId kSubstation{0};
inline constexpr NodeId kPrimary{1};
inline constexpr NodeId kStandby{2};
inline constexpr ZoneId kLoggedZone{7};

inline AreaConfig make_log_area() {
  return {.masters = {kPrimary, kStandby}, .witnesses = {kSubstation}, .substations = {kSubstation}};
}

inline MasterConfig make_log_master(NodeId id) {
  return {
      .id = id, .area = make_log_area(), .zones = {{.id = kLoggedZone, .breakers = {{TerminalId{1}, kSubstation}}}}};
}

inline SubstationConfig make_log_substation() {
  return {.id = kSubstation, .areas = {make_log_area()}, .zones = {{.id = kLoggedZone}}};
}

inline Decision make_numbered_decision(int number) {
  return {.window = {kLoggedZone, 1, Tick{number * 1ms}}, .breakers = {TerminalId{1}, TerminalId{2}}};
}

inline DecisionEntry make_decision_entry(NodeId master, int number) {
  return {.master = master, .decision = make_numbered_decision(number)};
}

inline CommandEntry make_command_entry(int number, Verdict verdict = Verdict::executed) {
  return {
      .substation = kSubstation, .master = kPrimary, .decision = make_numbered_decision(number), .verdict = verdict};
}

inline std::set<ByteVector> get_entry_set(std::span<const LogEntry> entries) {
  std::set<ByteVector> encoded_entries;
  for (const LogEntry& entry : entries) {
    encoded_entries.insert(encode_entry(entry));
  }
  return encoded_entries;
}

}  // namespace wabp

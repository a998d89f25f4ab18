#pragma once

#include "common/wire/datagram.hpp"
#include "testbed/record/run_record.hpp"
#include "testbed/record/traffic_recorder.hpp"

namespace wabp {

// Three substations in a row, which are also the witnesses, and two masters.
inline constexpr NodeId kWest{0};
inline constexpr NodeId kMiddle{1};
inline constexpr NodeId kEast{2};
inline constexpr NodeId kPrimary{3};
inline constexpr NodeId kStandby{4};
inline constexpr ZoneId kWestLine{0};
inline constexpr ZoneId kEastLine{1};
/// The failure of the west line's breaker in the middle substation.
inline constexpr ZoneId kBreakerFailure{2};
inline constexpr Epoch kPrimaryEpoch{10};
inline constexpr Epoch kStandbyEpoch{13};
inline constexpr Tick kStart{1'000'000s};
inline constexpr Duration kPathDelay = 4ms;

inline Topology make_test_topology() {
  const std::vector<ZoneTerminal> west{{TerminalId{0}, kWest}, {TerminalId{1}, kMiddle}};
  const std::vector<ZoneTerminal> east{{TerminalId{2}, kMiddle}, {TerminalId{3}, kEast}};
  return {.areas = {{.masters = {kPrimary, kStandby},
                     .witnesses = {kWest, kMiddle, kEast},
                     .substations = {kWest, kMiddle, kEast}}},
          .zones = {{.id = kWestLine, .name = "west-line", .terminals = west, .breakers = west},
                    {.id = kEastLine, .name = "east-line", .terminals = east, .breakers = east},
                    {.id = kBreakerFailure,
                     .name = "failure-t1",
                     .kind = ZoneKind::breaker_failure,
                     .terminals = {west[1]},
                     .breakers = {west[0], east[0]}}},
          .node_names = {"west", "middle", "east", "primary", "standby"},
          .terminal_names = {"t0", "t1", "t2", "t3"}};
}

/// Passes single messages to a TrafficRecorder as encoded datagrams.
struct RecordedNetwork {
  void send_message(NodeId source, NodeId destination, const Message& message, Timestamp sent_at,
                    const InjectedConditions& conditions = {.delay = kPathDelay}) {
    std::array<std::uint8_t, kMaxDatagramSize> bytes{};
    Encoder encoder(bytes);
    encoder.write(DatagramHeader{.sender = source, .receiver = destination, .sent_at = sent_at + clock_offset});
    encoder.write(message);
    recorder.record_datagram({source, ByteSpan(bytes).first(encoder.get_size() + kMacSize), sent_at,
                              conditions.is_cut ? std::nullopt : std::optional(sent_at + conditions.delay),
                              conditions});
  }

  void send_grant(NodeId witness, Epoch epoch, Timestamp from, Timestamp until) {
    send_message(witness, kPrimary,
                 Grant{.witnesses = {.members = {kWest, kMiddle, kEast}},
                       .epoch = epoch,
                       .from = from,
                       .until = until,
                       .cause = HandoverCause::holder_silent},
                 from);
  }

  void send_claim(NodeId master, Epoch epoch, Timestamp from, Timestamp until) {
    send_message(master, kWest, Bid{.epoch = epoch, .holds_authority = true, .held_until = until}, from);
  }

  /// Of every sender.
  Duration clock_offset{};
  Topology topology = make_test_topology();
  TrafficRecorder recorder{topology};
};

}  // namespace wabp

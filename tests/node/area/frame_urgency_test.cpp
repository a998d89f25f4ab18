#include <gtest/gtest.h>
#include <set>

#include "common/wire/frame_decoder.hpp"
#include "node/area_harness/area_harness.hpp"
#include "protection/measurement/record_encoding.hpp"

namespace wabp {
namespace {

/// Calls `visit(tick, record)` for each record in the frames of `datagram`.
template <class Visitor>
void for_each_record(ByteSpan datagram, Visitor visit) {
  static FrameDecoder decoder;
  Message message;
  for (MessageReader reader(datagram); reader.read_message(message) && std::holds_alternative<Frame>(message);) {
    EXPECT_TRUE(decoder.decode_frame(std::get<Frame>(message), [&](Tick tick, std::span<const TaggedRecord> records) {
      std::ranges::for_each(records, [&](const TaggedRecord& tagged) { visit(tick, tagged.record); });
    }));
  }
}

bool has_sparse_frame(ByteSpan datagram) {
  Message message;
  const Frame* frame = MessageReader(datagram).read_message(message) ? std::get_if<Frame>(&message) : nullptr;
  return frame != nullptr && frame->kind == FrameKind::sparse;
}

/// Returns the holder's decision when it loses the first `loss_count` copies of each picked-up frame.
DecisionEntry decide_with_loss(int loss_count) {
  AreaHarness harness("[[event]]\nat_ms = 400\naction = 'fault'\ntype = 'abc'\n");
  const NodeId holder = harness.get_holder();
  std::map<std::pair<NodeId, Timestamp>, int> copy_counts;
  harness.alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    bool is_picked_up = false;
    for_each_record(datagram, [&](Tick, const TerminalRecord& record) { is_picked_up |= record.is_picked_up(); });
    const DatagramHeader header = decode_header(datagram).value();
    if (is_picked_up && header.receiver == holder && copy_counts[{header.sender, header.sent_at}]++ < loss_count) {
      datagram.clear();
    }
  };
  harness.run_for(500ms);
  return harness.read_entries<DecisionEntry>(holder).at(0);
}

TEST(FrameUrgency, LossOfOneCopyOfEachFaultFrameDoesNotDelayTheDecision) {
  EXPECT_EQ(decide_with_loss(1).evidence_at, decide_with_loss(0).evidence_at);
  EXPECT_GT(decide_with_loss(2).evidence_at, decide_with_loss(0).evidence_at);
}

TEST(FrameUrgency, IntermittentPickupLosesNoTickThatIdleSubstationsSend) {
  AreaHarness harness("");
  const NodeId substation = harness.area.substations.back();
  std::map<NodeId, std::set<Tick>> sent_ticks;
  harness.alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    const NodeId sender = decode_header(datagram).value().sender;
    for_each_record(datagram, [&](Tick tick, const TerminalRecord&) { sent_ticks[sender].insert(tick); });
  };
  // The ripple of the phasors at 48.5 Hz.
  harness.get_host(substation).alter_measurement = [start = harness.now](Measurement& measurement) {
    measurement.buses.front().voltage[0] *= 1 + 0.015 * std::sin(0.61 * to_milliseconds(measurement.tick - start));
  };
  harness.run_for(1s);
  const std::set<Tick> idle_ticks = sent_ticks[harness.area.substations.front()];
  harness.run_for(20ms);
  ASSERT_NEAR(idle_ticks.size(), 60, 1);
  ASSERT_GT(sent_ticks[substation].size(), 100);
  EXPECT_TRUE(std::ranges::includes(sent_ticks[substation], idle_ticks));
}

TEST(FrameUrgency, OpenEndOfAnEnergizedLineSendsEachTickAtOnce) {
  AreaHarness harness(
      "[[event]]\nat_ms = 100\naction = 'open_end'\ntarget = 'terminal:stub'\nduration_ms = 900\n"
      "[[event]]\nat_ms = 400\naction = 'fault'\nelement = 'transformer'\n"
      "[[event]]\nat_ms = 900\naction = 'fault'\nname = 'stub'\n");
  harness.run_for(560ms);
  std::set<TerminalId> open_ends;
  std::map<TerminalId, Duration> max_ages;
  harness.alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    const Timestamp sent_at = decode_header(datagram).value().sent_at;
    for_each_record(datagram, [&](Tick tick, const TerminalRecord& record) {
      max_ages[record.terminal] = std::max(max_ages[record.terminal], sent_at - tick);
    });
    Message message;
    if (MessageReader(datagram).read_message(message) && std::holds_alternative<MasterHeartbeat>(message)) {
      const OpenEndList& ends = std::get<MasterHeartbeat>(message).open_ends;
      open_ends.insert(ends.begin(), ends.end());
    }
  };
  harness.run_for(55ms);
  ASSERT_EQ(open_ends.size(), 1);
  for (const auto& [terminal, max_age] : max_ages) {
    EXPECT_EQ(max_age < 2ms, open_ends.contains(terminal)) << "terminal " << to_underlying(terminal);
  }
}

TEST(FrameUrgency, EndsStopExchangingRecordsAfterTheCommandsDeadlineAlthoughTheFaultLasts) {
  AreaHarness harness("[[event]]\nat_ms = 400\naction = 'fault'\ntype = 'abc'\n");
  const Timestamp inception = harness.now + 400ms;
  Timestamp last_sent_at;
  harness.alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    if (datagram[kHeaderSize] == FarEndRecord::kTypeCode) {
      last_sent_at = decode_header(datagram).value().sent_at;
    }
  };
  harness.run_for(445ms);
  const DecisionEntry decision = harness.read_entries<DecisionEntry>(harness.get_holder()).at(0);
  EXPECT_GT(last_sent_at, inception);
  EXPECT_LE(last_sent_at, decision.evidence_at + harness.area.timing.command_deadline + 5ms);
}

/// The parameter is the number of consecutive datagrams that are lost.
class LostFrameTest : public testing::TestWithParam<int> {};

TEST_P(LostFrameTest, MasterGetsTheRecordsAgain) {
  AreaHarness harness("[[event]]\nat_ms = 400\naction = 'fault'\n");
  harness.run_for(460ms);
  const Tick start = to_tick(harness.now);
  const NodeId substation = harness.area.substations.back();
  std::map<TerminalId, std::set<Tick>> received_ticks;
  int loss_count = 0;
  harness.alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    const DatagramHeader header = decode_header(datagram).value();
    if (header.sender != substation || header.receiver != harness.area.masters[0]) {
      return;
    }
    if (header.sent_at >= start + 16ms && datagram[kHeaderSize] == Frame::kTypeCode && loss_count++ < GetParam()) {
      datagram.clear();
    }
    for_each_record(datagram,
                    [&](Tick tick, const TerminalRecord& record) { received_ticks[record.terminal].insert(tick); });
  };
  harness.run_for(100ms);
  ASSERT_FALSE(received_ticks.empty());
  for (const auto& [terminal, ticks] : received_ticks) {
    EXPECT_EQ(std::distance(ticks.lower_bound(start), ticks.lower_bound(start + 64ms)), 64);
  }
}

INSTANTIATE_TEST_SUITE_P(BurstLengths, LostFrameTest, testing::Values(1, 2, 4));

TEST(FrameUrgency, MasterGetsEachIdleTickOfLostFramesOnceInASparseFrame) {
  AreaHarness harness("[[event]]\nat_ms = 400\naction = 'fault'\n");
  harness.run_for(476ms);
  const Tick start = to_tick(harness.now);
  std::map<TerminalId, std::vector<Tick>> sparse_ticks;
  harness.alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    const DatagramHeader header = decode_header(datagram).value();
    if (header.sender != harness.area.substations.back() || header.receiver != harness.area.masters[0]) {
      return;
    }
    if (has_sparse_frame(datagram)) {
      for_each_record(datagram,
                      [&](Tick tick, const TerminalRecord& record) { sparse_ticks[record.terminal].push_back(tick); });
    } else if (header.sent_at < start + 48ms) {
      datagram.clear();
    }
  };
  harness.run_for(100ms);
  ASSERT_FALSE(sparse_ticks.empty());
  for (const auto& [terminal, ticks] : sparse_ticks) {
    EXPECT_LE(ticks.front(), get_next_idle_tick(start));
    EXPECT_GE(ticks.back(), start + 16ms);
    for (std::size_t index = 1; index < ticks.size(); ++index) {
      EXPECT_EQ(ticks[index], get_next_idle_tick(ticks[index - 1]));
    }
  }
}

/// Gives the substation's first bus so many idle feeders that a period takes several datagrams.
void add_idle_feeders(AreaHarness::Host& host) {
  SubstationConfig& config = host.substation_config;
  ZoneConfig& zone = *std::ranges::find(config.zones, ZoneKind::bus, &ZoneConfig::kind);
  const BusId bus = std::ranges::find(config.terminals, zone.terminals.front().terminal, &TerminalConfig::id)->bus;
  for (std::uint32_t id = 10'000; zone.terminals.size() < kMaxZoneTerminals; ++id) {
    config.terminals.push_back({.id = TerminalId{id}, .kind = TerminalKind::feeder, .bus = bus});
    zone.terminals.push_back({TerminalId{id}, config.id});
  }
  host.alter_measurement = [&config](Measurement& measurement) {
    TerminalMeasurement idle{{.is_valid = true}};
    if (measurement.terminals.front().second_core) {
      idle.second_core = {.is_valid = true};
    }
    measurement.terminals.resize(config.terminals.size(), idle);
  };
}

TEST(FrameUrgency, StreamSendsEveryTickOfEveryTerminalAndRepeatsOnlyLineEnds) {
  AreaHarness harness("[[event]]\nat_ms = 900\naction = 'fault'\ntype = 'abc'\nresistance_ohm = 0\n");
  for (const NodeId substation : harness.area.substations) {
    harness.kill_node(substation);
    add_idle_feeders(harness.get_host(substation));
    harness.start_node(substation);
  }
  std::map<std::pair<NodeId, TerminalId>, std::map<Tick, int>> copy_counts;
  harness.alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    if (const DatagramHeader header = decode_header(datagram).value();
        header.receiver == harness.area.masters[0] && !has_sparse_frame(datagram)) {
      for_each_record(datagram, [&](Tick tick, const TerminalRecord& record) {
        ++copy_counts[{header.sender, record.terminal}][tick];
      });
    }
  };
  const Tick start = to_tick(harness.now);
  harness.run_for(1100ms);
  std::size_t repeated_count = 0;
  for (const auto& [source, counts] : copy_counts) {
    EXPECT_EQ(std::distance(counts.lower_bound(start + 1000ms), counts.lower_bound(start + 1050ms)), 50);
    const bool is_repeated = std::ranges::any_of(counts, [](const auto& entry) { return entry.second == 2; });
    EXPECT_FALSE(is_repeated && source.second >= TerminalId{10'000});
    repeated_count += is_repeated ? 1 : 0;
  }
  EXPECT_GE(repeated_count, 2);
}

/// Returns the urgency of a line end of reactance 0.1 pu in each tick of a cycle in which its voltage and its current
/// in phase A change by these amounts. The end has `terminal_count` terminals, and `circulating_pu` passes between two.
std::vector<Urgency> detect_urgencies(Phasor voltage_change, Phasor current_change, std::uint32_t terminal_count = 1,
                                      Phasor circulating_pu = {}) {
  SubstationConfig config;
  config.buses.resize(1);
  ZoneConfig& zone = config.zones.emplace_back(ZoneConfig{.kind = ZoneKind::line});
  for (std::uint32_t id = 0; id < terminal_count; ++id) {
    config.terminals.push_back({.id = TerminalId{id}, .kind = TerminalKind::line, .remote_substations = {NodeId{9}}});
    config.terminals.back().impedance = {.reactance_pu = 0.1, .zero_sequence_reactance_pu = 0.1};
    zone.terminals.push_back({TerminalId{id}, config.id});
  }
  UrgencyDetector detector(config);
  Measurement measurement{.buses = {{.voltage = {1.0, 1.0, 1.0}}}};
  measurement.terminals.resize(terminal_count);
  std::vector<TerminalRecord> records(terminal_count);
  std::vector<Urgency> urgencies;
  for (int index = -300; index < 20; ++index) {
    const double share = std::max(index + 1, 0) / 20.0;
    measurement.tick += 1ms;
    measurement.buses[0].voltage[0] = 1.0 + share * voltage_change;
    records.back().currents = encode_currents<std::int16_t>({-share * circulating_pu}, {});
    records.front().currents = encode_currents<std::int16_t>({share * (current_change + circulating_pu)}, {});
    detector.add_tick(measurement, records);
    urgencies.push_back(detector.get_urgency(0));
  }
  return {urgencies.end() - 20, urgencies.end()};
}

std::ptrdiff_t count_urgent_ticks(const std::vector<Urgency>& urgencies) {
  return std::ranges::count_if(urgencies, [](Urgency urgency) { return urgency >= Urgency::urgent; });
}

TEST(FrameUrgency, StrongFaultIsCriticalAndThenUrgentUntilTheEndsHaveExchangedRecords) {
  std::vector expected(20, Urgency::none);
  std::fill_n(expected.begin(), 12, Urgency::urgent);
  std::fill_n(expected.begin(), 4, Urgency::critical);
  EXPECT_EQ(detect_urgencies(-0.3, {0, -10}), expected);
}

TEST(FrameUrgency, EndWithoutInfeedAndResistiveFaultAreUrgent) {
  EXPECT_EQ(count_urgent_ticks(detect_urgencies(-0.9, {})), 12);
  EXPECT_EQ(count_urgent_ticks(detect_urgencies({0, -0.04}, 0.8)), 12);
}

TEST(FrameUrgency, DistantFaultIsNotUrgentAlthoughItChangesMoreThanAResistiveOne) {
  EXPECT_EQ(count_urgent_ticks(detect_urgencies(-0.08, {0, -1.5})), 0);
}

TEST(FrameUrgency, FaultBehindTheEndIsNotUrgent) { EXPECT_EQ(count_urgent_ticks(detect_urgencies(-0.9, {0, 4})), 0); }

TEST(FrameUrgency, CurrentBetweenTheTwoBreakersOfAnEndIsNotUrgent) {
  EXPECT_EQ(count_urgent_ticks(detect_urgencies(-0.1, {}, 2, {0, -10})), 0);
  EXPECT_EQ(count_urgent_ticks(detect_urgencies(-0.1, {0, -10}, 2, {0, 10})), 12);
}

/// Returns the longest time from a record's tick to its first datagram, in the 40 ms that precede a delayed trip.
std::map<TerminalId, Duration> measure_holds_before_delayed_trip(AreaHarness& harness) {
  harness.run_for(460ms);
  std::map<TerminalId, Duration> max_ages;
  harness.alter_datagram = [&](const std::vector<std::uint8_t>& datagram) {
    const Timestamp sent_at = decode_header(datagram).value().sent_at;
    for_each_record(datagram, [&](Tick tick, const TerminalRecord& record) {
      max_ages[record.terminal] = std::max(max_ages[record.terminal], sent_at - tick);
    });
  };
  harness.run_for(40ms);
  harness.alter_datagram = {};
  return max_ages;
}

TEST(FrameUrgency, OnlyTheFaultedLineSendsEachTickAtOnceDuringATripDelay) {
  AreaHarness harness("[protection]\ntrip_delay_ms = 120\n[[event]]\nat_ms = 400\naction = 'fault'\n");
  const std::map<TerminalId, Duration> max_ages = measure_holds_before_delayed_trip(harness);
  harness.run_for(100ms);
  const ZoneId zone = harness.read_entries<DecisionEntry>(harness.get_holder()).at(0).decision.window.zone;
  const auto& members = harness.plan.zones.at(to_underlying(zone)).terminals;
  ASSERT_GT(max_ages.size(), members.size());
  for (const auto& [terminal, max_age] : max_ages) {
    EXPECT_EQ(max_age<2ms, std::ranges::count(members, terminal, &ZoneTerminal::terminal)> 0)
        << "terminal " << to_underlying(terminal);
  }
}

}  // namespace
}  // namespace wabp

#include <gtest/gtest.h>
#include <set>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

/// The holder alters its commands, and authenticates them with its own keys.
class FaultyMasterTest : public testing::Test, protected AreaHarness {
 protected:
  explicit FaultyMasterTest(const std::string& events = "[[event]]\nat_ms = 100\naction = 'fault'\n")
      : AreaHarness(events) {}

  std::set<Verdict> collect_verdicts(const std::function<void(Command&)>& alter_command) {
    alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
      Message message;
      if (MessageReader(datagram).read_message(message) && std::holds_alternative<Command>(message)) {
        alter_command(std::get<Command>(message));
        datagram = seal_message(decode_header(datagram).value(), message);
      }
    };
    run_for(600ms);
    std::set<Verdict> verdicts;
    for (const NodeId substation : area.substations) {
      for (const CommandEntry& entry : read_entries<CommandEntry>(substation)) {
        verdicts.insert(entry.verdict);
      }
    }
    return verdicts;
  }

  void expect_rejection(Verdict expected, const std::function<void(Command&)>& alter_command) {
    EXPECT_TRUE(collect_verdicts(alter_command).contains(expected));
    EXPECT_EQ(count_remote_trips(), 0);
    EXPECT_GT(std::ranges::count(read_entries<OutcomeEntry>(get_holder()), Outcome::late, &OutcomeEntry::outcome), 0);
  }

 private:
  std::vector<std::uint8_t> seal_message(const DatagramHeader& header, const Message& message) {
    std::vector<std::uint8_t> datagram(kHeaderSize + get_encoded_size(message) + kMacSize);
    Encoder encoder(datagram);
    encoder.write(header);
    encoder.write(message);
    const Key& key = std::ranges::find(get_host(header.sender).keys, header.receiver, &PeerKey::peer)->key;
    encoder.write(compute_mac(key, encoder.get_bytes()));
    return datagram;
  }
};

TEST_F(FaultyMasterTest, UnalteredCommandExecutesOnce) {
  EXPECT_EQ(collect_verdicts([](Command&) {}), (std::set{Verdict::executed, Verdict::duplicate}));
  EXPECT_EQ(count_remote_trips(), 2);
}

TEST_F(FaultyMasterTest, RejectsAStaleEpoch) {
  expect_rejection(Verdict::stale_epoch,
                   [](Command& command) { command.content.epoch = Epoch{to_underlying(command.content.epoch) - 2}; });
}

TEST_F(FaultyMasterTest, RejectsAnEpochThatNoWitnessGranted) {
  expect_rejection(Verdict::unproven_epoch,
                   [](Command& command) { command.content.epoch = Epoch{to_underlying(command.content.epoch) + 2}; });
}

TEST_F(FaultyMasterTest, RejectsAnotherBreakerSet) {
  expect_rejection(Verdict::config_mismatch,
                   [](Command& command) { command.content.decision.breakers.push_back(TerminalId{0}); });
}

TEST_F(FaultyMasterTest, RejectsACommandWithoutTheFarEnd) {
  expect_rejection(Verdict::incomplete_evidence, [](Command& command) { command.content.remote_blocks.clear(); });
}

TEST_F(FaultyMasterTest, RejectsAnAlteredRecord) {
  expect_rejection(Verdict::forged_evidence,
                   [](Command& command) { ++command.content.remote_blocks.front().bytes.back(); });
}

TEST_F(FaultyMasterTest, RejectsABlockOfOtherTicks) {
  expect_rejection(Verdict::forged_evidence,
                   [](Command& command) { ++command.content.remote_blocks.front().tick_offset; });
}

TEST_F(FaultyMasterTest, RejectsAWindowThatTheRecordsDoNotGive) {
  EXPECT_TRUE(collect_verdicts([](Command& command) {
                command.content.decision.window.start += 1ms;
              }).contains(Verdict::rule_not_satisfied));
  EXPECT_EQ(count_remote_trips(), 0);
}

TEST_F(FaultyMasterTest, RejectsACommandPastItsDeadline) {
  expect_rejection(Verdict::past_deadline, [](Command& command) { command.content.deadline -= 13ms; });
}

TEST_F(FaultyMasterTest, RejectsOldRecordsUnderAFreshDeadline) {
  std::map<NodeId, Command> commands;
  alter_datagram = [&](std::vector<std::uint8_t>& datagram) {
    if (Message message; MessageReader(datagram).read_message(message) && std::holds_alternative<Command>(message)) {
      commands[decode_header(datagram).value().receiver] = std::get<Command>(message);
      datagram.clear();
    }
  };
  run_for(200ms);
  alter_datagram = nullptr;
  Host& holder = get_host(get_holder());
  Endpoint endpoint(holder.id, holder.keys, holder, now);
  endpoint.assume_reachable(now);
  ASSERT_EQ(commands.size(), 2);
  for (auto& [target, command] : commands) {
    command.content.deadline = now + 15ms;
    endpoint.send_message(target, command, now);
  }
  run_for(100ms);
  EXPECT_EQ(read_entries<CommandEntry>(commands.begin()->first).at(0).verdict, Verdict::window_closed);
  EXPECT_EQ(count_remote_trips(), 0);
}

class FaultyMasterDeadStationTest : public FaultyMasterTest {
 protected:
  FaultyMasterDeadStationTest()
      : FaultyMasterTest(
            "[protection]\ndead_station_delay_ms = 250\n[[event]]\nat_ms = 200\naction = 'fault'\n"
            "name = 'f'\nelement = 'bus'\n") {
    kill_node(get_terminal(plan, grid.find_fault_terminal("f", 0ms).value()).substation);
  }
};

TEST_F(FaultyMasterDeadStationTest, UnalteredCommandExecutes) {
  EXPECT_TRUE(collect_verdicts([](Command&) {}).contains(Verdict::executed));
  EXPECT_GT(count_remote_trips(), 0);
}

TEST_F(FaultyMasterDeadStationTest, RejectsAWindowThatTheFarEndsReportsDoNotGive) {
  const std::set<Verdict> verdicts =
      collect_verdicts([](Command& command) { command.content.decision.window.start -= 8ms; });
  EXPECT_TRUE(verdicts.contains(Verdict::rule_not_satisfied));
  EXPECT_EQ(count_remote_trips(), 0);
}

}  // namespace
}  // namespace wabp

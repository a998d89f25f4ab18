#include <gmock/gmock.h>

#include "node/area_harness/area_harness.hpp"

namespace wabp {
namespace {

using testing::Each;
using testing::Field;

constexpr const char* kFaultEvent = "[[event]]\nat_ms = 100\naction = 'fault'\ntype = 'ag'\n";

/// The command reaches the substations about 4 ms after the inception, before their interlocks can permit a trip.
class InterlockTest : public testing::Test, protected AreaHarness {
 protected:
  InterlockTest() : AreaHarness(kFaultEvent) {
    for (const NodeId substation : area.substations) {
      for (const NodeId master : area.masters) {
        extra_delays[{substation, master}] = extra_delays[{master, substation}] = -2ms;
      }
      for (const NodeId neighbor : area.substations) {
        extra_delays[{substation, neighbor}] = -2ms;
      }
    }
  }

  /// Applies `alter_reading` to every core for 30 ms, from 5 ms after the inception.
  void alter_later_readings(const std::function<void(CoreMeasurement&, BusMeasurement&)>& alter_reading) {
    for (const NodeId substation : area.substations) {
      get_host(substation).alter_measurement = [=, this](Measurement& measurement) {
        if (measurement.tick < inception + 5ms || measurement.tick > inception + 35ms) {
          return;
        }
        for (TerminalMeasurement& terminal : measurement.terminals) {
          for (BusMeasurement& bus : measurement.buses) {
            alter_reading(terminal, bus);
            alter_reading(terminal.second_core.value(), bus);
          }
        }
      };
    }
  }

  std::vector<CommandEntry> find_commands(Verdict verdict) {
    std::vector<CommandEntry> commands;
    for (const NodeId substation : area.substations) {
      std::ranges::copy_if(read_entries<CommandEntry>(substation), std::back_inserter(commands),
                           [&](const CommandEntry& entry) { return entry.verdict == verdict; });
    }
    return commands;
  }

  const Timestamp inception = now + 100ms;
};

TEST_F(InterlockTest, VerifiedCommandWaitsUntilTheFaultHasPersisted) {
  run_for(600ms);
  const std::vector<CommandEntry> executions = find_commands(Verdict::executed);
  ASSERT_EQ(executions.size(), 2);
  for (const CommandEntry& execution : executions) {
    EXPECT_GE(execution.time, inception + 7ms);
    EXPECT_LE(execution.time, inception + 12ms);
    EXPECT_LE(execution.time - execution.interlock_wait.value, inception + 6ms);
  }
  EXPECT_THAT(find_commands(Verdict::not_persistent), testing::IsEmpty());
  EXPECT_EQ(read_entries<OutcomeEntry>(get_holder()).at(0).outcome, Outcome::on_time);
}

TEST_F(InterlockTest, FarEndsRecordsReleaseTheFirstCommand) {
  run_for(600ms);
  const DecisionEntry decision = read_entries<DecisionEntry>(get_holder()).at(0);
  const std::vector<CommandEntry> executions = find_commands(Verdict::executed);
  ASSERT_EQ(executions.size(), 2);
  for (const CommandEntry& execution : executions) {
    EXPECT_EQ(execution.evidence.tick, decision.evidence.tick);
  }
}

TEST_F(InterlockTest, EndWithoutAnOnsetRepliesBeforeItsCommandArrives) {
  AreaHarness reference(kFaultEvent);
  reference.run_for(600ms);
  const ZoneId zone = reference.read_entries<DecisionEntry>(reference.get_holder()).at(0).decision.window.zone;
  get_host(plan.zones.at(to_underlying(zone)).terminals.at(0).substation).alter_measurement =
      [](Measurement& measurement) {
        for (BusMeasurement& bus : measurement.buses) {
          bus.increment = {};
        }
        for (TerminalMeasurement& terminal : measurement.terminals) {
          terminal.increment = terminal.second_core.value().increment = {};
        }
      };
  for (const NodeId substation : area.substations) {
    for (const NodeId master : area.masters) {
      extra_delays[{substation, master}] = extra_delays[{master, substation}] = 3ms;
    }
  }
  run_for(600ms);
  const std::vector<CommandEntry> executions = find_commands(Verdict::executed);
  ASSERT_EQ(executions.size(), 2);
  for (const CommandEntry& execution : executions) {
    EXPECT_EQ(execution.interlock_wait.value, Duration{});
  }
}

TEST_F(InterlockTest, LaterEvidenceReleasesEndsThatCannotReachEachOther) {
  alter_datagram = [](std::vector<std::uint8_t>& datagram) {
    if (datagram.at(kHeaderSize) == FarEndRecord::kTypeCode) {
      datagram.clear();
    }
  };
  run_for(600ms);
  const DecisionEntry decision = read_entries<DecisionEntry>(get_holder()).at(0);
  const std::vector<CommandEntry> executions = find_commands(Verdict::executed);
  ASSERT_EQ(executions.size(), 2);
  for (const CommandEntry& execution : executions) {
    EXPECT_GE(execution.evidence.tick, decision.evidence.tick + 5ms);
    EXPECT_EQ(execution.deadline, decision.evidence_at + area.timing.command_deadline);
  }
}

TEST_F(InterlockTest, RelayedRecordsReleaseTheFirstCommandWhenTheDirectPathIsSlow) {
  AreaHarness reference(kFaultEvent);
  reference.run_for(600ms);
  const DecisionEntry decision = reference.read_entries<DecisionEntry>(reference.get_holder()).at(0);
  const auto& ends = plan.zones.at(to_underlying(decision.decision.window.zone)).terminals;
  extra_delays[{ends.at(0).substation, ends.at(1).substation}] = 50ms;
  extra_delays[{ends.at(1).substation, ends.at(0).substation}] = 50ms;
  run_for(600ms);
  const std::vector<CommandEntry> executions = find_commands(Verdict::executed);
  ASSERT_EQ(executions.size(), 2);
  for (const CommandEntry& execution : executions) {
    EXPECT_EQ(execution.evidence.tick, decision.evidence.tick);
  }
}

/// Until then, the measurements of the silent end equal those of a pulse.
TEST_F(InterlockTest, EndThatFallsSilentAfterTheDecisionMakesTheOtherEndLate) {
  run_for(inception + 5ms - now);
  const DecisionEntry decision = [&] {
    AreaHarness reference(kFaultEvent);
    reference.run_for(600ms);
    return reference.read_entries<DecisionEntry>(reference.get_holder()).at(0);
  }();
  const NodeId silent_end = plan.zones.at(to_underlying(decision.decision.window.zone)).terminals.at(0).substation;
  alter_datagram = [silent_end](std::vector<std::uint8_t>& datagram) {
    if (decode_header(datagram).value().sender == silent_end) {
      datagram.clear();
    }
  };
  run_for(60ms);
  alter_datagram = {};
  run_for(600ms);
  EXPECT_THAT(find_commands(Verdict::executed), testing::ElementsAre(Field(&CommandEntry::substation, silent_end)));
  EXPECT_THAT(find_commands(Verdict::not_persistent), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(read_entries<OutcomeEntry>(get_holder()).back().outcome, Outcome::late);
}

TEST_F(InterlockTest, WithheldTripIsLateAndStartsNoHandover) {
  const NodeId holder = get_holder();
  alter_later_readings([](CoreMeasurement& core, BusMeasurement& /*bus*/) { core.is_valid = false; });
  run_for(3s);
  EXPECT_EQ(count_remote_trips(), 0);
  EXPECT_EQ(get_holder(), holder);
  const OutcomeEntry outcome = read_entries<OutcomeEntry>(holder).back();
  EXPECT_EQ(outcome.outcome, Outcome::late);
  EXPECT_EQ(outcome.results.size(), 2);
  EXPECT_THAT(as_span(outcome.results), Each(Field(&TargetResult::verdict, Verdict::not_persistent)));
}

TEST_F(InterlockTest, BlockThatArrivesDuringTheWaitPreventsTheTrip) {
  run_for(inception + 5ms - now);
  ASSERT_EQ(submit_order(get_holder(), {.action = OrderAction::block, .scope = OrderScope::area}),
            OrderResult::accepted);
  run_for(100ms);
  EXPECT_EQ(count_remote_trips(), 0);
  const std::vector<CommandEntry> commands = find_commands(Verdict::blocked);
  ASSERT_EQ(commands.size(), 2);
  EXPECT_THAT(commands, Each(Field(&CommandEntry::interlock_wait, Field(&MarkedDuration::value, testing::Gt(0ms)))));
}

TEST_F(InterlockTest, ClockStepDuringTheWaitRejectsTheCommand) {
  run_for(inception + 6ms - now);
  for (const NodeId substation : area.substations) {
    get_host(substation).clock_offset = -20ms;
  }
  run_for(100ms);
  EXPECT_EQ(count_remote_trips(), 0);
  EXPECT_THAT(find_commands(Verdict::bad_clock), testing::SizeIs(testing::Ge(2)));
}

}  // namespace
}  // namespace wabp

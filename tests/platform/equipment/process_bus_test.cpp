#include <net/if.h>
#include <nlohmann/json.hpp>

#include "platform/adapters/iec61850/packet_socket.hpp"
#include "platform/adapters/merging_unit.hpp"
#include "platform/adapters/packet_capture.hpp"
#include "platform/equipment/cluster_test.hpp"
#include "support/station_examples.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;

/// The steady state of the line's two ends from `start` on.
struct LineState {
  Duration start{};
  std::array<Phasor, 2> voltages;
  std::array<Phasor, 2> currents;
};

constexpr Duration kInternalFaultStart = 703ms;
/// Load, a three-phase fault behind the second end, load, a fault on the line, and the line after its trip.
constexpr std::array<LineState, 5> kStates{{{-1h, {1, {1, -0.05}}, {1, -1}},
                                            {2ms, {0.8, 0.2}, {Phasor{1, -12}, Phasor{-1, 12}}},
                                            {100ms, {1, {1, -0.05}}, {1, -1}},
                                            {kInternalFaultStart, {0.5, 0.3}, {Phasor{2, -20}, Phasor{1, -12}}},
                                            {kInternalFaultStart + 70ms, {1, 1}, {0, 0}}}};

class ProcessBusTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (!enter_network_namespace()) {
      GTEST_SKIP() << "cannot create a network namespace";
    }
    create_virtual_links({{"station", "yard"}}, directory.get_path());
  }

  const LineState* find_state(Timestamp time) const {
    return std::prev(std::ranges::upper_bound(kStates, time - start_time, {}, &LineState::start));
  }

  /// A decaying DC offset keeps the current continuous at each change of state.
  PhaseSamples sample_currents(std::size_t end, double sign, Timestamp time) const {
    const LineState* state = find_state(time);
    PhaseSamples samples = sample_balanced_set(sign * state->currents[end], 50, time);
    for (; state != kStates.begin(); --state) {
      const Timestamp changed_at = start_time + state->start;
      const Phasor step = sign * (state->currents[end] - std::prev(state)->currents[end]);
      const double decay = std::exp(-to_milliseconds(time - changed_at) / 40);
      std::ranges::transform(samples, sample_balanced_set(step * decay, 50, changed_at), samples.begin(),
                             std::minus<>());
    }
    return find_state(time)->currents[end] == Phasor{} ? PhaseSamples{} : samples;
  }

  /// Each terminal has a merging unit. A feeder carries the opposite of its line's current.
  std::vector<MergingUnit> make_merging_units() const {
    std::vector<MergingUnit> units;
    const std::int64_t first_sample = read_system_time().time_since_epoch() / 5ms * 24;
    for (const PlanTerminal& terminal : plan.terminals) {
      const std::size_t end = to_underlying(terminal.substation);
      const double sign = terminal.branch ? 1 : -1;
      units.push_back(
          {.sv_id = terminal.config.name,
           .sample_currents = [=, this](Timestamp time) { return sample_currents(end, sign, time); },
           .sample_voltages =
               [=, this](Timestamp time) { return sample_balanced_set(find_state(time)->voltages[end], 50, time); },
           .sample_rate = 4800,
           .asdu_count = 2,
           .next_sample = first_sample});
    }
    return units;
  }

  static EquipmentConfig make_equipment(const SubstationConfig& substation) {
    SampledValuesConfig streams{.interface = "station",
                                .sample_rate = 4800,
                                .max_delay = 500ms,
                                .inputs = {{{.bus = substation.buses[0].name}, substation.terminals[0].name}}};
    for (const TerminalConfig& terminal : substation.terminals) {
      streams.inputs.push_back({{.terminal = terminal.name}, terminal.name});
    }
    return {.sampled_values = streams,
            .goose_trips = GooseTripConfig{.interface = "station", .gocb_ref = substation.name, .dat_set = "Trips"}};
  }
};

TEST_F(ProcessBusTest, SampledValuesGiveAGooseTripForAnInternalFaultOnly) {
  const PacketSocket yard("yard", EtherType::goose);
  start_cluster({0}, make_equipment);
  std::vector<MergingUnit> units = make_merging_units();
  const auto publish_until = [&](Duration end) {
    while (units[0].get_next_frame_time() < start_time + end) {
      std::this_thread::sleep_until(units[0].get_next_frame_time());
      for (MergingUnit& unit : units) {
        yard.send_frame(as_span(unit.encode_next_frame()));
      }
    }
    std::vector<FrameBuffer> goose_frames;
    for (FrameBuffer frame; yard.receive_frame(frame);) {
      goose_frames.push_back(frame);
    }
    return goose_frames;
  };
  const std::vector<FrameBuffer> external_fault_frames = publish_until(kInternalFaultStart);
  const std::vector<FrameBuffer> internal_fault_frames = publish_until(kInternalFaultStart + 1s);

  const CaptureTools tools;
  const auto decode_state_changes = [&](const std::vector<FrameBuffer>& frames) {
    return tools.decode_fields(tools.write_capture(frames), "goose.sqNum == 0",
                               {"goose.gocbRef", "goose.stNum", "goose.boolean"});
  };
  EXPECT_THAT(stop_cluster(), ElementsAre("s0 line1", "s1 line1"));
  EXPECT_THAT(decode_state_changes(external_fault_frames), testing::UnorderedElementsAre("s0|1|0,0", "s1|1|0,0"));
  EXPECT_THAT(decode_state_changes(internal_fault_frames),
              testing::UnorderedElementsAre("s0|2|1,0", "s1|2|1,0", "s0|3|0,0", "s1|3|0,0"));
}

TEST_F(ProcessBusTest, StormIsClearedThroughTheProcessBus) {
  const auto scenario = write_scenario(3000, R"({at_ms = 0, action = "storm", count = 12, duration_ms = 3000})");
  run_program({"wabp", "run", scenario, "--output", get_path("run"), "--process-bus"});
  EXPECT_THAT(directory.read_file("run/nodes/s0000/config.toml"), testing::HasSubstr("[equipment.sampled_values]"));
  EXPECT_THAT(directory.read_file("run/report.json"), testing::HasSubstr(R"("cleared_by": "wabp")"));
}

TEST_F(ProcessBusTest, BreakerAndAHalfStationTripsForAStuckMiddleBreakerAndForAStub) {
  const auto scenario = write_scenario(
      1500,
      R"({at_ms = 100, action = "fault", element_name = "ASH-BEL-1", type = "abc", stuck_breaker_name = "CB02"},
         {at_ms = 1200, action = "switch", name = "DS01", state = "open"},
         {at_ms = 1500, action = "fault", element_name = "ASH_N0", type = "ag"})",
      "case = '" + get_station_example_path("breaker-and-a-half").string() + "'");
  run_program({"wabp", "run", scenario, "--output", get_path("run"), "--process-bus"});
  const auto faults = nlohmann::json::parse(directory.read_file("run/report.json")).at("faults");
  EXPECT_THAT(faults.at(0).at("tripped_breakers").get<std::vector<std::string>>(),
              testing::UnorderedElementsAre("CB01", "CB02", "ASH-BEL-1 at BEL400", "CB03", "ASH-CAR at CAR400"));
  EXPECT_THAT(faults.at(1).at("tripped_breakers").get<std::vector<std::string>>(),
              testing::UnorderedElementsAre("CB01", "CB02"));
  for (const auto& fault : faults) {
    EXPECT_EQ(fault.at("cleared_by"), "wabp");
  }
}

TEST_F(ProcessBusTest, BackupDutyUsesTripInputsAndLockouts) {
  const auto scenario = write_scenario(
      1200,
      R"({at_ms = 100, action = "fault", element_name = "ASH-BEL-1", type = "ag", local_clear_ms = 70, single_pole = true, reclose_after_ms = 250, obeys_lockout = true, permanent = true, fails_at_reclose = true},
         {at_ms = 1000, action = "fault", element_name = "ASH-CAR", type = "ag", local_clear_ms = 70, stuck_breaker_name = "CB03", reclose_after_ms = 200, obeys_lockout = true})",
      "case = '" + get_station_example_path("breaker-and-a-half").string() + "'\n[protection]\ntrip_delay_ms = 256");
  run_program({"wabp", "run", scenario, "--output", get_path("run"), "--process-bus"});
  const auto faults = nlohmann::json::parse(directory.read_file("run/report.json")).at("faults");
  EXPECT_EQ(faults.at(0).at("outcome"), "cleared_by_main");
  EXPECT_THAT(faults.at(0).at("locked_out_breakers"), testing::IsEmpty());
  EXPECT_THAT(faults.at(0).at("tripped_breakers"), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(faults.at(1).at("later_stages").at(0).at("kind"), "breaker_failure");
  EXPECT_LT(faults.at(1).at("clearing_time_ms"), 256);
  EXPECT_THAT(faults.at(1).at("locked_out_breakers"), testing::Not(testing::IsEmpty()));
}

TEST_F(ProcessBusTest, FaultOfADeadStationIsClearedAtItsFarEndsAndHasOneRow) {
  const auto scenario = write_scenario(
      1000,
      R"({at_ms = 0, action = "dc_loss", target = "Fenwick"},
         {at_ms = 300, action = "fault", element_name = "FEN230", type = "ag"})",
      "case = '" + get_station_example_path("ring").string() + "'\n[protection]\ndead_station_delay_ms = 250");
  run_program({"wabp", "run", scenario, "--output", get_path("run"), "--process-bus"});
  const auto fault = nlohmann::json::parse(directory.read_file("run/report.json")).at("faults").at(0);
  EXPECT_THAT(fault.at("tripped_breakers").get<std::vector<std::string>>(),
              testing::UnorderedElementsAre("DAL-FEN at DAL230B", "EAS-FEN at EAS230"));
  EXPECT_EQ(fault.at("later_stages").at(0).at("kind"), "dead_station");
  const auto query_history = [&](std::vector<std::string> arguments) {
    std::filesystem::remove(get_path("output.log"));
    arguments.insert(arguments.end(), {get_path("run"), "--json"});
    run_program(std::move(arguments));
    const std::string output = read_output();
    std::istringstream stream(output.substr(output.find('{')));
    nlohmann::json answer;
    stream >> answer;
    return answer;
  };
  const auto rows = query_history({"wabp", "decisions"}).at("decisions");
  ASSERT_EQ(rows.size(), 1) << rows.dump(1);
  EXPECT_EQ(rows[0].at("zone"), "dead station Fenwick");
  EXPECT_EQ(rows[0].at("outcome"), "on_time");
  EXPECT_EQ(query_history({"wabp", "decisions", "--zone", "FEN230"}).at("decisions"), rows);
  EXPECT_THAT(query_history({"wabp", "explain", rows[0].at("id")}).at("refused_zones").get<std::vector<std::string>>(),
              testing::IsSupersetOf({"FEN230", "DAL-FEN", "EAS-FEN"}));
}

TEST_F(ProcessBusTest, FaultIsClearedOnSeveralHostsAndTheirInterfacesAreRemoved) {
  if (::geteuid() != 0) {
    GTEST_SKIP() << "--process-bus with --hosts needs root";
  }
  const auto scenario = write_scenario(500, R"({at_ms = 100, action = "fault"})");
  const auto hosts_file =
      directory.write_file("hosts", "a 127.0.0.2 master\nb 127.0.0.3 master substation\nc 127.0.0.4\n");
  const auto start_host = [&](const std::string& name) {
    return start_program({"wabp", "run", scenario, "--output", get_path("run/" + name), "--hosts", hosts_file, "--host",
                          name, "--process-bus"});
  };
  for (ChildProcess& host : std::array{start_host("a"), start_host("b"), start_host("c")}) {
    expect_exit_status(host, 0);
  }
  run_program({"wabp", "check", get_path("run")});
  EXPECT_THAT(directory.read_file("run/report.json"), testing::HasSubstr(R"("cleared_by": "wabp")"));
  EXPECT_TRUE(wait_until([] { return ::if_nametoindex("station0") == 0; }));
}

TEST_F(ProcessBusTest, FastRecloseOntoAFaultStartsNoBreakerFailureStage) {
  const auto scenario =
      write_scenario(500, R"({at_ms = 100, action = "fault", reclose_after_ms = 50, permanent = true})");
  run_program({"wabp", "run", scenario, "--output", get_path("run"), "--process-bus"});
  EXPECT_THAT(directory.read_file("run/report.json"), testing::HasSubstr(R"("kind": "reclose")"));
}

}  // namespace
}  // namespace wabp

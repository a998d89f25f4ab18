#include <boost/algorithm/string/replace.hpp>

#include "planning/grid/input_file.hpp"
#include "platform/adapters/iec61850/goose.hpp"
#include "platform/adapters/iec61850/packet_socket.hpp"
#include "platform/adapters/merging_unit.hpp"
#include "platform/adapters/packet_capture.hpp"
#include "platform/equipment/cluster_test.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {
namespace {

/// Substation s0 is wired as examples/scd/calder.scd, and has a line to each of s1 and s2.
class ScdImportTest : public ClusterTest {
 protected:
  static constexpr const char* kScdFile = WABP_SOURCE_DIRECTORY "/examples/scd/calder.scd";
  static constexpr int kSampleRate = 4800;
  static constexpr Duration kFaultStart = 703ms;

  /// The currents are positive from each bus into the line.
  struct GridState {
    Phasor voltage;
    std::array<Phasor, 2> near_currents;
    std::array<Phasor, 2> far_currents;
  };

  /// Load, a fault beyond s2, load, a fault on line1, and the grid after its trip.
  GridState get_state(Timestamp time) const {
    const Duration elapsed = time - start_time;
    if (elapsed >= 2ms && elapsed < 100ms) {
      return {0.6, {Phasor{-1, 4}, Phasor{2, -12}}, {Phasor{1, -4}, Phasor{-2, 12}}};
    }
    if (elapsed < kFaultStart) {
      return {1, {1, 2}, {-1, -2}};
    }
    if (elapsed < kFaultStart + 70ms) {
      return {0.5, {Phasor{2, -20}, Phasor{-1, 5}}, {Phasor{1, -12}, Phasor{1, -5}}};
    }
    return {1, {0, 2}, {0, -2}};
  }

  /// `channels` are in the units of the stream.
  static FrameBuffer encode_stream(const std::string& sv_id, std::uint32_t conf_rev, std::int64_t sample,
                                   const std::vector<Phasor>& channels) {
    const MergingUnit unit{.sample_rate = kSampleRate};
    FrameBuffer values;
    for (const Phasor channel : channels) {
      for (const double value : sample_balanced_set(channel, 50, unit.get_sample_time(sample))) {
        append_sampled_value(values, {static_cast<std::int32_t>(value)});
      }
    }
    const AsduList asdus{{sv_id, static_cast<std::uint16_t>(sample % kSampleRate), conf_rev, 2, as_span(values)}};
    return encode_ethernet_frame({unit.header, as_span(encode_sampled_values(asdus))});
  }

  void publish_sample(const PacketSocket& yard, std::int64_t sample, Timestamp time) const {
    constexpr double kMilliamperes = 1e3 * kAmperesPerPu;
    const GridState state = get_state(time);
    const Phasor voltage = 1e2 * kVoltsPerPu * state.voltage;
    const Phasor first = kMilliamperes * state.near_currents[0];
    const Phasor second = kMilliamperes * state.near_currents[1];
    yard.send_frame(as_span(encode_stream("CAL_MUA", 10001, sample, {first, -second, voltage, -first - second})));
    yard.send_frame(as_span(encode_stream("CAL_MUB", 2, sample, {-first - second, -second, -first / 10.0})));
    for (const std::size_t line : {0, 1}) {
      const Phasor current = kMilliamperes * state.far_currents[line];
      yard.send_frame(as_span(encode_stream(plan.nodes[line + 1].name, 1, sample, {voltage, current, -current})));
    }
  }

  static FrameBuffer join_elements(const std::vector<std::pair<std::uint8_t, FrameBuffer>>& elements) {
    FrameBuffer data;
    for (const auto& [tag, content] : elements) {
      append_element(data, tag, as_span(content));
    }
    return data;
  }

  /// Reports every switch closed, and no trip of the relay.
  static void publish_positions(const PacketSocket& yard, std::uint32_t sq_num) {
    constexpr std::uint8_t kStructureTag = 0xA2;
    using Element = std::pair<std::uint8_t, FrameBuffer>;
    const Element closed{kBitStringDataTag, {6, 0x80}};
    const Element quality{kBitStringDataTag, {3, 0, 0}};
    const Element time{0x91, FrameBuffer(8)};
    const Element flag{kBooleanDataTag, FrameBuffer(1)};
    const Element origin{kStructureTag, join_elements({{0x85, FrameBuffer(1)}, {0x89, {}}})};
    const Element position{kStructureTag, join_elements({origin, closed, quality, time})};
    const auto publish = [&](std::string_view gocb_ref, std::uint32_t conf_rev, const std::vector<Element>& entries) {
      const FrameBuffer data = join_elements(entries);
      const FrameBuffer apdu = encode_goose({.gocb_ref = gocb_ref,
                                             .time_allowed_to_live_ms = 60'000,
                                             .sq_num = sq_num,
                                             .conf_rev = conf_rev,
                                             .num_dat_set_entries = static_cast<std::uint32_t>(entries.size()),
                                             .all_data = as_span(data)});
      yard.send_frame(as_span(encode_ethernet_frame(
          {{.destination = {0x01, 0x0C, 0xCD, 0x01, 0, 1}, .ether_type = EtherType::goose}, as_span(apdu)})));
    };
    publish("BCU1CTRL/LLN0$GO$Pos", 1, {position, position});
    publish("BCU2CTRL/LLN0$GO$Pos", 2, {quality, closed});
    publish("CAL_Q03_CTRL/LLN0$GO$Pos", 3, {closed, quality});
    publish("MAIN1PROT/LLN0$GO$Trip", 1, {{kStructureTag, join_elements({flag, flag, flag, flag, quality, time})}});
    publish("MAIN2PROT/LLN0$GO$Trip", 1, {{kStructureTag, join_elements({flag, flag, flag, flag, quality, time})}});
  }

  /// For s0, `wabp scd` replaces all but `max_delay`, which allows for a slow host.
  static EquipmentConfig make_initial_equipment(const SubstationConfig& substation) {
    SampledValuesConfig streams{.interface = "station", .sample_rate = kSampleRate, .max_delay = 500ms};
    if (substation.name == "s0") {
      return {.sampled_values = streams};
    }
    streams.inputs = {{{.bus = substation.buses[0].name}, substation.name, 1, 0},
                      {{.terminal = substation.terminals[0].name}, substation.name, 1, 3},
                      {{.terminal = substation.terminals[1].name}, substation.name, 1, 6}};
    return {.sampled_values = streams,
            .goose_trips = GooseTripConfig{.interface = "station", .gocb_ref = substation.name, .dat_set = "Trips"}};
  }
};

TEST_F(ScdImportTest, ImportedTablesTripTheFaultedLineOnly) {
  if (!enter_network_namespace()) {
    GTEST_SKIP() << "cannot create a network namespace";
  }
  create_virtual_links({{"station", "yard"}}, directory.get_path());
  const PacketSocket yard("yard", EtherType::goose);
  std::string mapping = read_input_file(WABP_SOURCE_DIRECTORY "/examples/scd/calder.csv");
  for (const auto& [old_name, name] :
       {std::pair("Calder 220kV", "bus0"), {"L2 at", "line1 at"}, {"L3 at", "line2 at"}}) {
    boost::replace_all(mapping, old_name, name);
  }
  write_cluster({0, 0}, make_initial_equipment);
  run_program({"wabp", "scd", kScdFile, "--config", get_path("nodes/s0/config.toml"), "--mapping",
               directory.write_file("mapping.csv", mapping), "--write"});
  start_daemons();

  const MergingUnit clock{.sample_rate = kSampleRate};
  std::int64_t sample = read_system_time().time_since_epoch() / 5ms * 24;
  std::uint32_t sq_num = 0;
  const auto publish_until = [&](Duration end) {
    for (; clock.get_sample_time(sample) < start_time + end; ++sample) {
      std::this_thread::sleep_until(clock.get_sample_time(sample));
      publish_sample(yard, sample, clock.get_sample_time(sample));
      if (sample % (kSampleRate / 20) == 0) {
        publish_positions(yard, sq_num++);
      }
    }
    std::vector<FrameBuffer> frames;
    for (FrameBuffer frame; yard.receive_frame(frame);) {
      frames.push_back(frame);
    }
    return frames;
  };
  const std::vector<FrameBuffer> healthy_frames = publish_until(kFaultStart);
  const std::string healthy_output = read_output();
  const std::vector<FrameBuffer> fault_frames = publish_until(kFaultStart + 1s);

  EXPECT_THAT(stop_cluster(), testing::ElementsAre("s0 line1", "s1 line1"));
  // An input that reads another channel or entry is invalid, or contradicts the other core.
  EXPECT_THAT(healthy_output, testing::Not(testing::HasSubstr("bad_measurement")));
  const CaptureTools tools;
  const auto decode_state_changes = [&](const std::vector<FrameBuffer>& frames) {
    return tools.decode_fields(tools.write_capture(frames), "goose.sqNum == 0 && goose.appid == 0x17",
                               {"eth.dst", "goose.gocbRef", "goose.confRev", "goose.boolean"});
  };
  const std::string header = "01:0c:cd:01:00:17|WABPPROT/LLN0$GO$Trips|7|";
  EXPECT_THAT(decode_state_changes(healthy_frames), testing::ElementsAre(header + "0,0,0,0"));
  EXPECT_THAT(decode_state_changes(fault_frames), testing::ElementsAre(header + "0,0,1,0", header + "0,0,0,0"));
}

TEST_F(ScdImportTest, ExampleIsImportedIntoItsPlanAndAFailureWritesNothing) {
  const std::string grid = WABP_SOURCE_DIRECTORY "/examples/small-grid";
  run_program({"wabp", "plan", grid, "--output", get_path("plan")});
  const std::string config_name = "plan/nodes/Calder/config.toml";
  const std::string planned_config = directory.read_file(config_name);
  const auto import_mapping = [&](const std::filesystem::path& mapping, int expected_exit_status) {
    run_program({"wabp", "scd", kScdFile, "--config", get_path(config_name), "--mapping", mapping, "--interface",
                 "eth1", "--write"},
                expected_exit_status);
  };
  std::filesystem::remove(get_path("output.log"));
  run_program({"wabp", "scd", "--template", "--config", get_path(config_name)});
  import_mapping(directory.write_file("template.csv", read_output()), 2);
  EXPECT_THAT(read_output(), testing::HasSubstr(R"(current "L3 at Calder 220kV" has no row with a source)"));
  EXPECT_EQ(directory.read_file(config_name), planned_config);

  import_mapping(WABP_SOURCE_DIRECTORY "/examples/scd/calder.csv", 0);
  run_program({"wabp", "plan", "--verify", get_path("plan"), "--output", get_path("plan")});
  EXPECT_THAT(directory.read_file(config_name), testing::HasSubstr(R"(second_sv_id = "CAL_MUB")"));
}

}  // namespace
}  // namespace wabp

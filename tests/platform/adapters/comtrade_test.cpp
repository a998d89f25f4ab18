#include <fmt/core.h>
#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>

#include "common/core/errors.hpp"
#include "platform/adapters/comtrade/comtrade_reader.hpp"
#include "platform/adapters/comtrade/comtrade_writer.hpp"
#include "platform/adapters/comtrade/replay_source.hpp"
#include "platform/adapters/iec61850/goose_position_source.hpp"
#include "platform/adapters/merging_unit.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

using boost::replace_all_copy;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsNan;

const std::string configuration_1999 =
    "North,relay,1999\n2,1A,1D\n1,IA,A,,A,0.5,1,0,-32767,32767,400,5,S\n1,52a,,,0\n50\n1\n1000,3\n"
    "02/01/2020,00:00:01.500000\n02/01/2020,00:00:01.501000\nASCII\n1\n";
const std::string ascii_data = "1,0,10,1\n2,1000,-4,0\n3,2000,,1\n";

class ComtradeTest : public testing::Test {
 protected:
  ComtradeRecord read_pair(const std::string& configuration, const std::string& data = ascii_data) const {
    directory.write_file("record.DAT", data);
    return read_comtrade(directory.write_file("record.Cfg", configuration));
  }

  static void expect_reference_content(const ComtradeRecord& record) {
    using namespace std::chrono;
    EXPECT_EQ(record.start_time, sys_days(2020y / January / 2) + 1500ms);
    EXPECT_THAT(record.sample_offsets, ElementsAre(0ms, 1ms, 2ms));
    EXPECT_THAT(record.analog_channels.at(0).values, ElementsAre(480, -80, IsNan()));
    EXPECT_THAT(record.status_channels.at(0).values, ElementsAre(true, false, true));
    EXPECT_THAT(record.notes, testing::IsEmpty());
  }

  template <class Value>
  static std::string make_binary_data(Value missing_value, std::int32_t first_timestamp = 0) {
    std::string data;
    const auto append_value = [&](auto value) { data.append(reinterpret_cast<const char*>(&value), sizeof value); };
    for (std::int32_t sample = 0; sample < 3; ++sample) {
      append_value(std::array{sample + 1, first_timestamp + 1000 * sample});
      append_value(std::array<Value, 3>{10, -4, missing_value}[sample]);
      append_value(static_cast<std::uint16_t>(sample != 1));
    }
    return data + "\x1A\x1A\x1A";
  }

  TemporaryDirectory directory;
};

TEST_F(ComtradeTest, ReadsEachSpellingOfTheConfiguration) {
  const std::vector<std::pair<std::string, std::string>> replacements{
      {"\n", "\r\n\r\n"},       {",", " , "},
      {"1999", "1997"},         {"1999", "2013"},
      {"1A,1D", "1a,1d"},       {"ASCII\n1\n", "ascii\n\x1A\x1A"},
      {"1000,3", "1.0E+03,3"},  {"1\n1000,3", "0\n0,3"},
      {".500000", ".5"},        {"1,0,-32767,32767", "1,,,"},
      {"North", "\xEF\xBB\xBF"}};
  for (const auto& [from, to] : replacements) {
    SCOPED_TRACE(to);
    expect_reference_content(read_pair(replace_all_copy(configuration_1999, from, to)));
  }
}

TEST_F(ComtradeTest, ReadsTheFormatOf1991) {
  expect_reference_content(
      read_pair("North,1\n2,1A,1D\n1,IA,A,,A,40,80,0,-999,999\n1,52a,0\n50\n1\n1000,3\n"
                "01/02/20,00:00:01.5\n01/02/20,00:00:01.501\nASCII\n",
                replace_all_copy(ascii_data, ",,", ",999999,")));
}

TEST_F(ComtradeTest, ReadsEachEncodingFromAPairAndFromACombinedFile) {
  const std::map<std::string, std::string> encodings{{"ASCII", ascii_data},
                                                     {"BINARY", make_binary_data<std::int16_t>(INT16_MIN)},
                                                     {"BINARY32", make_binary_data<std::int32_t>(INT32_MIN)},
                                                     {"FLOAT32", make_binary_data<float>(NAN)}};
  for (const auto& [name, data] : encodings) {
    SCOPED_TRACE(name);
    const std::string configuration = replace_all_copy(configuration_1999, "ASCII", name);
    expect_reference_content(read_pair(configuration, data));
    expect_reference_content(read_comtrade(directory.write_file(
        "record.CFF",
        fmt::format("--- file type: CFG ---\n{}--- file type: HDR ---\nNotes\n--- file type: DAT {}: {} ---\r\n{}",
                    configuration, name, data.size(), data))));
  }
}

TEST_F(ComtradeTest, ReadsTimesWithSpacesAroundAColon) {
  expect_reference_content(read_pair(replace_all_copy(configuration_1999, ":", " : "), ascii_data));
}

TEST_F(ComtradeTest, ReadsSectionHeadersWithoutAColon) {
  expect_reference_content(read_comtrade(directory.write_file(
      "record.cff",
      fmt::format("--- file type CFG ---\n{}--- file type DAT ASCII ---\n{}", configuration_1999, ascii_data))));
}

TEST_F(ComtradeTest, EachSampleFollowsItsOwnRate) {
  EXPECT_THAT(
      read_pair(replace_all_copy(configuration_1999, "1\n1000,3", "2\n1000,2\n50,3"), "1,,10,1\n2,,-4,0\n3,,,1\n")
          .sample_offsets,
      ElementsAre(0ms, 1ms, 21ms));
}

TEST_F(ComtradeTest, GapInTheTimestampsOverridesTheRateWithANote) {
  const ComtradeRecord record = read_pair(configuration_1999, replace_all_copy(ascii_data, "2000", "3002000"));
  EXPECT_THAT(record.sample_offsets, ElementsAre(0ms, 1ms, 3002ms));
  EXPECT_THAT(record.notes, ElementsAre(HasSubstr("sample 3 (3001 ms after the previous one instead of 1 ms)")));
}

TEST_F(ComtradeTest, RoundedOrUnrelatedTimestampsLeaveTheRateInForce) {
  expect_reference_content(read_pair(configuration_1999, "1,0,10,1\n2,999,-4,0\n3,1998,,1\n"));
  expect_reference_content(read_pair(configuration_1999, "1,0,10,1\n2,0,-4,0\n3,0,,1\n"));
  const ComtradeRecord record = read_pair(configuration_1999, "1,0,10,1\n2,1,-4,0\n3,2,,1\n");
  EXPECT_THAT(record.sample_offsets, ElementsAre(0ms, 1ms, 2ms));
  EXPECT_THAT(record.notes, ElementsAre(HasSubstr("the rate applies")));
}

TEST_F(ComtradeTest, NeitherCoarseNorSingleCorruptTimestampsAreGaps) {
  std::string data;
  for (int index = 0; index <= 96; ++index) {
    const long timestamp = index == 30 ? 9'000'000 : 1000 * std::lround(index / 0.96 - 1e-6);
    data += fmt::format("{},{},0,0\n", index + 1, index == 70 ? 0 : timestamp);
  }
  const ComtradeRecord record = read_pair(replace_all_copy(configuration_1999, "1000,3", "960,97"), data);
  EXPECT_NEAR(to_milliseconds(record.sample_offsets.back()), 100, 1e-5);
}

TEST_F(ComtradeTest, ExtraRowsAreIgnoredWithANote) {
  const std::string configuration = replace_all_copy(configuration_1999, "1000,3", "1000,1");
  for (const ComtradeRecord& record :
       {read_pair(configuration), read_pair(replace_all_copy(configuration, "ASCII", "BINARY"),
                                            make_binary_data<std::int16_t>(0) + std::string(100, '\x1A'))}) {
    EXPECT_EQ(record.sample_offsets.size(), 1);
    EXPECT_THAT(record.notes, ElementsAre(HasSubstr("record.DAT: 2 extra row(s) after the 1 samples")));
  }
}

TEST_F(ComtradeTest, ReadsTheMarkersOfMissingValuesOf2013) {
  const std::string configuration = replace_all_copy(configuration_1999, "1999", "2013");
  expect_reference_content(read_pair(configuration, replace_all_copy(ascii_data, ",,", ",99999,")));
  expect_reference_content(read_pair(configuration, replace_all_copy(ascii_data, ",,", ",-3.4028235E38,")));
  expect_reference_content(read_pair(replace_all_copy(configuration, "ASCII", "FLOAT32"),
                                     make_binary_data(std::numeric_limits<float>::lowest())));
}

TEST_F(ComtradeTest, NegativeTimestampsCountFromTheFirstSample) {
  const std::string configuration = replace_all_copy(configuration_1999, "1\n1000,3", "0\n0,3");
  expect_reference_content(read_pair(configuration, "1,-1000,10,1\n2,0,-4,0\n3,1000,,1\n"));
  expect_reference_content(read_pair(replace_all_copy(configuration, "ASCII", "BINARY"),
                                     make_binary_data<std::int16_t>(INT16_MIN, /*first_timestamp=*/-1000)));
}

TEST_F(ComtradeTest, OptionalLinesMayBeEmpty) {
  const ComtradeRecord without_frequency = read_pair(replace_all_copy(configuration_1999, "\n50\n", "\n\n"));
  expect_reference_content(without_frequency);
  EXPECT_EQ(without_frequency.frequency_hz, 0);
  expect_reference_content(read_pair(replace_all_copy(replace_all_copy(configuration_1999, "1\n1000,3", "0\n0,3"),
                                                      "ASCII\n1\n", "ASCII\n\n0,0\n0,0\n")));

  const std::string start = "02/01/2020,00:00:01.500000";
  const std::string trigger = "02/01/2020,00:00:01.501000";
  for (const std::string unset : {"", ",", "00/00/0000,00:00:00.000000", ",00:00:00"}) {
    for (const auto& [has_start, has_trigger] : {std::pair(false, false), {true, false}, {false, true}}) {
      const ComtradeRecord record =
          read_pair(replace_all_copy(replace_all_copy(configuration_1999, start, has_start ? start : unset), trigger,
                                     has_trigger ? trigger : unset));
      EXPECT_EQ(record.start_time.has_value(), has_start) << unset;
      EXPECT_EQ(record.trigger_time.has_value(), has_trigger) << unset;
      EXPECT_THAT(record.sample_offsets, ElementsAre(0ms, 1ms, 2ms));
    }
  }
}

TEST_F(ComtradeTest, ErrorsNameTheFileLineAndValue) {
  const std::vector<std::array<std::string, 3>> cases{
      {"0.5", "x", R"(record.Cfg:3: a (field 6) is "x")"},
      {"2,1A", "3,1A", R"(record.Cfg:2: the channel count (field 1) is "3")"},
      {"02/01", "02/13", R"(record.Cfg:8: the date (field 1) is "02/13/2020")"},
      {",", ";", R"(record.Cfg:1: "North;relay;1999" has 1 comma-separated)"},
      {"1000,3", "1000,4", "record.DAT:3: the text ends here"},
      {"ASCII", "BINARY", "record.DAT: the data end after 31 bytes, in sample 3 of 3"}};
  for (const std::array<std::string, 3>& test_case : cases) {
    EXPECT_THAT([&] { read_pair(replace_all_copy(configuration_1999, test_case[0], test_case[1])); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(test_case[2])));
  }
}

TEST_F(ComtradeTest, WrittenRecordReadsBack) {
  for (const Duration last_offset : {2ms, 17ms}) {
    ComtradeRecord original = read_pair(configuration_1999);
    original.sample_offsets.back() = last_offset;
    original.analog_channels[0].name = "I,\nA";
    write_comtrade(directory.get_path() / "copy.1", original);
    const ComtradeRecord copy = read_comtrade(directory.get_path() / "copy.1.cfg");
    EXPECT_EQ(copy.trigger_time, original.trigger_time);
    EXPECT_EQ(copy.sample_offsets, original.sample_offsets);
    EXPECT_EQ(copy.analog_channels.at(0).name, "I  A");
    EXPECT_THAT(copy.analog_channels[0].values, ElementsAre(DoubleNear(480, 0.01), DoubleNear(-80, 0.01), IsNan()));
    EXPECT_EQ(copy.status_channels.at(0).values, original.status_channels[0].values);
  }
}

TEST_F(ComtradeTest, ReadsRealRecords) {
  const std::filesystem::path records = WABP_SOURCE_DIRECTORY "/../shared/data/comtrade";
  if (!std::filesystem::exists(records)) {
    GTEST_SKIP() << records << " is absent";
  }
  const std::map<std::string, std::size_t> sample_counts{{"1.cfg", 5316},
                                                         {"4.CFG", 2399},
                                                         {"area220_2023_xtz.cfg", 3077},
                                                         {"keating_1999.CFG", 2048},
                                                         {"line220_2020_AG_endA.cfg", 1900},
                                                         {"sample_ascii.cff", 40},
                                                         {"sample_bin.cfg", 5},
                                                         {"sample_float32.cff", 301}};
  for (const auto& [name, sample_count] : sample_counts) {
    EXPECT_THAT(read_comtrade(records / name).analog_channels.at(0).values,
                testing::AllOf(testing::SizeIs(sample_count), testing::Each(testing::Not(IsNan()))))
        << name;
  }
  EXPECT_EQ(read_comtrade(records / "sample_ascii.cff").analog_channels.at(3).values,
            read_comtrade(records / "sample_ascii.cfg").analog_channels.at(3).values);
}

TEST(ReplaySourceTest, HoldsTheFirstPhasorsThenFollowsTheRecordToItsEnd) {
  constexpr Timestamp kStart{1'700'000'000s + 3300us};
  ComtradeRecord record{.analog_channels = {{.unit = "kV"}, {.unit = "A", .skew = 100us}}, .status_channels = {{}}};
  for (Duration offset{}; offset <= 100ms; offset += 250us) {
    record.sample_offsets.push_back(offset);
    record.analog_channels[0].values.push_back(sample_balanced_set(kVoltsPerPu / 1e3, 50, kStart + offset)[0]);
    record.analog_channels[1].values.push_back(
        sample_balanced_set(offset < 50ms ? kAmperesPerPu : 0, 50, kStart + offset + 100us)[0]);
    record.status_channels[0].values.push_back(offset < 50ms);
  }
  ComtradeReplayConfig config{.start_unix_s = 1'700'000'000,
                              .start_offset = 3300us,
                              .inputs = {{{.bus = "bus"}, {1, 1, 1}}, {{.terminal = "line"}, {2, 2, 2}, 1}}};
  ReplaySource source(make_test_station(), config, {"feeder"}, record);
  std::map<Duration, Measurement> measurements;
  for (Duration offset = -50ms; offset < 150ms; offset += 1ms) {
    measurements[offset] = *source.read_measurement(kStart + offset);
  }
  for (const Duration offset : {-50ms, 40ms, 90ms}) {
    const TerminalMeasurement& line = measurements[offset].terminals[0];
    EXPECT_LT(std::abs(measurements[offset].buses[0].voltage[0] - 1.0), 0.002);
    EXPECT_LT(std::abs(line.current[0] - (offset < 50ms ? 1.0 : 0.0)), 0.002);
    EXPECT_EQ(line.is_breaker_closed, offset < 50ms);
  }
  EXPECT_FALSE(measurements[102ms].buses[0].is_valid);

  config.inputs[0].channels[2] = 2;
  EXPECT_THAT(
      [&] { ReplaySource(make_test_station(), config, {"feeder"}, record); },
      testing::ThrowsMessage<InputError>(testing::HasSubstr(R"(channel 2 has the unit "A"; expected V or kV)")));
}

TEST(ReplaySourceTest, DisconnectorWithoutAnInputCountsAsClosed) {
  ComtradeRecord record{.analog_channels = {{.unit = "kV"}, {.unit = "A"}}};
  for (Duration offset{}; offset <= 50ms; offset += 250us) {
    record.sample_offsets.push_back(offset);
    record.analog_channels[0].values.push_back(0);
    record.analog_channels[1].values.push_back(0);
  }
  SubstationConfig station = make_test_station();
  station.terminals[0].disconnectors = {{"Q1"}, {"Q2"}};
  const ComtradeReplayConfig config{.start_unix_s = 1'700'000'000,
                                    .inputs = {{{.bus = "bus"}, {1, 1, 1}}, {{.terminal = "line"}, {2, 2, 2}}}};
  const auto replay = std::make_shared<ReplaySource>(station, config, std::vector<std::string>{"feeder"}, record);
  // No position of Q2 has arrived.
  GoosePositionSource source(station, {{.gocb_ref = "bay", .disconnector = "Q2"}}, replay);
  const TerminalMeasurement& line = source.read_measurement(Timestamp{1'699'999'999s})->terminals[0];
  EXPECT_EQ(line.open_disconnectors, 0);
  EXPECT_EQ(line.unknown_disconnectors, 0b10);
}

TEST(ReplaySourceTest, ReadsASecondCoreFromOtherChannels) {
  constexpr Timestamp kStart{1'700'000'000s};
  ComtradeRecord record{.analog_channels = {{.unit = "kV"}, {.unit = "A"}, {.unit = "kA"}}};
  for (Duration offset{}; offset <= 50ms; offset += 250us) {
    record.sample_offsets.push_back(offset);
    // The frequency is off nominal, so the increments are not 0.
    for (AnalogChannel& channel : record.analog_channels) {
      channel.values.push_back(sample_balanced_set(kAmperesPerPu, 50.5, kStart + offset)[0]);
    }
  }
  ComtradeReplayConfig config{.start_unix_s = 1'700'000'000,
                              .inputs = {{{.bus = "bus"}, {1, 1, 1}}, {{.terminal = "line"}, {2, 2, 2}}}};
  config.inputs[1].second_channels = {3, 3, 3};
  config.inputs[1].second_scale = -2e-3;
  ReplaySource source(make_test_station(), config, {"feeder"}, record);
  EXPECT_EQ(source.read_measurement(kStart)->terminals[0].second_core.value().increment, PhaseSamples{});
  TerminalMeasurement line;
  while (const Measurement* measurement = source.read_measurement(kStart + 45ms)) {
    line = measurement->terminals[0];
  }
  EXPECT_NEAR(std::abs(line.current[0]), 1, 0.02);
  EXPECT_LT(std::abs(line.second_core.value().current[0] + 2.0 * line.current[0]), 1e-5);
  EXPECT_GT(std::abs(line.increment[0]), 0.05);
  EXPECT_NEAR(line.second_core.value().increment[0], -2 * line.increment[0], 1e-9);

  config.inputs[1].second_channels = {3, 3, 2};
  EXPECT_THAT([&] { ReplaySource(make_test_station(), config, {"feeder"}, record); },
              testing::ThrowsMessage<InputError>(HasSubstr("channel 2 in both channels and second_channels")));
}

}  // namespace
}  // namespace wabp

#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "platform/adapters/iec61850/goose_position_source.hpp"
#include "platform/adapters/iec61850/goose_trip_driver.hpp"
#include "platform/adapters/packet_capture.hpp"
#include "platform/adapters/test_station.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;

constexpr Timestamp kStart{1'700'000'000s};

class GooseTripTest : public testing::Test {
 protected:
  GooseTripDriver make_driver(GooseTripDriver::LinkProbe probe_link = {}) {
    return {make_test_station(),
            config,
            {2},
            [this](ByteSpan frame) {
              frames.emplace_back(frame.begin(), frame.end());
              send_times_ms.push_back(to_milliseconds(now - kStart));
              return is_link_up;
            },
            [this] {
              return ClockReading{now + clock_offset, now - kStart};
            },
            std::move(probe_link)};
  }

  void advance_to(GooseTripDriver& driver, Duration time) {
    while (driver.get_next_deadline() - clock_offset < kStart + time) {
      now = std::max(now, driver.get_next_deadline() - clock_offset);
      driver.process_events(now + clock_offset);
    }
    now = kStart + time;
  }

  std::vector<std::string> decode_fields(const std::string& filter, const std::vector<std::string>& fields) const {
    const CaptureTools tools;
    return tools.decode_fields(tools.write_capture(frames), filter, fields);
  }

  GooseTripConfig config{.destination = "01-0C-CD-01-00-2A",
                         .vlan_id = 5,
                         .gocb_ref = std::string(129, 'g'),
                         .dat_set = "WABP/LLN0$Trips",
                         .max_interval = 200ms,
                         .sends_test_frames = true};
  Timestamp now = kStart;
  Duration clock_offset{};
  bool is_link_up = true;
  std::vector<FrameBuffer> frames;
  std::vector<double> send_times_ms;
};

TEST_F(GooseTripTest, OutputHasFailedWhileItsFramesCannotBeSent) {
  GooseTripDriver driver = make_driver();
  advance_to(driver, 1s);
  EXPECT_FALSE(driver.has_failed_output());
  is_link_up = false;
  advance_to(driver, 1s + config.max_interval);
  EXPECT_TRUE(driver.has_failed_output());
  is_link_up = true;
  driver.trip_breaker(TerminalId{7}, now);
  EXPECT_FALSE(driver.has_failed_output());
  is_link_up = false;
  driver.trip_breaker(TerminalId{8}, now);
  EXPECT_TRUE(driver.has_failed_output());
}

TEST_F(GooseTripTest, LinkFailureAndRepairShowBetweenRepetitions) {
  config.max_interval = 60s;
  GooseTripDriver driver = make_driver([this] { return is_link_up; });
  advance_to(driver, 70s);
  frames.clear();
  advance_to(driver, 71s);
  EXPECT_TRUE(frames.empty());
  is_link_up = false;
  advance_to(driver, 71s + 201ms);
  EXPECT_TRUE(driver.has_failed_output());
  is_link_up = true;
  advance_to(driver, 71s + 402ms);
  EXPECT_FALSE(driver.has_failed_output());
  EXPECT_EQ(frames.size(), 2);
}

TEST_F(GooseTripTest, TripIsARetransmittedPulseThatTsharkDecodes) {
  GooseTripDriver driver = make_driver();
  advance_to(driver, 1s);
  send_times_ms.clear();
  driver.trip_breaker(TerminalId{8}, now);
  driver.trip_breaker(TerminalId{8}, now);
  advance_to(driver, 1153ms);
  EXPECT_THAT(send_times_ms, ElementsAre(1000, 1002, 1006, 1014, 1030, 1062, 1126, 1150, 1152));
  EXPECT_THAT(decode_fields("goose.stNum > 1 && vlan.id == 5 && vlan.priority == 4 && eth.dst == 01:0c:cd:01:00:2a",
                            {"goose.stNum", "goose.sqNum", "goose.timeAllowedtoLive", "goose.boolean"}),
              ElementsAre("2|0|50|0,1", "2|1|50|0,1", "2|2|50|0,1", "2|3|50|0,1", "2|4|64|0,1", "2|5|128|0,1",
                          "2|6|256|0,1", "3|0|50|0,0", "3|1|50|0,0"));
}

TEST_F(GooseTripTest, ClockStepsChangeNeitherThePulseNorTheHeartbeat) {
  GooseTripDriver driver = make_driver();
  driver.trip_breaker(TerminalId{8}, now);
  advance_to(driver, 20ms);
  clock_offset = 1h;
  advance_to(driver, 100ms);
  clock_offset = -1h;
  advance_to(driver, 900ms);
  EXPECT_THAT(send_times_ms, ElementsAre(0, 2, 6, 14, 30, 62, 126, 150, 152, 156, 164, 180, 212, 276, 404, 604, 804));
}

TEST_F(GooseTripTest, TestAssertsTheTripOnlyInSimulatedFrames) {
  GooseTripDriver driver = make_driver();
  driver.test_breaker(TerminalId{7}, now);
  advance_to(driver, 10s);
  const auto lines = decode_fields("goose", {"goose.reserve1.s_bit", "goose.simulation", "goose.boolean"});
  EXPECT_THAT(std::set(lines.begin(), lines.end()), ElementsAre("0|0|0,0", "1|1|0,0", "1|1|1,0"));
  EXPECT_EQ(std::ranges::count(lines, "1|1|0,0"), 8);
}

TEST_F(GooseTripTest, TestFramesHaveAControlBlockOfTheirOwn) {
  config.gocb_ref = "WABP/LLN0$GO$Trips";
  config.test_appid = 9;
  GooseTripDriver driver = make_driver();
  driver.test_breaker(TerminalId{7}, now);
  advance_to(driver, 1s);
  const auto lines = decode_fields("goose", {"goose.simulation", "goose.gocbRef", "goose.goID", "goose.appid"});
  EXPECT_THAT(std::set(lines.begin(), lines.end()),
              ElementsAre("0|WABP/LLN0$GO$Trips|WABP/LLN0$GO$Trips|0x0001",
                          "1|WABP/LLN0$GO$TripsTest|WABP/LLN0$GO$TripsTest|0x0009"));
  config.test_gocb_ref = config.gocb_ref;
  EXPECT_THAT([&] { make_driver(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr("equals gocb_ref")));
}

TEST_F(GooseTripTest, TimeQualityFollowsTheClock) {
  GooseTripDriver driver = make_driver();
  advance_to(driver, 1ms);
  driver.set_clock_state(true);
  advance_to(driver, 3ms);
  driver.set_clock_state(false);
  advance_to(driver, 7ms);
  std::vector<std::pair<int, bool>> qualities;
  for (const FrameBuffer& frame : frames) {
    // The quality is the last byte of t, which stNum = 1 follows.
    constexpr std::array<std::uint8_t, 3> kFirstStNum{0x85, 1, 1};
    const auto st_num = std::search(frame.begin(), frame.end(), kFirstStNum.begin(), kFirstStNum.end());
    const ByteSpan apdu = decode_ethernet_frame(as_span(frame), EtherType::goose).value().apdu;
    qualities.emplace_back(*std::prev(st_num), decode_goose(apdu).value().is_clock_synchronized);
  }
  EXPECT_THAT(qualities, ElementsAre(std::pair(0x3F, false), std::pair(0x0A, true), std::pair(0x3F, false)));
}

TEST_F(GooseTripTest, RejectsADataSetThatLacksABreaker) {
  config.terminals = {"line"};
  EXPECT_THAT([&] { make_driver(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(R"(lacks "feeder")")));
}

TEST_F(GooseTripTest, LockoutIsALatchedBooleanOfItsOwnControlBlock) {
  config.lockout_gocb_ref = "lockouts";
  GooseTripDriver driver = make_driver();
  advance_to(driver, 1s);
  const auto decode_lockouts = [&] {
    return decode_fields(R"(goose.gocbRef == "lockouts" && goose.sqNum == 0)", {"goose.datSet", "goose.boolean"});
  };
  driver.set_lockout(TerminalId{7}, false);
  driver.set_lockout(TerminalId{8}, false);
  advance_to(driver, 2s);
  driver.trip_breaker(TerminalId{7}, now);
  driver.set_lockout(TerminalId{7}, true);
  advance_to(driver, 60s);
  driver.set_lockout(TerminalId{7}, false);
  advance_to(driver, 61s);
  EXPECT_THAT(decode_lockouts(),
              ElementsAre("WABP/LLN0$TripsLockout|0,0", "WABP/LLN0$TripsLockout|1,0", "WABP/LLN0$TripsLockout|0,0"));
}

TEST_F(GooseTripTest, LockoutChangeIsDueAtAnEarlierReadingOfTheClock) {
  config.lockout_gocb_ref = "lockouts";
  GooseTripDriver driver = make_driver();
  advance_to(driver, 1s);
  driver.set_lockout(TerminalId{7}, true);
  EXPECT_LE(driver.get_next_deadline(), now - 1us);
}

TEST_F(GooseTripTest, LockoutIsSilentWithoutItsControlBlockAndBeforeItsFirstState) {
  GooseTripDriver driver = make_driver();
  driver.set_lockout(TerminalId{7}, true);
  advance_to(driver, 1s);
  const std::size_t frame_count = std::exchange(frames, {}).size();
  config.lockout_gocb_ref = "lockouts";
  GooseTripDriver starting_driver = make_driver();
  advance_to(starting_driver, 2s);
  EXPECT_EQ(frames.size(), frame_count);
  config.lockout_gocb_ref = config.gocb_ref;
  EXPECT_THROW(make_driver(), InputError);
}

TEST(GooseCodecTest, CountersRollOverToOne) { EXPECT_EQ(increment_goose_counter(0xFFFFFFFF), 1); }

TEST(GooseCodecTest, EntryIndexCountsTheMembersOfStructures) {
  const std::vector<std::uint8_t> all_data{0x85, 1, 0, 0xA2, 8, 0x85, 1, 1, 0xA2, 3, 0x85, 1, 2, 0x85, 1, 3};
  for (std::uint8_t index = 0; index < 4; ++index) {
    EXPECT_EQ(get_goose_entry({.all_data = all_data}, index).content[0], index);
  }
  EXPECT_TRUE(get_goose_entry({.all_data = all_data}, 4).content.empty());
}

TEST(GooseCodecTest, DecodesRealRelaysAsTsharkDoes) {
  const std::filesystem::path capture = WABP_SOURCE_DIRECTORY "/../shared/data/captures/GOOSE.pcap";
  if (!std::filesystem::exists(capture)) {
    GTEST_SKIP() << capture << " is absent";
  }
  const CaptureTools tools;
  std::vector<FrameBuffer> encoded_frames;
  for (const FrameBuffer& frame : tools.read_frames(capture)) {
    if (const std::optional<EthernetFrame> decoded = decode_ethernet_frame(as_span(frame), EtherType::goose)) {
      const FrameBuffer apdu = encode_goose(decode_goose(decoded->apdu).value());
      encoded_frames.push_back(encode_ethernet_frame({decoded->header, as_span(apdu)}));
    }
  }
  const std::vector<std::string> fields{"eth.addr",      "goose.appid",      "goose.gocbRef", "goose.timeAllowedtoLive",
                                        "goose.datSet",  "goose.goID",       "goose.t",       "goose.stNum",
                                        "goose.sqNum",   "goose.simulation", "goose.confRev", "goose.ndsCom",
                                        "goose.boolean", "goose.bit_string"};
  const std::vector<std::string> expected = tools.decode_fields(capture, "goose", fields);
  EXPECT_EQ(expected.size(), 827);
  EXPECT_EQ(tools.decode_fields(tools.write_capture(encoded_frames), "goose", fields), expected);
}

TEST_F(GooseTripTest, ASpareBooleanKeepsItsIndexAndStaysFalse) {
  const SubstationConfig station = make_test_station();
  config.terminals = {"spare: former line", station.terminals[0].name, station.terminals[1].name};
  make_driver().trip_breaker(station.terminals[0].id, now);
  EXPECT_THAT(decode_fields("goose", {"goose.numDatSetEntries", "goose.boolean"}), ElementsAre("3|0,1,0"));
}

class GoosePositionTest : public testing::Test {
 protected:
  static constexpr std::uint8_t kIntermediate = 0x00;
  static constexpr std::uint8_t kOff = 0x40;
  static constexpr std::uint8_t kOn = 0x80;

  struct ConstantSource : MeasurementSource {
    const Measurement* read_measurement(Timestamp now) override {
      measurement.tick = to_tick(now - tick_age);
      return &measurement;
    }
    Timestamp get_wakeup_time(Tick required_tick) const override { return required_tick; }
    Measurement measurement{.terminals = std::vector<TerminalMeasurement>(2)};
    Duration tick_age{};
  };

  /// Returns whether the breaker is open after the message.
  bool receive_position(GoosePdu pdu, std::uint8_t position, std::uint16_t quality = 0) {
    const auto [high, low] = to_big_endian(quality);
    return receive_data(pdu, {kBitStringDataTag, 2, 6, position, kBitStringDataTag, 3, 3, high, low});
  }

  /// `all_data` has two entries.
  bool receive_data(GoosePdu pdu, const std::vector<std::uint8_t>& all_data) {
    pdu.gocb_ref = "bay";
    pdu.time_allowed_to_live_ms = 100;
    pdu.num_dat_set_entries = 2;
    pdu.all_data = all_data;
    source.on_frame(as_span(encode_ethernet_frame({{}, as_span(encode_goose(pdu))})), now);
    return is_open();
  }

  bool is_open() { return !source.read_measurement(now)->terminals[0].is_breaker_closed; }

  void subscribe_with_defaults() {
    source = {make_test_station(), {{.terminal = "line", .gocb_ref = "bay"}}, std::make_shared<ConstantSource>()};
  }

  Timestamp now = kStart;
  GoosePositionSource source{make_test_station(),
                             {{.terminal = "line", .gocb_ref = "bay", .conf_rev = 0, .quality_index = 1}},
                             std::make_shared<ConstantSource>()};
};

TEST_F(GoosePositionTest, OpenPositionExpiresWithItsTimeAllowedToLive) {
  EXPECT_FALSE(is_open());
  EXPECT_TRUE(receive_position({.st_num = 9}, kOff));
  EXPECT_FALSE(source.has_failed_input(now));
  now += 101ms;
  EXPECT_FALSE(is_open());
  EXPECT_TRUE(source.has_failed_input(now));
  EXPECT_TRUE(receive_position({.st_num = 1}, kOff));
}

TEST_F(GoosePositionTest, BooleanPositionIsTrueWhileClosed) {
  constexpr std::uint8_t kBooleanTag = 0x83;
  EXPECT_TRUE(receive_data({.st_num = 1}, {kBooleanTag, 1, 0, kBitStringDataTag, 3, 3, 0, 0}));
  EXPECT_FALSE(receive_data({.st_num = 2}, {kBooleanTag, 1, 1, kBitStringDataTag, 3, 3, 0, 0}));
  EXPECT_FALSE(source.has_failed_input(now));
}

TEST_F(GoosePositionTest, DisconnectorIsAnInputOfEachTerminalThatListsIt) {
  SubstationConfig station = make_test_station();
  station.terminals[0].disconnectors = {{"Q8"}, {"Q9"}};
  station.terminals[1].disconnectors = {{"Q9"}};
  source = {station, {{.gocb_ref = "bay", .disconnector = "Q9"}}, std::make_shared<ConstantSource>()};
  EXPECT_FALSE(receive_position({.st_num = 1}, kOff));
  EXPECT_EQ(source.read_measurement(now)->terminals[0].open_disconnectors, 2);
  EXPECT_EQ(source.read_measurement(now)->terminals[1].open_disconnectors, 1);
  now += 101ms;
  EXPECT_EQ(source.read_measurement(now)->terminals[0].open_disconnectors, 0);
  EXPECT_THAT(
      [&] { GoosePositionSource(station, {{.disconnector = "Q7"}}, nullptr); },
      testing::ThrowsMessage<InputError>(testing::HasSubstr(R"(disconnector = "Q7": expected one of "Q8", "Q9")")));
}

TEST_F(GoosePositionTest, IntermediatePositionIsUnknownAndRaisesAnAlarmAfterTheTravel) {
  SubstationConfig station = make_test_station();
  station.terminals[0].disconnectors = {{"Q9"}};
  for (const bool is_breaker : {true, false}) {
    const GoosePositionInput input = is_breaker ? GoosePositionInput{.terminal = "line", .gocb_ref = "bay"}
                                                : GoosePositionInput{.gocb_ref = "bay", .disconnector = "Q9"};
    source = {station, {input}, std::make_shared<ConstantSource>()};
    const auto is_known = [&] {
      const TerminalMeasurement& terminal = source.read_measurement(now)->terminals[0];
      return is_breaker ? terminal.has_position : terminal.unknown_disconnectors == 0;
    };
    EXPECT_FALSE(is_known());
    receive_position({.st_num = 1}, kIntermediate);
    EXPECT_TRUE(source.has_failed_input(now));
    receive_position({.st_num = 2}, kOn);
    EXPECT_TRUE(is_known());
    const Timestamp deadline = now + (is_breaker ? 2s : 15s);
    for (std::uint32_t sq_num = 0; now <= deadline; now += 50ms) {
      receive_position({.st_num = 3, .sq_num = sq_num++}, kIntermediate);
      ASSERT_FALSE(is_known());
      ASSERT_FALSE(source.has_failed_input(now));
    }
    EXPECT_TRUE(source.has_failed_input(now));
  }
}

TEST_F(GoosePositionTest, TripInputIsABooleanThatAppliesFromItsArrival) {
  const auto constant = std::make_shared<ConstantSource>();
  source = {make_test_station(),
            {},
            constant,
            {{.terminal = "line", .gocb_ref = "other"}, {.terminal = "line", .gocb_ref = "bay"}}};
  const auto receive_trip = [&](std::uint32_t st_num, std::uint8_t value, std::uint8_t quality = 0) {
    receive_data({.st_num = st_num}, {kBooleanDataTag, 1, value, kBitStringDataTag, 3, 3, quality, 0});
  };
  const auto read_inputs = [&](Duration age) {
    constant->tick_age = age;
    return source.read_measurement(now)->terminals[0].trip_inputs;
  };
  // An input that is asserted when it becomes valid has no rising edge.
  constant->tick_age = 1ms;
  receive_trip(1, 1);
  EXPECT_EQ(read_inputs(1ms), (TripInputs{3, 0, 0}));
  EXPECT_EQ(read_inputs(0ms), (TripInputs{3, 2, 2}));
  receive_trip(2, 0);
  now += 10ms;
  constant->tick_age = 1ms;
  receive_trip(3, 1);
  EXPECT_EQ(read_inputs(1ms), (TripInputs{3, 2, 0}));
  EXPECT_EQ(read_inputs(0ms), (TripInputs{3, 2, 2}));
  EXPECT_FALSE(is_open());
  now += 101ms;
  EXPECT_EQ(read_inputs(0ms), (TripInputs{3, 0, 0}));
  receive_trip(4, 1, /*quality=*/0x40);
  EXPECT_EQ(read_inputs(0ms), (TripInputs{3, 0, 0}));
}

TEST_F(GoosePositionTest, ChangesDuringAStallApplyFromTheTickOfTheirArrival) {
  const auto constant = std::make_shared<ConstantSource>();
  source = {make_test_station(), {{.terminal = "line", .gocb_ref = "bay"}}, constant};
  EXPECT_FALSE(receive_position({.st_num = 1}, kOn));
  // The breaker opens after 20 ms and recloses after 40 ms, while no further tick is read.
  for (std::uint32_t st_num = 1; const std::uint8_t position : {kOff, kOn, kOn}) {
    now += 20ms;
    constant->tick_age += 20ms;
    receive_position({.st_num = ++st_num}, position);
  }
  for (int offset_ms = 1; offset_ms <= 60; ++offset_ms) {
    constant->tick_age -= 1ms;
    EXPECT_EQ(is_open(), offset_ms >= 20 && offset_ms < 40) << offset_ms;
  }
}

TEST_F(GoosePositionTest, ExpiryDuringAStallAppliesFromItsOwnTick) {
  for (const bool is_repeated : {false, true}) {
    const auto constant = std::make_shared<ConstantSource>();
    source = {make_test_station(), {{.terminal = "line", .gocb_ref = "bay"}}, constant};
    EXPECT_FALSE(receive_position({.st_num = 1}, kOn));
    now += 20ms;
    constant->tick_age = 20ms;
    receive_position({.st_num = 2}, kOff);
    now += 110ms;
    constant->tick_age += 110ms;
    if (is_repeated) {
      receive_position({.st_num = 2, .sq_num = 2}, kOff);
    }
    for (int offset_ms = 1; offset_ms <= 130; ++offset_ms) {
      constant->tick_age -= 1ms;
      const TerminalMeasurement& terminal = source.read_measurement(now)->terminals[0];
      const bool is_valid = offset_ms <= 120 || (is_repeated && offset_ms == 130);
      ASSERT_EQ(terminal.has_position, is_valid) << offset_ms;
      ASSERT_EQ(terminal.is_breaker_closed, offset_ms < 20 || !is_valid) << offset_ms;
    }
  }
}

TEST_F(GoosePositionTest, ReplacementHasEachValidInputUntilItsExpiryOrItsNextMessage) {
  const auto replace_source = [&](std::size_t entry_index = 0) {
    const std::vector<InputState> states = source.make_snapshot();
    source = {make_test_station(),
              {{.terminal = "line", .gocb_ref = "bay", .entry_index = entry_index}},
              std::make_shared<ConstantSource>()};
    source.read_measurement(now);
    source.restore_snapshot(states);
  };
  subscribe_with_defaults();
  EXPECT_TRUE(receive_position({.st_num = 1}, kOff));
  for (const bool is_valid : {true, true, false}) {
    now += 40ms;
    replace_source();
    EXPECT_EQ(is_open(), is_valid);
    EXPECT_EQ(source.has_failed_input(now), !is_valid);
  }
  EXPECT_TRUE(receive_position({.st_num = 2}, kOff));
  replace_source();
  now += 1ms;
  EXPECT_FALSE(receive_position({.st_num = 3}, kOn));
  EXPECT_TRUE(receive_position({.st_num = 4}, kOff));
  replace_source(/*entry_index=*/2);
  EXPECT_FALSE(is_open()) << "another signal inherits nothing";
}

TEST_F(GoosePositionTest, ChatterDuringAStallIsUnknownAndThenFollowed) {
  const auto constant = std::make_shared<ConstantSource>();
  source = {make_test_station(), {{.terminal = "line", .gocb_ref = "bay"}}, constant};
  receive_position({.st_num = 1}, kOn);
  for (std::uint32_t st_num = 2; st_num <= 50; ++st_num) {
    now += 1ms;
    constant->tick_age += 1ms;
    receive_position({.st_num = st_num}, st_num % 2 == 0 ? kOff : kOn);
  }
  EXPECT_FALSE(source.read_measurement(now)->terminals[0].has_position);
  constant->tick_age = {};
  EXPECT_TRUE(is_open());
}

TEST_F(GoosePositionTest, TripInputIsNoDoublePointAndHasALimit) {
  std::vector<GoosePositionInput> inputs{{.terminal = "line", .gocb_ref = "bay"},
                                         {.terminal = "line", .gocb_ref = "other"}};
  const auto constant = std::make_shared<ConstantSource>();
  source = {make_test_station(), {}, constant, inputs};
  receive_position({.st_num = 1}, kOn);
  EXPECT_TRUE(source.has_failed_input(now));
  EXPECT_EQ(source.read_measurement(now)->terminals[0].trip_inputs, (TripInputs{3, 0, 0}));
  while (inputs.size() <= TripInputs::kMaxCount) {
    inputs.push_back({.terminal = "line", .gocb_ref = "bay", .entry_index = inputs.size()});
  }
  EXPECT_THROW(GoosePositionSource(make_test_station(), {}, nullptr, inputs), InputError);
}

TEST_F(GoosePositionTest, BreakerNeedsTwoSeparateTripInputs) {
  std::vector<GoosePositionInput> inputs{{.terminal = "line", .gocb_ref = "bay"}};
  const auto make_source = [&] { GoosePositionSource(make_test_station(), {}, nullptr, inputs); };
  EXPECT_THAT(make_source, testing::ThrowsMessage<InputError>(testing::HasSubstr("expected at least 2, or none")));
  inputs.push_back(inputs.front());
  EXPECT_THAT(make_source, testing::ThrowsMessage<InputError>(testing::HasSubstr("expected separate signals")));
  inputs.back().entry_index = 2;
  EXPECT_NO_THROW(make_source());
}

TEST_F(GoosePositionTest, OppositeTerminalHasNoInput) {
  SubstationConfig station = make_test_station();
  station.terminals[1].opposite_of = station.terminals[0].id;
  EXPECT_THAT([&] { GoosePositionSource(station, {{.terminal = "feeder"}}, nullptr); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr(R"(this is the opposite side of "line")")));
}

TEST_F(GoosePositionTest, OpenPositionExpiresAtABackwardClockStep) {
  EXPECT_TRUE(receive_position({.st_num = 9}, kOff));
  now -= 1h;
  EXPECT_FALSE(is_open());
  EXPECT_TRUE(receive_position({.st_num = 9, .sq_num = 1}, kOff));
}

TEST_F(GoosePositionTest, IgnoresOldMessagesButFollowsRolloverAndRestart) {
  EXPECT_TRUE(receive_position({.st_num = 0xFFFFFFFF, .sq_num = 0xFFFFFFFF}, kOff));
  EXPECT_TRUE(receive_position({.st_num = 0xFFFFFFFE}, kOn));
  now += 90ms;
  receive_position({.st_num = 0xFFFFFFFF, .sq_num = 1}, kOff);
  now += 90ms;
  EXPECT_TRUE(is_open());
  EXPECT_FALSE(receive_position({.st_num = 2}, kOn));
  EXPECT_TRUE(receive_position({.t = now, .st_num = 1}, kOff));
}

TEST_F(GoosePositionTest, SubstitutedTestOrBlockedPositionIsClosedWithAnAlarm) {
  for (const bool has_quality_index : {true, false}) {
    if (!has_quality_index) {
      subscribe_with_defaults();
    }
    for (std::uint32_t st_num = 0; const std::uint16_t quality : {0x0020, 0x0010, 0x0008}) {
      EXPECT_TRUE(receive_position({.st_num = ++st_num}, kOff));
      EXPECT_FALSE(receive_position({.st_num = ++st_num}, kOff, quality));
      EXPECT_TRUE(source.has_failed_input(now));
    }
  }
}

TEST_F(GoosePositionTest, ChangedDataSetIsClosedWithAnAlarm) {
  subscribe_with_defaults();
  EXPECT_FALSE(receive_position({.st_num = 1, .conf_rev = 4}, kOn));
  EXPECT_FALSE(source.has_failed_input(now));
  EXPECT_FALSE(receive_position({.st_num = 2, .conf_rev = 5}, kOff));
  EXPECT_TRUE(source.has_failed_input(now));
  EXPECT_FALSE(receive_position({.dat_set = "other", .st_num = 3, .conf_rev = 4}, kOff));
  EXPECT_FALSE(receive_data({.st_num = 4, .conf_rev = 4}, {kBooleanDataTag, 1, 0, kBitStringDataTag, 2, 6, kOn}));
  EXPECT_TRUE(source.has_failed_input(now));
  EXPECT_TRUE(receive_position({.st_num = 5, .conf_rev = 4}, kOff));
}

TEST_F(GoosePositionTest, ChangedMemberOfAStructureIsClosedWithAnAlarm) {
  using Bytes = std::vector<std::uint8_t>;
  const auto make_structure = [](const std::vector<Bytes>& members) {
    Bytes bytes{0xA2, 0};
    for (const Bytes& member : members) {
      bytes.insert(bytes.end(), member.begin(), member.end());
    }
    bytes[1] = bytes.size() - 2;
    return bytes;
  };
  std::uint32_t st_num = 0;
  const auto receive_structures = [&](const std::vector<Bytes>& first, const std::vector<Bytes>& second) {
    const Bytes bytes = make_structure({make_structure(first), make_structure(second)});
    return receive_data({.st_num = ++st_num}, {bytes.begin() + 2, bytes.end()});
  };
  const Bytes off{kBitStringDataTag, 2, 6, kOff};
  const Bytes on{kBitStringDataTag, 2, 6, kOn};
  const Bytes quality{kBitStringDataTag, 3, 3, 0, 0};
  const Bytes boolean{kBooleanDataTag, 1, 0};
  const Bytes counter{0x85, 1, 127};
  subscribe_with_defaults();
  EXPECT_FALSE(receive_structures({on, quality}, {counter}));
  for (const auto& [first, second] :
       std::vector<std::pair<std::vector<Bytes>, std::vector<Bytes>>>{{{boolean, quality, on, quality}, {counter}},
                                                                      {{boolean, quality}, {counter}},
                                                                      {{off, on}, {counter}},
                                                                      {{off}, {quality, counter}},
                                                                      {{off, quality}, {make_structure({counter})}}}) {
    EXPECT_FALSE(receive_structures(first, second)) << st_num;
    EXPECT_TRUE(source.has_failed_input(now)) << st_num;
  }
  EXPECT_TRUE(receive_structures({off, quality}, {{0x85, 2, 1, 0}})) << "a longer integer is no change of the layout";
}

TEST_F(GoosePositionTest, QualityIsNotReadAsAPosition) {
  subscribe_with_defaults();
  EXPECT_FALSE(receive_data({}, {kBitStringDataTag, 3, 3, kOff, 0, kBitStringDataTag, 2, 6, kOn}));
  EXPECT_TRUE(source.has_failed_input(now));
}

TEST_F(GoosePositionTest, DoubtfulPositionIsNeverOpen) {
  EXPECT_FALSE(receive_position({.st_num = 1, .simulation = true}, kOff));
  EXPECT_FALSE(receive_position({.st_num = 2, .conf_rev = 1}, kOff));
  EXPECT_FALSE(receive_position({.st_num = 3, .nds_com = true}, kOff));
  EXPECT_FALSE(receive_position({.st_num = 4}, kOff, /*quality=*/0x4000));
  EXPECT_FALSE(receive_position({.st_num = 5}, kIntermediate));
  EXPECT_TRUE(receive_position({.st_num = 6}, kOff));
}

}  // namespace
}  // namespace wabp

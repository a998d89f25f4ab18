#include <gmock/gmock.h>

#include "operations/history/text_formats.hpp"
#include "operations/outstation/client_frames.hpp"
#include "operations/outstation/outstation_session.hpp"
#include "platform/adapters/packet_capture.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

class Session : public testing::Test {
 protected:
  static constexpr std::uint16_t kCommonAddress = 0x0102;

  explicit Session(int point_count = 1000) : points(make_points(point_count), 400) {
    points.apply_update({.on_addresses = {{2}}});
    reconnect();
  }

  static std::vector<PointDescription> make_points(int count) {
    std::vector<PointDescription> descriptions(count);
    for (int index = 0; index < count; ++index) {
      descriptions[index].address = index + 1;
    }
    return descriptions;
  }

  void reconnect() {
    client = {};
    session.emplace(points, kCommonAddress, acknowledged_event_count, now);
  }

  ByteVector exchange_bytes(const ByteVector& input = {}) {
    ByteVector output;
    session->on_bytes(input, now, output);
    session->on_timer(now, output);
    client.add_bytes(output);
    return output;
  }

  void acknowledge_all() {
    while (!exchange_bytes(client.make_acknowledgement()).empty()) {
    }
  }

  void add_pulses(std::size_t count) { points.apply_update({.on_addresses = {{2}}, .pulses = {count, {7, Tick{}}}}); }

  PointTable points;
  std::uint64_t acknowledged_event_count = 0;
  Duration now{};
  std::optional<OutstationSession> session;
  ClientFrames client;
};

TEST_F(Session, InterrogationHasEveryPointAndRespectsTheWindow) {
  EXPECT_EQ(exchange_bytes(parse_hex(kStartFrame)), parse_hex("68 04 0B 00 00 00"));
  for (const std::uint8_t byte : client.make_data_frame(kInterrogationAsdu)) {
    exchange_bytes({byte});
  }
  EXPECT_THAT(client.asdus, SizeIs(12));
  EXPECT_THAT(exchange_bytes(), IsEmpty());
  points.apply_update({.on_addresses = {{2, 1000}}});
  acknowledge_all();
  EXPECT_EQ(client.asdus.front(), parse_hex("64 01 07 03 0201 000000 14"));
  EXPECT_EQ(client.asdus[12][0], 30);
  EXPECT_EQ(client.asdus.back(), parse_hex("64 01 0A 03 0201 000000 14"));
  std::vector<std::pair<int, int>> values = client.list_objects(1);
  EXPECT_THAT(values, SizeIs(1000));
  std::erase_if(values, [](const auto& value) { return value.second == 0; });
  EXPECT_THAT(values, ElementsAre(Pair(2, 1), Pair(1000, 1)));
}

TEST_F(Session, EveryOtherRequestIsRejectedAndChangesNothing) {
  exchange_bytes(parse_hex(kStartFrame));
  const auto expect_reply = [&](const std::string& request, const std::string& expected) {
    exchange_bytes(client.make_data_frame(request));
    EXPECT_EQ(client.asdus.back(), parse_hex(expected));
    EXPECT_EQ(client.asdus.size(), client.sent_count);
  };
  for (int type = 0; type < 256; ++type) {
    if (type != 100) {
      expect_reply(fmt::format("{:02X} 01 06 00 0201 020000 01", type),
                   fmt::format("{:02X} 01 6C 00 0201 020000 01", type));
    }
  }
  expect_reply("64 01 05 00 0201 000000 14", "64 01 6D 00 0201 000000 14");
  expect_reply("64 01 86 00 0900 000000 14", "64 01 EE 00 0900 000000 14");
  expect_reply("64 01 06 00 0201 010000 14", "64 01 6F 00 0201 010000 14");
  expect_reply("64 01 06 00 0201 000000 15", "64 01 47 00 0201 000000 15");
  EXPECT_EQ(points.get_event_count(), 0);
}

TEST_F(Session, SequenceNumbersWrapAround) {
  exchange_bytes(parse_hex(kStartFrame));
  for (int count = 0; count < 33'000; ++count) {
    exchange_bytes(client.make_data_frame("2D 01 06 00 0201 020000 01"));
  }
  EXPECT_THAT(client.asdus, SizeIs(33'000));
}

TEST_F(Session, ViolationsCloseTheConnection) {
  for (const char* frame :
       {"69 04 07 00 00 00", "68 03 07 00 00", "68 FE", "68 04 0B 00 00 00", "68 04 47 00 00 00",
        "68 05 43 00 00 00 00", "68 04 00 00 00 00", "68 04 01 00 02 00",
        "68 0E 02 00 00 00 64 01 06 00 0201 000000 14", "68 0D 00 00 00 00 64 01 06 00 0201 000000"}) {
    reconnect();
    exchange_bytes(parse_hex(kStartFrame));
    EXPECT_THROW(exchange_bytes(parse_hex(frame)), SessionError) << frame;
  }
  reconnect();
  EXPECT_THROW(exchange_bytes(client.make_data_frame(kInterrogationAsdu)), SessionError);
}

TEST_F(Session, ClientThatNeverAcknowledgesHasABoundedQueue) {
  exchange_bytes(parse_hex(kStartFrame));
  ClientFrames sender;
  for (std::size_t count = 0; count < 12 + OutstationSession::kMaxQueuedReplyCount; ++count) {
    exchange_bytes(sender.make_data_frame("2D 01 06 00 0201 020000 01"));
  }
  EXPECT_THROW(exchange_bytes(sender.make_data_frame(kInterrogationAsdu)), SessionError);
}

TEST_F(Session, IdleConnectionIsTestedAndThenClosed) {
  now += 20s;
  EXPECT_EQ(exchange_bytes(), parse_hex(kTestFrame));
  EXPECT_THAT(exchange_bytes(parse_hex("68 04 83 00 00 00")), IsEmpty());
  EXPECT_EQ(exchange_bytes(parse_hex(kTestFrame)), parse_hex("68 04 83 00 00 00"));
  now += 20s;
  EXPECT_EQ(exchange_bytes(), parse_hex(kTestFrame));
  now += 15s;
  EXPECT_THROW(exchange_bytes(), SessionError);
}

TEST_F(Session, StopIsConfirmedOnceAllFramesAreAcknowledged) {
  add_pulses(1);
  exchange_bytes(parse_hex(kStartFrame));
  EXPECT_THAT(exchange_bytes(parse_hex("68 04 13 00 00 00")), IsEmpty());
  add_pulses(1);
  EXPECT_EQ(exchange_bytes(client.make_acknowledgement()), parse_hex("68 04 23 00 00 00"));
  exchange_bytes(parse_hex(kStartFrame));
  EXPECT_THAT(client.list_objects(30), SizeIs(4));
}

TEST_F(Session, OnlyUnacknowledgedEventsAreRepeatedAfterATimeout) {
  add_pulses(3);
  exchange_bytes(parse_hex(kStartFrame));
  acknowledge_all();
  add_pulses(1);
  exchange_bytes();
  now += 15s;
  EXPECT_THROW(exchange_bytes(), SessionError);
  reconnect();
  exchange_bytes(parse_hex(kStartFrame));
  EXPECT_THAT(client.list_objects(30), ElementsAre(Pair(7, 1), Pair(7, 0)));
}

TEST_F(Session, OverflowClosesTheConnectionAndIsReportedInTheNext) {
  exchange_bytes(parse_hex(kStartFrame));
  add_pulses(201);
  EXPECT_THROW(exchange_bytes(), SessionError);
  reconnect();
  exchange_bytes(parse_hex(kStartFrame));
  acknowledge_all();
  ASSERT_THAT(client.list_objects(30), SizeIs(402));
  EXPECT_THAT(client.list_objects(30)[0], Pair(get_address(AreaSignal::events_lost), 1));
}

class DecodedSession : public Session {
 protected:
  DecodedSession() : Session(2) {}

  /// Returns `payload` in a TCP segment from port 2404.
  FrameBuffer make_segment(const ByteVector& payload) {
    const ByteVector headers = parse_hex(fmt::format(
        "{0:024X} 0800 4500{1:04X} 00000000 40060000 7F000001 7F000001 0964C000 {2:08X} 00000001 5018FFFF 00000000", 0,
        40 + payload.size(), sent_size_));
    sent_size_ += payload.size();
    FrameBuffer segment(headers.begin(), headers.end());
    segment.insert(segment.end(), payload.begin(), payload.end());
    return segment;
  }

 private:
  std::size_t sent_size_ = 1;
};

TEST_F(DecodedSession, AgreesWithTshark) {
  std::vector<FrameBuffer> segments{make_segment(exchange_bytes(parse_hex(kStartFrame))),
                                    make_segment(exchange_bytes(client.make_data_frame(kInterrogationAsdu)))};
  const Tick time = parse_time("2026-03-01T14:05:59.250Z");
  points.apply_update({.time_tag = {time + 1s}, .on_addresses = {{2}}, .pulses = {{0xABCDEF, time}}});
  segments.push_back(make_segment(exchange_bytes()));
  points.apply_update({.time_tag = {time, false}});
  segments.push_back(make_segment(exchange_bytes()));
  segments.push_back(make_segment(exchange_bytes(client.make_data_frame("2D 01 06 00 0201 020000 01"))));
  std::vector<std::string> fields{"iec60870_104.utype", "iec60870_104.tx", "iec60870_104.rx"};
  for (const char* field :
       {"typeid", "causetx", "nega", "addr", "ioa", "siq.spi", "siq.iv", "cp56time.year", "cp56time.month",
        "cp56time.day", "cp56time.dow", "cp56time.hour", "cp56time.min", "cp56time.ms", "cp56time.iv"}) {
    fields.push_back(std::string("iec60870_asdu.") + field);
  }
  const CaptureTools tools;
  EXPECT_THAT(tools.decode_fields(tools.write_capture(segments), "iec60870_104", fields),
              ElementsAre("0x00000002|||||||||||||||||",
                          "|0,1,2|1,1,1|100,1,100|7,20,10|0,0,0|258,258,258|0,1,2,0|0,1|0,0||||||||",
                          "|3|1|30|3|0|258|11259375,11259375|1,0|0,0|26,26|3,3|1,1|7,7|14,14|5,5|59250,59250|0,0",
                          "|4|1|30|3|0|258|1,2|0,1|1,1|26,26|3,3|1,1|7,7|14,14|5,5|59250,59250|1,1",
                          "|5|2|45|44|1|258|2||||||||||"));
}

}  // namespace
}  // namespace wabp

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <set>

#include "common/core/log_entry.hpp"
#include "common/wire/authenticator.hpp"

namespace wabp {
namespace {

template <class T>
std::vector<std::uint8_t> encode_bytes(const T& value) {
  std::vector<std::uint8_t> bytes(get_encoded_size(value));
  Encoder(bytes).write(value);
  return bytes;
}

std::vector<std::uint8_t> encode_message(const Message& message) { return encode_bytes(message); }

template <class T = Message>
bool is_decodable(ByteSpan bytes) {
  Decoder decoder(bytes);
  decoder.read_value<T>();
  return decoder.is_valid() && decoder.is_at_end();
}

/// Fills every list to its capacity and sets every optional field.
template <class T>
void maximize_size(T& value) {
  if constexpr (requires { T::static_capacity; }) {
    value.resize(T::static_capacity);
  }
  if constexpr (requires { value.has_value(); }) {
    maximize_size(value.emplace());
  } else if constexpr (requires { value.begin(); }) {
    for (auto& item : value) {
      maximize_size(item);
    }
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { maximize_size(field); });
  }
  if constexpr (std::is_same_v<T, TerminalRecord>) {
    // The two fields exclude each other.
    static_assert(sizeof(BreakerDigest) <= sizeof(RisingCurrent));
    value.breaker_digest.reset();
    // So do these and the bus currents.
    static_assert(sizeof(LineVoltages) <= sizeof(PhaseCurrents));
    value.line_voltages.reset();
    value.end.number = 1;
  }
}

template <class T>
T make_largest() {
  T value{};
  maximize_size(value);
  return value;
}

const Acknowledgement kAcknowledgement{{ZoneId{0x01020304}, 2, Tick{0x0A0B0C0D0Ems}},
                                       {NodeId{0x1122}, Verdict::past_deadline, Epoch{0x33}, Timestamp{0x4455ns}}};

TEST(CodecTest, EncodesTheDocumentedLayout) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_message(kAcknowledgement), "")),
            "04"
            "04030201"
            "02"
            "0e0d0c0b0a00"
            "2211"
            "02"
            "3300000000000000"
            "5544000000000000");
  EXPECT_EQ(get_encoded_size(DatagramHeader{}), kHeaderSize);
}

TEST(CodecTest, RejectsValuesOutOfRange) {
  constexpr std::size_t kTypeOffset = 0;
  constexpr std::size_t kTickTopOffset = 11;
  constexpr std::size_t kVerdictOffset = 14;
  constexpr std::size_t kTimeTopOffset = 30;
  for (const std::size_t offset : {kTypeOffset, kTickTopOffset, kVerdictOffset, kTimeTopOffset}) {
    auto bytes = encode_message(kAcknowledgement);
    bytes.at(offset) = 0xFF;
    EXPECT_FALSE(is_decodable(bytes)) << "offset " << offset;
  }
}

TEST(CodecTest, DecodesEveryMessageTypeButNoPrefixOfIt) {
  std::set<std::uint8_t> type_codes;
  boost::mp11::mp_for_each<Message>([&](auto message) {
    maximize_size(message);
    const auto bytes = encode_message(message);
    type_codes.insert(bytes.front());
    EXPECT_TRUE(is_decodable(bytes));
    EXPECT_EQ(encode_message(Decoder(bytes).read_value<Message>()), bytes);
    EXPECT_FALSE(is_decodable(ByteSpan(bytes).first(bytes.size() - 1)));
  });
  EXPECT_EQ(type_codes.size(), std::variant_size_v<Message>);
}

TEST(CodecTest, RestoresTheCoreEvidenceOfARecord) {
  const PhaseCurrents currents{3, {1, -2, 3, -4, 5, -6}, 7, 8, 9};
  const CoreEvidence agreeing{.bits = 0x2D, .distorted_phases = 6, .through_bounds = {{{11}, {0}, {97}}}};
  CoreEvidence disagreeing = agreeing;
  disagreeing.other_currents = currents;
  CoreEvidence on_faulted_bus = agreeing;
  on_faulted_bus.bus_currents = currents;
  for (const std::optional<CoreEvidence>& cores :
       std::vector<std::optional<CoreEvidence>>{std::nullopt, CoreEvidence{}, agreeing, disagreeing, on_faulted_bus}) {
    const TerminalRecord record{.terminal = TerminalId{5}, .direction = Direction::unpolarized, .cores = cores};
    Evidence evidence;
    evidence.records.push_back({record});
    const auto bytes = encode_bytes(evidence);
    ASSERT_TRUE(is_decodable<Evidence>(bytes));
    EXPECT_EQ(Decoder(bytes).read_value<Evidence>().records.at(0).record, record);
  }
}

TEST(CodecTest, RestoresABreakerDigestUnlessTheRecordHasARisingCurrentToo) {
  Evidence evidence;
  evidence.records.push_back({{.direction = Direction::unpolarized, .breaker_digest = BreakerDigest{1, 2, 3}}});
  EXPECT_EQ(Decoder(encode_bytes(evidence)).read_value<Evidence>().records, evidence.records);
  evidence.records[0].record.rising_current.emplace();
  EXPECT_FALSE(is_decodable<Evidence>(encode_bytes(evidence)));
}

TEST(CodecTest, RestoresTheFieldsThatTheCheckpointCountAnnounces) {
  Evidence evidence;
  evidence.records.push_back(
      {{.checkpoints = {{.change_offset_ms = 32}}, .line_voltages = LineVoltages{{1, -2, 3, -4, 5, -127}}}});
  evidence.records.push_back({{.has_bus_mismatch = true}});
  evidence.records.push_back({{.checkpoints = {{.change_offset_ms = 1}}, .end = {4, true, false, true}}});
  evidence.records.push_back(
      {{.end = {.is_unproven = true, .failure_sides = {FailureSide::omitted, FailureSide::reads_closed}}}});
  evidence.records.push_back(
      {{.end = {.is_coupled = true, .has_through_current = true, .voltage_change = 200, .voltage_dip = 15}}});
  evidence.records.push_back({{.checkpoints = {{.change_offset_ms = 2}}, .omitted_breakers = {0x80000005}}});
  evidence.records.emplace_back();
  EXPECT_EQ(Decoder(encode_bytes(evidence)).read_value<Evidence>().records, evidence.records);
}

TEST(CodecTest, RestoresTheUnitSkewBesideTheExponent) {
  Evidence evidence;
  evidence.records.push_back({{.currents = {.exponent = 9}, .unit_skew = UnitSkew::encode(11ms)}});
  EXPECT_EQ(Decoder(encode_bytes(evidence)).read_value<Evidence>().records, evidence.records);
}

TEST(CodecTest, RestoresTheMonitorStateBesideTheDirection) {
  Evidence evidence;
  for (const MonitorState state : {MonitorState{.has_failure_timer = true}, MonitorState{.is_starting = true}}) {
    evidence.records.push_back({{.direction = Direction::unpolarized, .monitor_state = state}});
  }
  EXPECT_EQ(Decoder(encode_bytes(evidence)).read_value<Evidence>().records, evidence.records);
}

TEST(CodecTest, RestoresTheSamplesAndTheDirectionThatTheyDisplace) {
  Evidence evidence;
  for (const Direction direction : {Direction::forward, Direction::reverse, Direction::unpolarized}) {
    evidence.records.push_back(
        {{.direction = direction, .samples = CurrentSamples{15, {{{1, -2, 3}, {4, 5, 6}, {7, 8, 9}}}, {-127, 5, 6}}}});
  }
  auto bytes = encode_bytes(evidence);
  EXPECT_EQ(Decoder(bytes).read_value<Evidence>().records, evidence.records);
  // The first byte of the last record's samples precedes 12 values and the count of its tags.
  bytes.at(bytes.size() - 14) |= to_underlying(EncodedDirection::kHasSamples);
  EXPECT_FALSE(is_decodable<Evidence>(bytes));
}

TEST(CodecTest, StoresAnInterlockWaitOnlyIfThereWasOne) {
  CommandEntry entry{.verdict = Verdict::not_persistent};
  const std::size_t released_size = get_encoded_size(entry);
  entry.interlock_wait = {3ms};
  std::vector<std::uint8_t> bytes(released_size + 1 + sizeof(Duration));
  Encoder encoder(bytes);
  encoder.write(entry);
  EXPECT_EQ(encoder.get_size(), bytes.size());
  EXPECT_EQ(Decoder(bytes).read_value<CommandEntry>(), entry);
}

TEST(CodecTest, LargestDeadStationReportFitsADatagram) {
  EXPECT_LE(encode_message(make_largest<DeadStationReport>()).size(), kMaxPayloadSize);
}

TEST(CodecTest, LargestCommandFitsARelayRequest) {
  const auto request = make_largest<RelayRequest>();
  EXPECT_LE(encode_message(request).size(), kMaxPayloadSize);
  // Only a branch has records of three other substations, and only a breaker-failure stage has both a remote record and
  // more breakers than a branch.
  auto branch = make_largest<Command>();
  for (RecordBlock& block : branch.content.remote_blocks) {
    block.tags.resize(1);
  }
  Command breaker_failure = branch;
  branch.content.decision.breakers.resize(kMaxBranchTerminals);
  breaker_failure.content.remote_blocks.resize(1);
  Command large_branch = branch;
  branch.content.remote_blocks.resize(kMaxRemoteTerminals - 1);
  for (RecordBlock& block : large_branch.content.remote_blocks) {
    block.bytes.resize(kMaxLargeZoneBlockSize);
  }
  for (const Command& command : {branch, large_branch, breaker_failure}) {
    EXPECT_LE(kHeaderSize + encode_message(command).size() + kMacSize, request.datagram.size());
  }
}

TEST(CodecTest, LargestRecordFitsABlock) {
  auto record = make_largest<TerminalRecord>();
  record.currents.overcurrent_phases = kHasVoltagesBit;
  for (Checkpoint& checkpoint : record.checkpoints) {
    checkpoint.voltage_angle = VoltageAngle::encode(0, 6, true);
  }
  // A block has a marker byte in place of the terminal.
  const auto get_block_size = [&] { return 1 + get_encoded_size(record) - sizeof(TerminalId); };
  EXPECT_LE(get_block_size(), kMaxBlockSize);
  record.checkpoints.resize(get_checkpoint_count({.trip_delay = kMaxTripDelayOfLargeZone}));
  EXPECT_LE(get_block_size(), kMaxLargeZoneBlockSize);
}

TEST(CodecTest, AddsBlocksToAFrameWhileTheyFit) {
  for (const RecordBlock& block : {make_largest<RecordBlock>(), RecordBlock{}}) {
    Frame frame;
    while (try_add_block(frame, block)) {
    }
    EXPECT_LE(encode_message(frame).size(), kMaxPayloadSize);
    EXPECT_TRUE(frame.blocks.size() == kMaxFrameBlocks ||
                encode_message(frame).size() + get_encoded_size(block) > kMaxPayloadSize);
  }
}

TEST(TagTest, BindsDomainAuthorAndValues) {
  const TagAuthenticator author(NodeId{1}, {{NodeId{2}, Key{5}}});
  const TagAuthenticator verifier(NodeId{2}, {{NodeId{1}, Key{5}}});
  const Tag tag = author.compute_tag(TagDomain::terminal_record, NodeId{2}, Tick{7ms});
  EXPECT_TRUE(verifier.verify_tag(tag, TagDomain::terminal_record, NodeId{1}, Tick{7ms}));
  EXPECT_FALSE(verifier.verify_tag(tag, TagDomain::terminal_record, NodeId{1}, Tick{8ms}));
  EXPECT_FALSE(verifier.verify_tag(tag, TagDomain::grant, NodeId{1}, Tick{7ms}));
  EXPECT_FALSE(author.verify_tag(tag, TagDomain::terminal_record, NodeId{2}, Tick{7ms}));
}

}  // namespace
}  // namespace wabp

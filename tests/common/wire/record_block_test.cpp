#include "common/wire/record_block.hpp"

#include <gtest/gtest.h>
#include <cmath>

#include "common/core/random.hpp"
#include "common/wire/authenticator.hpp"
#include "common/wire/frame_decoder.hpp"

namespace wabp {
namespace {

/// Changes each field of `value`, at any depth, with `probability`: by a small step or to any value.
template <class T>
void mutate_fields(T& value, double probability, Random& random) {
  const bool is_selected = random.draw_bernoulli(probability);
  if constexpr (requires { T::static_capacity; }) {
    value.resize(is_selected ? random.draw_bits() % (T::static_capacity + 1) : value.size());
  }
  if constexpr (requires { value.has_value(); }) {
    if (is_selected) {
      value = value ? T() : T(std::in_place);
    }
    if (value) {
      mutate_fields(*value, probability, random);
    }
  } else if constexpr (requires { value.begin(); }) {
    for (auto& item : value) {
      mutate_fields(item, probability, random);
    }
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { mutate_fields(field, probability, random); });
  } else if constexpr (std::is_same_v<T, bool>) {
    value ^= is_selected;
  } else if constexpr (std::is_same_v<T, Direction>) {
    value = is_selected ? static_cast<Direction>(random.draw_bits() % 6) : value;
  } else if constexpr (std::is_integral_v<T>) {
    const std::uint64_t bits = random.draw_bits();
    value = is_selected ? static_cast<T>(bits >> 63U == 0 ? bits : value + bits % 7 - 3) : value;
  }
}

std::vector<TerminalRecord> draw_records(Random& random) {
  const double probability = std::pow(0.5, 2 + random.draw_bits() % 8);
  TerminalRecord record{.terminal = TerminalId{77}};
  std::vector<TerminalRecord> records;
  for (const std::size_t count = 1 + random.draw_bits() % kMaxBlockTickCount; records.size() < count;) {
    TerminalRecord next = record;
    mutate_fields(next, records.empty() ? 0.15 : probability, random);
    if (is_storable(next)) {
      records.push_back(record = next);
    }
  }
  return records;
}

std::optional<RecordBlock> encode_records(const std::vector<TerminalRecord>& records) {
  std::vector<const TerminalRecord*> pointers(records.size());
  std::ranges::transform(records, pointers.begin(), [](const TerminalRecord& record) { return &record; });
  return encode_block(pointers);
}

/// Decodes into `records` as they are, as a master does with those of an earlier frame.
bool decode_records(const RecordBlock& block, std::vector<TerminalRecord>& records) {
  records.resize(block.tick_count);
  std::vector<TerminalRecord*> pointers(records.size());
  std::ranges::transform(records, pointers.begin(), [](TerminalRecord& record) { return &record; });
  return decode_block(block, pointers);
}

TEST(RecordBlockTest, RestoresEveryFieldOfRandomRecords) {
  Random random(1);
  std::vector<TerminalRecord> decoded;
  int block_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    const std::vector<TerminalRecord> records = draw_records(random);
    if (std::optional<RecordBlock> block = encode_records(records)) {
      ++block_count;
      ASSERT_TRUE(decode_records(*block, decoded)) << "block " << index;
      ASSERT_EQ(decoded, records) << "block " << index;
      block->bytes.pop_back();
      ASSERT_FALSE(decode_records(*block, decoded)) << "block " << index;
    }
  }
  EXPECT_GT(block_count, 10'000);
}

TEST(RecordBlockTest, DamagedBlockIsRejectedOrGivesRecordsThatALogCanHold) {
  Random random(2);
  std::vector<TerminalRecord> decoded;
  for (int index = 0; index < 20'000; ++index) {
    RecordBlock block = encode_records(draw_records(random)).value_or(encode_block(TerminalRecord{}));
    block.bytes[random.draw_bits() % block.bytes.size()] ^= 1U << random.draw_bits() % 8;
    for (const TerminalRecord& record : decode_records(block, decoded) ? decoded : std::vector<TerminalRecord>{}) {
      std::vector<std::uint8_t> bytes(get_encoded_size(record));
      Encoder(bytes).write(record);
      Decoder decoder(bytes);
      decoder.read_value<TerminalRecord>();
      ASSERT_TRUE(decoder.is_valid() && decoder.is_at_end()) << "block " << index;
    }
  }
}

TEST(RecordBlockTest, IncompressibleRecordTakesNoMoreThanInALog) {
  Random random(3);
  TerminalRecord record{.checkpoints = decltype(record.checkpoints)(kMaxCheckpoints)};
  for (Checkpoint& checkpoint : record.checkpoints) {
    mutate_fields(checkpoint.currents, 1, random);
  }
  const RecordBlock block = encode_block(std::array{&std::as_const(record)}, 20).value();
  EXPECT_LE(block.bytes.size(), get_encoded_size(record));
  EXPECT_EQ(decode_record(block), record);
}

std::vector<TerminalRecord> make_ramp(TerminalId terminal, int tick_count) {
  std::vector<TerminalRecord> records;
  for (int index = 0; index < tick_count; ++index) {
    records.push_back({.terminal = terminal, .since_age_ms = static_cast<std::uint16_t>(index)});
    records.back().currents.mantissas.fill(static_cast<std::int16_t>(1000 * index));
  }
  return records;
}

TEST(RecordBlockTest, RampTakesUnderAQuarterOfItsPlainSize) {
  const std::vector<TerminalRecord> records = make_ramp(TerminalId{1}, 16);
  EXPECT_LT(encode_records(records).value().bytes.size(), 16 * get_encoded_size(records[0]) / 4);
}

TEST(RecordBlockTest, SelectsTheRecordOfTheMessagesTick) {
  const std::vector<TerminalRecord> records = make_ramp(TerminalId{1}, 4);
  RecordBlock block = encode_records(records).value();
  for (block.tick_offset = -1; block.tick_offset <= 4; ++block.tick_offset) {
    const bool is_inside = block.tick_offset >= 0 && block.tick_offset < 4;
    EXPECT_EQ(decode_record(block), is_inside ? std::optional(records[3 - block.tick_offset]) : std::nullopt);
  }
}

TEST(RecordBlockTest, TagCoversTheTicksTheTerminalAndTheBytes) {
  constexpr TagDomain kDomain = TagDomain::terminal_record;
  const TagAuthenticator author(NodeId{1}, {{NodeId{2}, Key{5}}});
  const TagAuthenticator verifier(NodeId{2}, {{NodeId{1}, Key{5}}});
  RecordBlock block = encode_records(make_ramp(TerminalId{1}, 4)).value();
  block.tags = {{NodeId{3}, {}}, {NodeId{2}, author.compute_block_tag(kDomain, NodeId{2}, Tick{9ms}, block)}};
  block.select_tag(NodeId{2});
  block.tick_offset = 2;
  EXPECT_TRUE(verifier.verify_block_tag(kDomain, NodeId{1}, Tick{7ms}, block));
  EXPECT_FALSE(verifier.verify_block_tag(TagDomain::record_after_step, NodeId{1}, Tick{7ms}, block));
  std::vector<RecordBlock> altered(4, block);
  ++altered[0].tick_offset;
  ++altered[1].tick_count;
  altered[2].terminal = TerminalId{2};
  ++altered[3].bytes.front();
  for (const RecordBlock& forged : altered) {
    EXPECT_FALSE(verifier.verify_block_tag(kDomain, NodeId{1}, Tick{7ms}, forged));
  }
}

TEST(FrameDecoderTest, GroupsTheRecordsByTickAndRejectsTicksOutsideTheFrame) {
  Frame frame{.tick = Tick{100ms}};
  frame.blocks = {encode_records(make_ramp(TerminalId{1}, 2)).value(),
                  encode_records(make_ramp(TerminalId{2}, 3)).value()};
  frame.blocks[1].tick_offset = -1;
  std::vector<std::pair<Tick, std::size_t>> counts;
  const auto count_records = [&](Tick tick, std::span<const TaggedRecord> records) {
    counts.emplace_back(tick, records.size());
  };
  FrameDecoder decoder;
  EXPECT_TRUE(decoder.decode_frame(frame, count_records));
  for (const std::int8_t offset : std::array<std::int8_t, 2>{1, -30}) {
    frame.blocks[1].tick_offset = offset;
    EXPECT_FALSE(decoder.decode_frame(frame, count_records));
  }
  EXPECT_EQ(counts, (decltype(counts){{Tick{97ms}, 1}, {Tick{98ms}, 1}, {Tick{99ms}, 2}, {Tick{100ms}, 1}}));
}

TEST(FrameDecoderTest, PassesOnlyTheSelectedTicksAndSkipsABlockWithoutOne) {
  const auto first = make_ramp(TerminalId{1}, 3);
  const auto second = make_ramp(TerminalId{2}, 3);
  const RecordBlock malformed{.terminal = TerminalId{3}, .tick_count = 1};
  const Frame frame{.tick = Tick{100ms},
                    .blocks = {encode_records(first).value(), encode_records(second).value(), malformed}};
  std::vector<TerminalRecord> records;
  const auto add_records = [&](Tick /*tick*/, std::span<const TaggedRecord> tagged) {
    std::ranges::transform(tagged, std::back_inserter(records), &TaggedRecord::record);
  };
  EXPECT_TRUE(FrameDecoder().decode_frame(frame, add_records, std::array<TickMask, 3>{0b100, 0b011, 0b110}));
  EXPECT_EQ(records, (std::vector{first[0], second[1], second[2]}));
}

}  // namespace
}  // namespace wabp

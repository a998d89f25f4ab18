#include <gtest/gtest.h>

#include "common/wire/authority_messages.hpp"
#include "common/wire/codec.hpp"
#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

using Bytes = std::vector<std::uint8_t>;

constexpr Timestamp kSelectedAt{1'800'000'000s};
const WitnessSet kWitnesses{.members = {NodeId{3}, NodeId{9}, NodeId{27}, NodeId{81}, NodeId{90}}};

template <class T>
Bytes encode_value(const T& value) {
  Bytes bytes(get_encoded_size(value));
  Encoder(bytes).write(value);
  return bytes;
}

template <class T>
std::optional<T> decode_value(const Bytes& bytes) {
  Decoder decoder(bytes);
  const auto value = decoder.read_value<T>();
  return decoder.is_valid() && decoder.is_at_end() ? std::optional(value) : std::nullopt;
}

TEST(CompactCodec, KeepsAGrantsEpochsAndTimesExactly) {
  const auto epoch = make_serial<Epoch>(kSelectedAt, 1);
  for (const Epoch highest_epoch : {epoch, Epoch{}, Epoch{~0ULL}}) {
    const Grant grant{
        AreaId{300},   kWitnesses,   epoch,  kSelectedAt + 1s + 1ns, kSelectedAt + 1h + 7ns, HandoverCause::planned,
        highest_epoch, std::nullopt, -1500ns};
    const Grant copy = decode_value<Grant>(encode_value(grant)).value();
    EXPECT_EQ(std::tie(copy.area, copy.witnesses, copy.epoch, copy.from, copy.until, copy.cause, copy.highest_epoch),
              std::tie(grant.area, grant.witnesses, epoch, grant.from, grant.until, grant.cause, highest_epoch));
    EXPECT_EQ(copy.request_age, -1us);
  }
}

TEST(CompactCodec, StartsABidWithItsFlags) {
  const Bytes bytes = encode_value(Bid{.holds_authority = true, .held_until = kSelectedAt, .needs_tags = true});
  EXPECT_EQ(bytes.front(), 0b1001);
  const Bid copy = decode_value<Bid>(bytes).value();
  EXPECT_TRUE(copy.holds_authority && copy.needs_tags && !copy.is_final && !copy.has_stepped_down);
  EXPECT_EQ(copy.held_until, kSelectedAt);
  EXPECT_EQ(copy.staged_until, Timestamp{});
}

TEST(CompactCodec, AnswerToAHolderOfOneHourTakesUnder50Bytes) {
  const auto epoch = make_serial<Epoch>(kSelectedAt, 0);
  EXPECT_LT(get_encoded_size(Grant{AreaId{},
                                   kWitnesses,
                                   epoch,
                                   kSelectedAt + 5ms,
                                   kSelectedAt + 1h,
                                   {},
                                   epoch,
                                   PeerBid{5ms, {120, 5ms, 9ms, 5ms, 120}},
                                   5ms}),
            50);
}

TEST(CompactCodec, RejectsEveryOtherEncoding) {
  const Bytes valid = encode_value(Bid{});
  const auto replace_byte = [&](std::ptrdiff_t index, const Bytes& replacement) {
    Bytes bytes = valid;
    bytes.insert(bytes.erase(bytes.begin() + index), replacement.begin(), replacement.end());
    return decode_value<Bid>(bytes).has_value();
  };
  EXPECT_TRUE(replace_byte(1, {0xFF, 0xFF, 0x03}));
  EXPECT_FALSE(replace_byte(0, {0x10})) << "an unknown flag";
  EXPECT_FALSE(replace_byte(1, {0x80, 0x00})) << "a padded area";
  EXPECT_FALSE(replace_byte(1, {0x80, 0x80, 0x04})) << "an area of 17 bits";
  EXPECT_FALSE(replace_byte(2, {0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0x02})) << "an epoch of 65 bits";
  EXPECT_FALSE(replace_byte(3, {0x02})) << "a negative time";
  EXPECT_FALSE(decode_value<Bid>({valid.begin(), valid.end() - 1}));
}

}  // namespace
}  // namespace wabp

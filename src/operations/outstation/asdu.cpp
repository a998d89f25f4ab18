#include "operations/outstation/asdu.hpp"

namespace wabp {
namespace {

constexpr std::uint8_t kCauseMask = 0x3F;
constexpr std::uint8_t kNegativeBit = 0x40;
constexpr std::uint8_t kTestBit = 0x80;
/// In a quality descriptor, and in the minutes of a time tag.
constexpr std::uint8_t kInvalidBit = 0x80;

void append_bytes(ByteVector& bytes, auto... values) { (bytes.push_back(static_cast<std::uint8_t>(values)), ...); }

}  // namespace

AsduHeader decode_asdu_header(ByteSpan asdu) {
  return {.type = TypeId{asdu[0]},
          .object_count = asdu[1],
          .cause = static_cast<TransmissionCause>(asdu[2] & kCauseMask),
          .is_negative = (asdu[2] & kNegativeBit) != 0,
          .is_test = (asdu[2] & kTestBit) != 0,
          .originator_address = asdu[3],
          .common_address = static_cast<std::uint16_t>(asdu[4] | asdu[5] << 8U)};
}

ByteVector encode_asdu(const AsduHeader& header, ByteSpan objects) {
  ByteVector asdu;
  append_bytes(asdu, header.type, header.object_count,
               to_underlying(header.cause) | (header.is_negative ? kNegativeBit : 0) | (header.is_test ? kTestBit : 0),
               header.originator_address, header.common_address, header.common_address >> 8U);
  asdu.insert(asdu.end(), objects.begin(), objects.end());
  return asdu;
}

void append_value(ByteVector& asdu, const PointValue& value) {
  append_bytes(asdu, value.address, value.address >> 8U, value.address >> 16U,
               (value.is_on ? 1 : 0) | (value.is_valid ? 0 : kInvalidBit));
}

void append_event(ByteVector& asdu, const PointEvent& event) {
  append_value(asdu, event.value);
  // CP56Time2a in UTC, so without summer time.
  const auto day = std::chrono::floor<std::chrono::days>(event.time_tag.time);
  const std::chrono::year_month_day date(day);
  const std::chrono::milliseconds time_of_day = event.time_tag.time - day;
  const auto milliseconds = (time_of_day % 1min).count();
  append_bytes(asdu, milliseconds, milliseconds >> 8U,
               time_of_day % 1h / 1min | (event.time_tag.is_valid ? 0 : kInvalidBit), time_of_day / 1h,
               unsigned{date.day()} | std::chrono::weekday(day).iso_encoding() << 5U, unsigned{date.month()},
               int{date.year()} % 100);
}

}  // namespace wabp

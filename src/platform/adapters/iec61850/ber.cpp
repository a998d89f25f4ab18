#include "platform/adapters/iec61850/ber.hpp"

#include <bit>
#include <utility>

namespace wabp {
namespace {

constexpr std::uint8_t kHighBit = 0x80;

}  // namespace

bool BerReader::check_condition(bool condition) {
  is_valid_ = is_valid_ && condition;
  bytes_ = is_valid_ ? bytes_ : ByteSpan{};
  return is_valid_;
}

ByteSpan BerReader::take_bytes(std::uint64_t count) {
  if (!check_condition(count <= bytes_.size())) {
    return {};
  }
  return std::exchange(bytes_, bytes_.subspan(count)).first(count);
}

std::uint64_t BerReader::parse_unsigned(ByteSpan digits) {
  std::uint64_t value = 0;
  if (check_condition(!digits.empty() && digits.size() <= sizeof value)) {
    for (const std::uint8_t digit : digits) {
      value = value << 8U | digit;
    }
  }
  return value;
}

BerElement BerReader::read_element() {
  const ByteSpan header = take_bytes(2);
  if (header.empty()) {
    return {};
  }
  const bool is_long_form = header[1] >= kHighBit;
  return {header[0], take_bytes(is_long_form ? parse_unsigned(take_bytes(header[1] - kHighBit)) : header[1])};
}

ByteSpan BerReader::read_content(std::uint8_t tag) {
  check_condition(has_next(tag));
  return read_element().content;
}

std::string_view BerReader::read_string(std::uint8_t tag) {
  const ByteSpan content = read_content(tag);
  return {reinterpret_cast<const char*>(content.data()), content.size()};
}

std::uint64_t BerReader::read_bounded(std::uint8_t tag, std::uint64_t maximum) {
  const std::uint64_t value = parse_unsigned(read_content(tag));
  return check_condition(value <= maximum) ? value : 0;
}

void append_bytes(FrameBuffer& buffer, ByteSpan bytes) {
  buffer.insert(buffer.end(), bytes.data(), bytes.data() + bytes.size());
}

void append_element(FrameBuffer& buffer, std::uint8_t tag, ByteSpan content) {
  const auto length = to_big_endian(static_cast<std::uint16_t>(content.size()));
  const std::uint8_t length_size = length[0] == 0 ? 1 : 2;
  buffer.push_back(tag);
  if (content.size() >= kHighBit) {
    buffer.push_back(kHighBit | length_size);
  }
  append_bytes(buffer, ByteSpan(length).last(length_size));
  append_bytes(buffer, content);
}

void append_string(FrameBuffer& buffer, std::uint8_t tag, std::string_view text) {
  append_element(buffer, tag, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
}

void append_unsigned(FrameBuffer& buffer, std::uint8_t tag, std::uint32_t value) {
  // An INTEGER is signed, so its highest bit must be clear.
  const auto bytes = to_big_endian(std::uint64_t{value});
  append_element(buffer, tag, ByteSpan(bytes).last(std::bit_width(value) / 8 + 1));
}

}  // namespace wabp

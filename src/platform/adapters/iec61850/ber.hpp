#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>
#include <string_view>

#include "common/core/node.hpp"
#include "common/core/static_vector.hpp"

// The subset of ASN.1 BER that GOOSE and Sampled Values use: one-byte tags and definite lengths. Nothing allocates.
namespace wabp {

/// An Ethernet frame with two VLAN tags.
inline constexpr std::size_t kMaxEthernetFrameSize = 1522;
using FrameBuffer = StaticVector<std::uint8_t, kMaxEthernetFrameSize>;

template <class Integer>
Integer load_big_endian(ByteSpan bytes, std::size_t offset) {
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::big>(&bytes[offset]);
}

template <class Integer>
std::array<std::uint8_t, sizeof(Integer)> to_big_endian(Integer value) {
  std::array<std::uint8_t, sizeof(Integer)> bytes{};
  boost::endian::endian_store<Integer, sizeof(Integer), boost::endian::order::big>(bytes.data(), value);
  return bytes;
}

struct BerElement {
  std::uint8_t tag = 0;
  ByteSpan content;
};

/// Reads consecutive elements from untrusted bytes. After a malformed or missing element, is_valid() is false and
/// every read returns an empty value.
class BerReader {
 public:
  explicit BerReader(ByteSpan bytes) : bytes_(bytes) {}

  bool is_valid() const { return is_valid_; }
  bool is_at_end() const { return bytes_.empty(); }
  bool has_next(std::uint8_t tag) const { return !is_at_end() && bytes_[0] == tag; }

  BerElement read_element();
  ByteSpan read_content(std::uint8_t tag);
  std::string_view read_string(std::uint8_t tag);
  /// Reads an unsigned number, with or without a leading zero byte.
  template <class Integer>
  Integer read_unsigned(std::uint8_t tag) {
    return static_cast<Integer>(read_bounded(tag, std::numeric_limits<Integer>::max()));
  }

 private:
  std::uint64_t read_bounded(std::uint8_t tag, std::uint64_t maximum);
  std::uint64_t parse_unsigned(ByteSpan digits);
  ByteSpan take_bytes(std::uint64_t count);
  bool check_condition(bool condition);

  ByteSpan bytes_;
  bool is_valid_ = true;
};

// The caller makes sure that `buffer` has the capacity.
void append_bytes(FrameBuffer& buffer, ByteSpan bytes);
void append_element(FrameBuffer& buffer, std::uint8_t tag, ByteSpan content);
void append_string(FrameBuffer& buffer, std::uint8_t tag, std::string_view text);
void append_unsigned(FrameBuffer& buffer, std::uint8_t tag, std::uint32_t value);

}  // namespace wabp

#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

// BitWriter and BitReader have one interface, so that one function defines both directions of a format. Each code_
// function returns the coded value: the writer's argument, or what the reader has read. The reader ignores `value`.
// Bits fill each byte from its lowest bit.

namespace wabp {

/// The buffer of a writer or a reader has this many bytes after the last coded one.
inline constexpr std::size_t kBitStreamPaddingSize = 8;
/// The largest `bit_count` of code_bits().
inline constexpr int kMaxBitCount = 56;
/// Every value of an Exp-Golomb code is below 2 to this power.
inline constexpr int kMaxCodedWidth = 40;

class BitWriter {
 public:
  static constexpr bool kIsWriter = true;

  explicit BitWriter(std::span<std::uint8_t> padded_buffer)
      : data_(padded_buffer.data()), capacity_(padded_buffer.size() - kBitStreamPaddingSize) {}

  /// Also counts the bytes that did not fit the buffer.
  std::size_t get_size() const { return (position_ + 7) / 8; }
  void check_condition(bool /*condition*/) {}

  /// `value` is below 2 to the power of `bit_count`.
  std::uint64_t code_bits(std::uint64_t value, int bit_count) {
    const std::uint32_t pending_count = position_ % 8;
    pending_bits_ |= value << pending_count;
    std::memcpy(data_ + std::min(position_ / 8, capacity_), &pending_bits_, sizeof pending_bits_);
    pending_bits_ >>= (pending_count + bit_count) & ~7U;
    position_ += bit_count;
    return value;
  }

  std::uint64_t code_exp_golomb(std::uint64_t value, int order) {
    const std::uint64_t biased = value + (std::uint64_t{1} << order);
    const int width = std::countl_zero(biased) ^ 63;
    code_bits(std::uint64_t{1} << (width - order), width - order + 1);
    code_bits(biased - (std::uint64_t{1} << width), width);
    return value;
  }

  /// Takes 1 bit for 0, 5 bits for 1 to 8, and otherwise 10.
  std::uint8_t code_byte(std::uint8_t value) {
    const unsigned code = value <= 8 ? (value - 1U) << 2U | 1U : unsigned{value} << 2U | 3U;
    code_bits(value == 0 ? 0 : code, 1 + 4 * int{value > 0} + 5 * int{value > 8});
    return value;
  }

 private:
  std::uint8_t* data_;
  std::uint64_t pending_bits_ = 0;
  std::uint32_t capacity_;
  std::uint32_t position_ = 0;
};

/// Takes the role of a writer, to compare the sizes of two codes.
struct BitCounter {
  static constexpr bool kIsWriter = true;

  std::uint64_t code_bits(std::uint64_t value, int count) {
    bit_count += count;
    return value;
  }

  int bit_count = 0;
};

/// Reads untrusted bytes.
class BitReader {
 public:
  static constexpr bool kIsWriter = false;

  explicit BitReader(std::span<const std::uint8_t> padded_bytes)
      : data_(padded_bytes.data()), size_(padded_bytes.size() - kBitStreamPaddingSize) {}

  /// Returns whether every condition held, and the codes ended in the last byte.
  bool is_complete() const { return (position_ + 7) / 8 == size_; }
  void check_condition(bool condition) {
    if (!condition) [[unlikely]] {
      position_ = 8 * size_ + 1;
    }
  }

  std::uint64_t code_bits(std::uint64_t /*value*/, int bit_count) {
    const std::uint64_t bits = peek_bits();
    position_ += bit_count;
    return bits & ((std::uint64_t{1} << bit_count) - 1);
  }

  std::uint64_t code_exp_golomb(std::uint64_t /*value*/, int order) {
    const int zero_count = std::countr_zero(peek_bits() | std::uint64_t{1} << kMaxCodedWidth);
    const int width = zero_count + order;
    check_condition(width < kMaxCodedWidth);
    position_ += zero_count + 1;
    return (std::uint64_t{1} << width) + code_bits(0, width) - (std::uint64_t{1} << order);
  }

  std::uint8_t code_byte(std::uint8_t /*value*/) {
    const auto bits = static_cast<unsigned>(peek_bits());
    const unsigned is_nonzero = bits & 1U;
    const unsigned is_long = bits >> 1U & is_nonzero;
    position_ += 1 + 4 * is_nonzero + 5 * is_long;
    return static_cast<std::uint8_t>(((bits >> 2U & (7U | -is_long)) + 1 - is_long) & -is_nonzero);
  }

 private:
  std::uint64_t peek_bits() const {
    std::uint64_t bits = 0;
    if (position_ / 8 <= size_) [[likely]] {
      std::memcpy(&bits, data_ + position_ / 8, sizeof bits);
    }
    return bits >> position_ % 8;
  }

  const std::uint8_t* data_;
  std::uint32_t size_;
  std::uint32_t position_ = 0;
};

template <class Stream>
bool code_flag(Stream& stream, bool value) {
  return stream.code_bits(value ? 1 : 0, 1) != 0;
}

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value * 2 ^ value >> 63);
}
constexpr std::int64_t decode_zigzag(std::uint64_t code) {
  return static_cast<std::int64_t>(code >> 1U) ^ -static_cast<std::int64_t>(code & 1U);
}

}  // namespace wabp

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

/// A Rice code with a larger quotient continues as an Exp-Golomb code.
inline constexpr std::uint64_t kRiceEscapeQuotient = 5;
/// Every value of an Exp-Golomb or Rice code is below 2 to this power.
inline constexpr int kMaxCodedWidth = 40;

class BitWriter {
 public:
  static constexpr bool kIsWriter = true;
  /// The buffer needs this many bytes after the last coded one.
  static constexpr std::size_t kPaddingSize = 8;

  explicit BitWriter(std::span<std::uint8_t> buffer) : buffer_(buffer) {}

  /// Also counts the bytes that did not fit the buffer.
  std::size_t get_size() const { return size_ + (pending_count_ > 0 ? 1 : 0); }
  void check_condition(bool /*condition*/) {}

  /// `value` is below 2 to the power of `bit_count`.
  std::uint64_t code_bits(std::uint64_t value, int bit_count) {
    pending_bits_ |= value << pending_count_;
    pending_count_ += bit_count;
    if (size_ + kPaddingSize <= buffer_.size()) {
      std::memcpy(buffer_.data() + size_, &pending_bits_, kPaddingSize);
    }
    size_ += pending_count_ / 8;
    pending_bits_ >>= pending_count_ & ~7;
    pending_count_ &= 7;
    return value;
  }

  std::uint64_t code_exp_golomb(std::uint64_t value, int order) {
    const std::uint64_t biased = value + (std::uint64_t{1} << order);
    const int width = static_cast<int>(std::bit_width(biased >> 1U));
    code_bits(std::uint64_t{1} << (width - order), width - order + 1);
    code_bits(biased - (std::uint64_t{1} << width), width);
    return value;
  }

  std::uint64_t code_rice(std::uint64_t value, int order) {
    if (const std::uint64_t quotient = value >> order; quotient < kRiceEscapeQuotient) {
      code_bits(((value - (quotient << order)) << 1U | 1U) << quotient, static_cast<int>(quotient) + 1 + order);
    } else {
      code_bits(0, kRiceEscapeQuotient);
      code_exp_golomb(value - (kRiceEscapeQuotient << order), order + 1);
    }
    return value;
  }

 private:
  std::span<std::uint8_t> buffer_;
  std::size_t size_ = 0;
  std::uint64_t pending_bits_ = 0;
  int pending_count_ = 0;
};

/// Reads untrusted bytes, and zeros after their end.
class BitReader {
 public:
  static constexpr bool kIsWriter = false;

  explicit BitReader(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  /// Returns whether every condition held, and the codes ended in the last byte.
  bool is_complete() const { return is_valid_ && (position_ + 7) / 8 == bytes_.size(); }
  void check_condition(bool condition) { is_valid_ &= condition; }

  std::uint64_t code_bits(std::uint64_t /*value*/, int bit_count) {
    const std::uint64_t bits = peek_bits();
    position_ += bit_count;
    return bits & ((std::uint64_t{1} << bit_count) - 1);
  }

  std::uint64_t code_exp_golomb(std::uint64_t /*value*/, int order) {
    const int width = std::min(std::countr_zero(peek_bits()) + order, kMaxCodedWidth);
    check_condition(width < kMaxCodedWidth);
    position_ += width - order + 1;
    return (std::uint64_t{1} << width) + code_bits(0, width) - (std::uint64_t{1} << order);
  }

  std::uint64_t code_rice(std::uint64_t /*value*/, int order) {
    const std::uint64_t bits = peek_bits();
    if (const std::uint64_t quotient = std::countr_zero(bits); quotient < kRiceEscapeQuotient) [[likely]] {
      position_ += quotient + 1 + order;
      return quotient << order | (bits >> (quotient + 1) & ((std::uint64_t{1} << order) - 1));
    }
    position_ += kRiceEscapeQuotient;
    return code_exp_golomb(0, order + 1) + (kRiceEscapeQuotient << order);
  }

 private:
  /// Returns at least 57 bits.
  std::uint64_t peek_bits() const {
    std::uint64_t bits = 0;
    const std::size_t offset = position_ / 8;
    if (offset + sizeof bits <= bytes_.size()) [[likely]] {
      std::memcpy(&bits, bytes_.data() + offset, sizeof bits);
    } else {
      for (std::size_t index = offset; index < bytes_.size(); ++index) {
        bits |= std::uint64_t{bytes_[index]} << 8 * (index - offset);
      }
    }
    return bits >> position_ % 8;
  }

  std::span<const std::uint8_t> bytes_;
  std::size_t position_ = 0;
  bool is_valid_ = true;
};

}  // namespace wabp

#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <optional>
#include <utility>

#include "common/core/identifiers.hpp"
#include "common/core/static_vector.hpp"
#include "common/core/time.hpp"

// The encoding of the messages that declare `kIsCompact`; see docs/internals/wire-format.md. It is stateless between
// messages, and loses only a duration's fraction of a microsecond. A varint is unsigned LEB128 in its shortest form,
// and a signed value is zigzag-coded. These types differ from the plain encoding:
// - A boolean is a bit of one byte that precedes its structure's other fields, from bit 0 on.
// - A count, and an integer or identifier of over 1 byte, is a varint.
// - A duration is a signed varint of whole microseconds.
// - An epoch is a signed varint: the difference to the message's previous epoch, or to 0.
// - A time is a varint: 0 for none, or else 1 plus the signed difference in nanoseconds to the previous time or epoch.

namespace wabp {

/// Decoded times and durations are below this magnitude (the year 2116), so that no sum of two overflows.
inline constexpr Duration kMaxEncodedTime{std::int64_t{1} << 62};

/// The values against which a compact message's next epoch and time are coded.
class CompactReferences {
 protected:
  static constexpr std::uint8_t kContinuationBit = 0x80;
  static constexpr unsigned kBitsPerByte = 7;

  /// Maps the two's complement values 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
  static std::uint64_t encode_zigzag(std::uint64_t value) { return (value << 1U) ^ -(value >> 63U); }
  static std::uint64_t decode_zigzag(std::uint64_t code) { return (code >> 1U) ^ -(code & 1U); }

  /// An epoch counts half microseconds, and is near the times that follow it.
  void set_epoch(Epoch epoch) {
    epoch_ = to_underlying(epoch);
    time_ns_ = std::min<std::uint64_t>(epoch_ / 2, kMaxEncodedTime / 1us) * (1us / 1ns);
  }

  std::uint64_t epoch_ = 0;
  std::uint64_t time_ns_ = 0;
};

template <class Encoder>
class CompactEncoder : CompactReferences {
 public:
  explicit CompactEncoder(Encoder& encoder) : encoder_(encoder) {}

  /// Writes the booleans of `value` as the bits of one byte, if it has any, and then its other fields.
  template <class T>
  void write_fields(const T& value) {
    unsigned flags = 0;
    unsigned flag_count = 0;
    boost::pfr::for_each_field(value, [&]<class Field>(const Field& field) {
      if constexpr (std::is_same_v<Field, bool>) {
        flags |= unsigned{field} << flag_count++;
      }
    });
    if (flag_count > 0) {
      encoder_.write(static_cast<std::uint8_t>(flags));
    }
    boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
  }

 private:
  template <class T>
  void write(const T& value) {
    if constexpr (std::is_class_v<T>) {
      write_fields(value);
    } else if constexpr (sizeof(T) > 1) {
      write_varint(static_cast<std::uint64_t>(value));
    } else if constexpr (!std::is_same_v<T, bool>) {
      encoder_.write(value);
    }
  }

  void write(Duration duration) { write_varint(encode_zigzag(static_cast<std::uint64_t>(duration / 1us))); }

  void write(Epoch epoch) {
    write_varint(encode_zigzag(to_underlying(epoch) - epoch_));
    set_epoch(epoch);
  }

  void write(Timestamp time) {
    const auto time_ns = static_cast<std::uint64_t>(time.time_since_epoch().count());
    write_varint(time_ns == 0 ? 0 : encode_zigzag(time_ns - std::exchange(time_ns_, time_ns)) + 1);
  }

  template <class T>
  void write(const std::optional<T>& value) {
    encoder_.write(value.has_value());
    if (value) {
      write(*value);
    }
  }

  template <class T, std::size_t Capacity>
  void write(const StaticVector<T, Capacity>& items) {
    write_varint(items.size());
    for (const T& item : items) {
      write(item);
    }
  }

  void write_varint(std::uint64_t value) {
    for (; value >= kContinuationBit; value >>= kBitsPerByte) {
      encoder_.write(static_cast<std::uint8_t>(value | kContinuationBit));
    }
    encoder_.write(static_cast<std::uint8_t>(value));
  }

  Encoder& encoder_;
};

/// Accepts exactly what CompactEncoder writes for values in range.
template <class Decoder>
class CompactDecoder : CompactReferences {
 public:
  explicit CompactDecoder(Decoder& decoder) : decoder_(decoder) {}

  template <class T>
  void read_fields(T& value) {
    std::optional<unsigned> flags;
    boost::pfr::for_each_field(value, [&]<class Field>(Field& field) {
      if constexpr (std::is_same_v<Field, bool>) {
        const unsigned remaining_flags = flags ? *flags : decoder_.template read_value<std::uint8_t>();
        field = (remaining_flags & 1U) != 0;
        flags = remaining_flags >> 1U;
      }
    });
    decoder_.check_condition(flags.value_or(0) == 0);
    boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
  }

 private:
  template <class T>
  void read(T& value) {
    if constexpr (std::is_class_v<T>) {
      read_fields(value);
    } else if constexpr (sizeof(T) > 1) {
      const std::uint64_t number = read_varint();
      value = static_cast<T>(number);
      decoder_.check_condition(static_cast<std::uint64_t>(value) == number);
    } else if constexpr (!std::is_same_v<T, bool>) {
      decoder_.read(value);
    }
  }

  void read(Duration& duration) {
    const std::uint64_t code = read_varint();
    const bool is_valid = decoder_.check_condition(code / 2 < static_cast<std::uint64_t>(kMaxEncodedTime / 1us));
    duration = is_valid ? static_cast<std::int64_t>(decode_zigzag(code)) * 1us : Duration{};
  }

  void read(Epoch& epoch) {
    epoch = Epoch{epoch_ + decode_zigzag(read_varint())};
    set_epoch(epoch);
  }

  void read(Timestamp& time) {
    time = {};
    if (const std::uint64_t code = read_varint(); code != 0) {
      time_ns_ += decode_zigzag(code - 1);
      if (decoder_.check_condition(time_ns_ > 0 && time_ns_ < static_cast<std::uint64_t>(kMaxEncodedTime.count()))) {
        time += Duration{time_ns_};
      }
    }
  }

  template <class T>
  void read(std::optional<T>& value) {
    value.reset();
    if (decoder_.template read_value<bool>()) {
      read(value.emplace());
    }
  }

  template <class T, std::size_t Capacity>
  void read(StaticVector<T, Capacity>& items) {
    const std::uint64_t count = read_varint();
    items.resize(decoder_.check_condition(count <= Capacity) ? count : 0);
    for (T& item : items) {
      read(item);
    }
  }

  std::uint64_t read_varint() {
    constexpr unsigned kLastShift = 63;
    std::uint64_t value = 0;
    for (unsigned shift = 0;; shift += kBitsPerByte) {
      const auto byte = decoder_.template read_value<std::uint8_t>();
      // A longer form than necessary is invalid.
      if (!decoder_.check_condition((byte != 0 || shift == 0) && (byte <= 1 || shift < kLastShift))) {
        return 0;
      }
      value |= static_cast<std::uint64_t>(byte % kContinuationBit) << shift;
      if (byte < kContinuationBit) {
        return value;
      }
    }
  }

  Decoder& decoder_;
};

}  // namespace wabp

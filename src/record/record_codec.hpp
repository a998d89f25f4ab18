#pragma once

#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <vector>

#include "core/config.hpp"
#include "core/node.hpp"

// The encoding of record files. Unlike wire/codec.hpp it allocates, and so takes sequences of any length.

namespace wabp {

template <class T>
concept RecordScalar = std::is_scalar_v<T> || requires {
  typename T::rep;
};

template <class T>
concept RecordOptional = std::is_same_v<T, std::optional<typename T::value_type>>;

template <class T>
concept RecordSequence = requires(T& items) {
  items.begin();
};

template <class T>
concept Resizable = requires(T& items) {
  items.resize(0);
};

/// Returns how many leading fields of `T` a record stores. The others identify plant across the revisions of a plan,
/// and a scenario does not use them.
template <class T>
constexpr std::size_t get_recorded_field_count() {
  constexpr std::size_t kFieldCount = boost::pfr::tuple_size_v<T>;
  if (std::is_same_v<T, OperatorOrder> || std::is_same_v<T, ZoneConfig>) {
    return kFieldCount - 2;
  }
  return std::is_same_v<T, AreaConfig> ? kFieldCount - 1 : kFieldCount;
}

template <class T, class Visitor>
void for_each_recorded_field(T& value, Visitor visit) {
  boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
    if (index < get_recorded_field_count<std::remove_const_t<T>>()) {
      visit(field);
    }
  });
}

template <class T>
void encode_record_value(const T& value, std::vector<std::uint8_t>& output) {
  if constexpr (RecordScalar<T>) {
    output.resize(output.size() + sizeof value);
    std::memcpy(output.data() + output.size() - sizeof value, &value, sizeof value);
  } else if constexpr (RecordOptional<T>) {
    encode_record_value(value.has_value(), output);
    if (value) {
      encode_record_value(*value, output);
    }
  } else if constexpr (RecordSequence<T>) {
    if constexpr (Resizable<T>) {
      encode_record_value(static_cast<std::uint32_t>(value.size()), output);
    }
    for (const auto& item : value) {
      encode_record_value(item, output);
    }
  } else {
    for_each_recorded_field(value, [&](const auto& field) { encode_record_value(field, output); });
  }
}

inline void check_remaining_size(ByteSpan input, std::size_t size) {
  if (size > input.size()) {
    throw std::length_error("a value extends past the end of the data");
  }
}

/// Consumes `value` from the front of `input`. Throws std::length_error at malformed input.
template <class T>
void decode_record_value(ByteSpan& input, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    std::uint8_t byte = 0;
    decode_record_value(input, byte);
    value = byte != 0;
  } else if constexpr (RecordScalar<T>) {
    check_remaining_size(input, sizeof value);
    std::memcpy(static_cast<void*>(&value), input.data(), sizeof value);
    input = input.subspan(sizeof value);
  } else if constexpr (RecordOptional<T>) {
    bool has_value = false;
    decode_record_value(input, has_value);
    if (has_value) {
      decode_record_value(input, value.emplace());
    }
  } else if constexpr (RecordSequence<T>) {
    if constexpr (Resizable<T>) {
      std::uint32_t item_count = 0;
      decode_record_value(input, item_count);
      check_remaining_size(input.first(std::min<std::size_t>(input.size(), value.max_size())), item_count);
      value.resize(item_count);
    }
    for (auto& item : value) {
      decode_record_value(input, item);
    }
  } else {
    for_each_recorded_field(value, [&](auto& field) { decode_record_value(input, field); });
  }
}

}  // namespace wabp

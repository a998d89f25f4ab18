#pragma once

#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <vector>

#include "common/core/config.hpp"
#include "common/core/node.hpp"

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

/// The layout of the current record version. A field that is appended to a recorded struct becomes part of it, and of
/// the schema in tools/audit/formats.py; earlier_records.cpp keeps the released layouts.
struct CurrentRecordLayout {
  /// Returns how many leading fields of `T` a record stores. The others identify plant across the revisions of a plan,
  /// and a scenario does not use them.
  template <class T>
  static constexpr std::size_t get_field_count() {
    if (std::is_same_v<T, OperatorOrder>) {
      return 7;
    }
    if (std::is_same_v<T, ZoneConfig>) {
      return 8;
    }
    return std::is_same_v<T, AreaConfig> ? 9 : boost::pfr::tuple_size_v<T>;
  }
};

template <class Layout, class T, class Visitor>
void for_each_recorded_field(T& value, Visitor visit) {
  [&]<std::size_t... kIndices>(std::index_sequence<kIndices...>) { (visit(boost::pfr::get<kIndices>(value)), ...); }
  (std::make_index_sequence<Layout::template get_field_count<std::remove_const_t<T>>()>());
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
    if constexpr (std::is_same_v<T, std::vector<std::uint8_t>>) {
      output.insert(output.end(), value.begin(), value.end());
    } else {
      for (const auto& item : value) {
        encode_record_value(item, output);
      }
    }
  } else {
    for_each_recorded_field<CurrentRecordLayout>(value, [&](const auto& field) { encode_record_value(field, output); });
  }
}

inline void check_remaining_size(ByteSpan input, std::size_t size) {
  if (size > input.size()) {
    throw std::length_error("a value extends past the end of the data");
  }
}

/// Consumes `value` from the front of `input`. Throws std::length_error at malformed input.
template <class Layout = CurrentRecordLayout, class T>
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
      decode_record_value<Layout>(input, value.emplace());
    }
  } else if constexpr (RecordSequence<T>) {
    if constexpr (Resizable<T>) {
      std::uint32_t item_count = 0;
      decode_record_value(input, item_count);
      check_remaining_size(input.first(std::min<std::size_t>(input.size(), value.max_size())), item_count);
      value.resize(item_count);
    }
    for (auto& item : value) {
      decode_record_value<Layout>(input, item);
    }
  } else {
    for_each_recorded_field<Layout>(value, [&](auto& field) { decode_record_value<Layout>(input, field); });
  }
}

}  // namespace wabp

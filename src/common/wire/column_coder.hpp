#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>

#include "common/core/enum_names.hpp"
#include "common/wire/series_coder.hpp"

namespace wabp {

// NOLINTBEGIN(bugprone-branch-clone): false positives on the discarded branches of `if constexpr`

/// The successive values of one field. `T` is const for a writer.
template <class T>
using Column = std::span<T* const>;

template <class T>
concept ArrayField = requires(T& item) {
  item.front();
};
template <class T>
concept OptionalField = requires(T& item) {
  item.has_value();
};
/// Its first field scales the arrays and signed numbers that follow it.
template <class T>
concept ScaledField = requires(T& item) {
  item.exponent;
};

/// An integer of up to 16 bits, or an aggregate of one byte named `code`.
template <class T>
concept LaneElement = sizeof(T) <= 2 && !std::is_same_v<T, bool> && (std::is_integral_v<T> || requires {
                        requires sizeof(T) == 1 && std::is_integral_v<decltype(T::code)>;
                      });
template <class T>
concept LaneArray = ArrayField<T> && LaneElement<typename T::value_type> && std::tuple_size_v<T>
<= kMaxLaneCount;
/// Each row may repeat the previous tick's value of the row before it.
template <class T>
concept LaneMatrix = ArrayField<T> && LaneArray<typename T::value_type>;

/// Calls `visit` with one function for each field of the aggregate `T`, or element of the array. It selects that
/// member.
template <class T, class Visitor>
void for_each_projection(Visitor visit) {
  if constexpr (ArrayField<T>) {
    for (std::size_t index = 0; index < std::tuple_size_v<T>; ++index) {
      visit([index](auto& item) -> auto& { return item[index]; });
    }
  } else {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<std::remove_const_t<T>>>>(
        [&](auto index) { visit([](auto& item) -> auto& { return boost::pfr::get<decltype(index)::value>(item); }); });
  }
}

/// Codes values and columns of integers, enumerations, optionals, arrays and aggregates without loss, by reflection;
/// see docs/internals/wire-format.md. `Stream` is BitWriter or BitReader. A reader changes only what the stream names.
template <class Stream>
class ColumnCoder {
 public:
  static constexpr bool kIsWriter = Stream::kIsWriter;

  explicit ColumnCoder(Stream& stream) : stream_(stream) {}

  template <class T>
  static void assign_value(T& item, const std::remove_const_t<T>& value) {
    if constexpr (!kIsWriter) {
      item = value;
    }
  }

  /// Compares all bytes at once if `T` has no padding.
  template <class T>
  static bool are_equal(const T& left, const T& right) {
    if constexpr (std::has_unique_object_representations_v<T>) {
      return std::memcmp(&left, &right, sizeof(T)) == 0;
    } else if constexpr (OptionalField<T>) {
      return left.has_value() == right.has_value() && (!left || are_equal(*left, *right));
    } else {
      bool is_equal = true;
      for_each_projection<T>([&](auto project) { is_equal = is_equal && are_equal(project(left), project(right)); });
      return is_equal;
    }
  }

  /// A reader's `item` has the default value.
  template <class T>
  void code_value(T& item) {
    if constexpr (std::is_scalar_v<T> && sizeof(T) == 1 && !std::is_same_v<const T, const bool>) {
      store_number(item, stream_.code_byte(to_number(item)));
    } else if (code_flag(stream_, kIsWriter && !is_default(item))) {
      code_nondefault_value(item);
    }
  }

  /// Codes `item`, whose numbers have one byte each, by its differences from `reference`.
  template <class T>
  void code_difference(T& item, const std::remove_const_t<T>& reference, int shift = 0) {
    if constexpr (std::is_scalar_v<T>) {
      const std::uint32_t prediction = rescale_value(to_number(reference), std::is_signed_v<T> ? shift : 0);
      static_assert(sizeof(T) == 1);
      const auto change = static_cast<std::int8_t>(kIsWriter ? to_number(item) - prediction : 0);
      store_number(item, prediction + decode_zigzag(stream_.code_byte(encode_zigzag(change))));
    } else if constexpr (LaneArray<T> && sizeof(T) > 2) {
      const Lanes prediction = rescale_value(load_lanes(reference), shift);
      store_lanes(item, code_array_difference<std::tuple_size_v<T>>(stream_, kIsWriter ? load_lanes(item) : Lanes{},
                                                                    prediction));
    } else {
      for_each_projection<T>([&](auto project) {
        if constexpr (ScaledField<T>) {
          shift = is_exponent(item, project) ? 0 : compute_shift(item, reference);
        }
        this->code_difference(project(item), project(reference), shift);
      });
    }
  }

  /// Codes one member of all `items` but the first. A reader's items equal the first in that member.
  template <class T, class Projection>
  void code_member_changes(Column<T> items, Projection project, const std::int8_t* shifts = nullptr) {
    using Member = std::remove_reference_t<decltype(project(*items[0]))>;
    const auto is_changed = [&](T* item) { return !are_equal(project(*item), project(*items[0])); };
    if (!code_flag(stream_, kIsWriter && std::ranges::any_of(items.subspan(1), is_changed))) {
      return;
    }
    if constexpr (std::is_scalar_v<Member>) {
      Series<std::uint32_t> series;
      load_series(items, project, std::is_signed_v<Member> ? shifts : nullptr, series);
      stream_ = code_number_series(stream_, series);
      store_series(items, project, series);
    } else if constexpr (LaneArray<Member>) {
      Series<Lanes> series;
      load_series(items, project, shifts, series);
      stream_ = code_array_series<std::tuple_size_v<Member>>(stream_, series);
      store_series(items, project, series);
    } else if constexpr (LaneMatrix<Member>) {
      code_matrix_changes(items, project, shifts);
    } else if constexpr (OptionalField<Member> || sizeof(Member) > sizeof(std::uint32_t)) {
      code_sparse_changes(items, project);
    } else {
      code_changes(items, project);
    }
  }

 private:
  template <class T>
  using Integer = typename std::conditional_t<std::is_enum_v<T>, std::underlying_type<std::remove_const_t<T>>,
                                              std::remove_const<T>>::type;

  template <class T>
  static bool is_default(const T& item) {
    return are_equal(item, T{});
  }

  /// Extends the sign.
  template <class T>
  static std::uint32_t to_number(const T& item) {
    static_assert(sizeof(T) <= 4 && std::is_integral_v<Integer<T>>);
    return static_cast<std::uint32_t>(item);  // NOLINT(bugprone-signed-char-misuse): a number, not a character
  }

  /// A reader assigns the low bits of `number`.
  template <class T>
  void store_number(T& item, std::uint32_t number) {
    if constexpr (!kIsWriter) {
      item = static_cast<T>(static_cast<Integer<T>>(number));
      if constexpr (boost::describe::has_describe_enumerators<T>::value) {
        bool is_enumerator = false;
        for_each_enumerator<T>([&](T enumerator) { is_enumerator |= enumerator == item; });
        stream_.check_condition(is_enumerator);
      }
    }
  }

  template <class Element>
  using Lane = std::conditional_t<sizeof(Element) == 1, std::int8_t, std::int16_t>;

  template <class Element, std::size_t kCount>
  static Lanes load_lanes(const std::array<Element, kCount>& item) {
    Lanes lanes{};
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kCount; ++index) {
      lanes[index] = static_cast<std::uint16_t>(to_number(std::bit_cast<Lane<Element>>(item[index])));
    }
    return lanes;
  }

  template <class T>
  static void store_lanes(T& item, Lanes lanes) {
    if constexpr (!kIsWriter) {
      using Element = typename T::value_type;
      using Elements [[gnu::vector_size(kMaxLaneCount * sizeof(Element))]] = Lane<Element>;
      const Elements elements = __builtin_convertvector(lanes, Elements);
      std::memcpy(static_cast<void*>(&item), &elements, sizeof item);
    }
  }

  template <class T, class Projection>
  static bool is_exponent(T& item, Projection project) {
    static_assert(offsetof(T, exponent) == 0);
    return static_cast<const void*>(&project(item)) == &item.exponent;
  }

  template <class T>
  static std::int8_t compute_shift(const T& item, const T& previous) {
    return static_cast<std::int8_t>(std::clamp(item.exponent - previous.exponent, -kMaxShift, kMaxShift));
  }

  template <class T>
  void code_nondefault_value(T& item) {
    if constexpr (std::is_same_v<const T, const bool>) {
      assign_value(item, true);
    } else if constexpr (std::is_scalar_v<T>) {
      constexpr bool kIsSigned = std::is_signed_v<Integer<T>>;
      const std::uint32_t number = kIsWriter ? to_number(item) : 1;
      const std::uint64_t value = kIsSigned ? encode_zigzag(static_cast<std::int32_t>(number)) : number;
      const std::uint64_t code = stream_.code_exp_golomb(value - 1, 5) + 1;
      store_number(item, static_cast<std::uint32_t>(kIsSigned ? decode_zigzag(code) : code));
    } else if constexpr (OptionalField<T>) {
      if constexpr (!kIsWriter) {
        item.emplace();
      }
      code_value(*item);  // NOLINT(bugprone-unchecked-optional-access)
    } else if constexpr (LaneArray<T>) {
      store_lanes(item, code_array<std::tuple_size_v<T>>(stream_, kIsWriter ? load_lanes(item) : Lanes{}));
    } else if constexpr (LaneMatrix<T>) {
      Lanes previous{};
      for (auto& row : item) {
        previous += code_lanes<0, std::tuple_size_v<typename T::value_type>>(
            stream_, kIsWriter ? load_lanes(row) - previous : Lanes{});
        store_lanes(row, previous);
      }
    } else if constexpr (ScaledField<T>) {
      stream_ = code_members_out_of_line(stream_, item);
    } else {
      code_members(item);
    }
  }

  template <class T>
  void code_members(T& item) {
    for_each_projection<T>([&](auto project) { this->code_value(project(item)); });
  }

  /// One copy serves all fields of a type. The stream is passed by value, so that its state stays in registers.
  template <class T>
  [[gnu::noinline, gnu::flatten]] static Stream code_members_out_of_line(Stream stream, T& item) {
    ColumnCoder(stream).code_members(item);
    return stream;
  }

  template <class T>
  [[gnu::noinline, gnu::flatten]] static Stream code_changes_out_of_line(Stream stream, Column<T> items) {
    if constexpr (std::is_scalar_v<T> || ArrayField<T>) {
      ColumnCoder(stream).code_member_changes(items, std::identity{});
    } else {
      ColumnCoder(stream).code_changes(items, std::identity{});
    }
    return stream;
  }

  template <class T>
  static auto& get_value(T& item) {
    if constexpr (OptionalField<T>) {
      return *item;  // NOLINT(bugprone-unchecked-optional-access)
    } else {
      return item;
    }
  }

  /// A reader loads only the first value.
  template <class T, class Projection, class Value>
  static void load_series(Column<T> items, Projection project, const std::int8_t* shifts, Series<Value>& series) {
    series.length = items.size();
    series.shifts = shifts;
    for (std::size_t index = 0; index < (kIsWriter ? items.size() : 1); ++index) {
      if constexpr (std::is_same_v<Value, Lanes>) {
        series.values[index] = load_lanes(project(*items[index]));
      } else {
        series.values[index] = to_number(project(*items[index]));
      }
    }
  }

  template <class T, class Projection, class Value>
  void store_series(Column<T> items, Projection project, const Series<Value>& series) {
    for (std::size_t index = 1; index < items.size(); ++index) {
      if constexpr (std::is_same_v<Value, Lanes>) {
        store_lanes(project(*items[index]), series.values[index]);
      } else {
        store_number(project(*items[index]), series.values[index]);
      }
    }
  }

  template <class T, class Projection>
  void code_matrix_changes(Column<T> items, Projection project, const std::int8_t* shifts) {
    using Matrix = std::remove_cvref_t<decltype(project(*items[0]))>;
    constexpr std::size_t kCount = std::tuple_size_v<typename Matrix::value_type>;
    std::array<Series<Lanes>, 2> rows;
    for (std::size_t index = 0; index < std::tuple_size_v<Matrix>; ++index) {
      const auto project_row = [&](T & item) -> auto& { return project(item)[index]; };
      Series<Lanes>& series = rows[index % 2];
      load_series(items, project_row, shifts, series);
      stream_ = index == 0 ? code_array_series<kCount>(stream_, series)
                           : code_delayed_series<kCount>(stream_, series, rows[(index - 1) % 2]);
      store_series(items, project_row, series);
    }
  }

  /// Codes the changes of each member of the aggregate or array that `project` selects.
  template <class T, class Projection>
  void code_changes(Column<T> items, Projection project) {
    using Parent = std::remove_reference_t<decltype(project(*items[0]))>;
    std::array<std::int8_t, kMaxSeriesLength> shifts;
    bool has_shifts = false;
    for_each_projection<Parent>([&](auto project_member) {
      this->code_member_changes(
          items, [&](T & item) -> auto& { return project_member(project(item)); },
          has_shifts ? shifts.data() : nullptr);
      if constexpr (ScaledField<Parent>) {
        for (std::size_t index = 1; is_exponent(project(*items[0]), project_member) && index < items.size(); ++index) {
          shifts[index] = compute_shift(project(*items[index]), project(*items[index - 1]));
          has_shifts |= shifts[index] != 0;
        }
      }
    });
  }

  /// Leaves out the items that are absent or have the default value, because they would break each trend.
  template <class T, class Projection>
  void code_sparse_changes(Column<T> items, Projection project) {
    using Member = std::remove_reference_t<decltype(project(*items[0]))>;
    const auto is_present = [&](std::size_t index) { return !is_default(project(*items[index])); };
    const int later_count = static_cast<int>(items.size()) - 1;
    const std::uint64_t full_mask = (1U << later_count) - 1;
    std::uint64_t mask = 0;
    for (int index = 0; kIsWriter && index < later_count; ++index) {
      mask |= (is_present(index + 1) ? 1U : 0U) << index;
    }
    mask = code_flag(stream_, mask == full_mask) ? full_mask : stream_.code_bits(mask, later_count);
    const bool is_first_present = is_present(0);
    const std::uint64_t present_mask = mask << 1U | (is_first_present ? 1U : 0U);
    if (present_mask == 0) {
      return;
    }
    Member& first_present = project(*items[std::countr_zero(present_mask)]);
    if (!is_first_present) {
      code_nondefault_value(first_present);
    }
    // A reader's items are copies of the first, so only those whose presence differs from its presence change.
    for (std::uint64_t bits = is_first_present ? mask ^ full_mask : mask; !kIsWriter && bits != 0; bits &= bits - 1) {
      assign_value(project(*items[std::countr_zero(bits) + 1]),
                   is_first_present ? std::remove_const_t<Member>{} : first_present);
    }
    using Value = std::remove_reference_t<decltype(get_value(first_present))>;
    std::array<Value*, kMaxSeriesLength> values;
    std::size_t count = 0;
    for (std::uint64_t bits = present_mask; bits != 0; bits &= bits - 1) {
      values[count++] = &get_value(project(*items[std::countr_zero(bits)]));
    }
    if (count > 1) {
      stream_ = code_changes_out_of_line<Value>(stream_, {values.data(), count});
    }
  }

  Stream& stream_;
};

// NOLINTEND(bugprone-branch-clone)

}  // namespace wabp

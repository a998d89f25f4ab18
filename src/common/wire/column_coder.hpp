#pragma once

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <limits>
#include <optional>

#include "common/core/enum_names.hpp"
#include "common/core/static_vector.hpp"
#include "common/wire/bit_stream.hpp"

namespace wabp {

inline constexpr std::size_t kMaxColumnLength = 16;

// NOLINTBEGIN(bugprone-branch-clone): false positives on the discarded branches of `if constexpr`

/// The successive values of one field. `T` is const for a writer.
template <class T>
using Column = StaticVector<T*, kMaxColumnLength>;

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value * 2 ^ value >> 63);
}
constexpr std::int64_t decode_zigzag(std::uint64_t code) {
  return static_cast<std::int64_t>(code >> 1U) ^ -static_cast<std::int64_t>(code & 1U);
}

/// Calls `visit` with one function for each field of the aggregate `T`, or element of the array. It selects that
/// member.
template <class T, class Visitor>
void for_each_projection(Visitor visit) {
  if constexpr (requires { typename T::value_type; }) {
    for (std::size_t index = 0; index < std::tuple_size_v<T>; ++index) {
      visit([index](T & item) -> auto& { return item[index]; });
    }
  } else {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<std::remove_const_t<T>>>>(
        [&](auto index) { visit([](T & item) -> auto& { return boost::pfr::get<decltype(index)::value>(item); }); });
  }
}

template <class T, class Projection>
auto project_column(const Column<T>& items, Projection project) {
  Column<std::remove_reference_t<decltype(project(*items[0]))>> members(items.size(), boost::container::default_init);
  for (std::size_t index = 0; index < items.size(); ++index) {
    members[index] = &project(*items[index]);
  }
  return members;
}

/// The predictions of a column's next value. A stream names one by its index.
class ColumnPredictor {
 public:
  static constexpr std::size_t kCount = 6;

  explicit ColumnPredictor(std::int64_t first) : previous_(first), earlier_(first), mean_(first) {}

  /// `delayed` is the previous value of the column that this one may follow by a tick.
  std::array<std::int64_t, kCount> predict_values(std::int64_t delayed) const {
    // 15 / 8 is near twice the cosine of one tick's angle at both 50 and 60 Hz.
    const std::int64_t sinusoid = ((15 * previous_ + 4) >> 3) - earlier_;
    return {previous_, previous_ + 1, 2 * previous_ - earlier_, sinusoid, mean_, delayed};
  }

  void add_value(std::int64_t value) {
    earlier_ = previous_;
    previous_ = value;
    mean_ += (value - mean_) >> 1;
  }

  /// The following values have an exponent that is `shift` higher.
  void rescale_values(int shift) {
    for (std::int64_t* value : {&previous_, &earlier_, &mean_}) {
      *value = rescale_value(*value, shift);
    }
  }

  static std::int64_t rescale_value(std::int64_t value, int shift) {
    constexpr std::int64_t kLimit = std::int64_t{1} << 32;
    return shift >= 0 ? value >> std::min(shift, 15) : std::clamp(value << std::min(-shift, 15), -kLimit, kLimit);
  }

 private:
  std::int64_t previous_;
  std::int64_t earlier_;
  std::int64_t mean_;
};

/// Codes columns of integers, enumerations, optionals, arrays and aggregates without loss, by reflection; see
/// docs/wire-format.md. `Stream` is BitWriter or BitReader.
template <class Stream>
class ColumnCoder {
 public:
  static constexpr bool kIsWriter = Stream::kIsWriter;
  /// For each item, its exponent minus that of the previous one.
  using Shifts = std::array<int, kMaxColumnLength>;

  explicit ColumnCoder(Stream& stream) : stream_(stream) {}

  bool code_flag(bool value) { return stream_.code_bits(value ? 1 : 0, 1) != 0; }

  template <class T>
  static void assign_value(T& item, const std::remove_const_t<T>& value) {
    if constexpr (!kIsWriter) {
      item = value;
    }
  }

  /// `items` is not empty. `delayed_items` is the column that they may follow by a tick, if any.
  template <class T>
  void code_column(const Column<T>& items, const Shifts& shifts = {}, bool is_element = false,
                   const Column<T>* delayed_items = nullptr) {
    if (items.size() == 1 || code_flag(kIsWriter && is_constant(items))) {
      code_value(*items[0], is_element);
      std::for_each(items.begin() + 1, items.end(), [&](T* item) { assign_value(*item, *items[0]); });
    } else if constexpr (std::is_scalar_v<T>) {
      code_value(*items[0], is_element);
      code_residuals(items, shifts, delayed_items == nullptr ? items : *delayed_items);
    } else if constexpr (requires { items[0]->has_value(); }) {
      code_optionals(items);
    } else if constexpr (requires { items[0]->size(); }) {
      code_arrays(items, shifts, delayed_items);
    } else {
      code_sparse_aggregates(items, is_element);
    }
  }

  template <class T>
  static bool is_constant(const Column<T>& items) {
    return std::all_of(items.begin() + 1, items.end(), [&](T* item) { return *item == *items[0]; });
  }

 private:
  static constexpr int kMaxRiceOrder = 14;
  /// As a Rice order: every residual is 0.
  static constexpr int kExactOrder = 15;

  template <class T>
  using Integer = typename std::conditional_t<std::is_enum_v<T>, std::underlying_type<std::remove_const_t<T>>,
                                              std::remove_const<T>>::type;

  template <class T>
  static std::int64_t to_integer(const T& item) {
    static_assert(sizeof(T) <= 4 && std::is_integral_v<Integer<T>>);
    return static_cast<std::int64_t>(item);  // NOLINT(bugprone-signed-char-misuse): a number, not a character
  }

  /// Returns `value`, which a reader limits to the range of `T` and assigns to `item`.
  template <class T>
  std::int64_t store_integer(T& item, std::int64_t value) {
    if constexpr (!kIsWriter) {
      item = static_cast<T>(static_cast<Integer<T>>(value));
      stream_.check_condition(to_integer(item) == value);
      if constexpr (boost::describe::has_describe_enumerators<T>::value) {
        bool is_enumerator = false;
        for_each_enumerator<T>([&](T enumerator) { is_enumerator |= enumerator == item; });
        stream_.check_condition(is_enumerator);
      }
    }
    return to_integer(item);
  }

  template <class T>
  void code_value(T& item, bool is_element) {
    if (code_flag(kIsWriter && item == std::remove_const_t<T>{})) {
      assign_value(item, {});
    } else if constexpr (std::is_same_v<const T, const bool>) {
      assign_value(item, true);
    } else if constexpr (std::is_scalar_v<T>) {
      // The elements of arrays are mantissas, which use most of their range. Other fields are mostly small.
      const int order = is_element ? 8 * sizeof(T) - 3 : 3 * sizeof(T) - 1;
      const std::int64_t value = kIsWriter ? to_integer(item) : 1;
      const std::uint64_t code =
          stream_.code_exp_golomb((std::is_signed_v<Integer<T>> ? encode_zigzag(value) : value) - 1, order) + 1;
      store_integer(item, std::is_signed_v<Integer<T>> ? decode_zigzag(code) : static_cast<std::int64_t>(code));
    } else if constexpr (requires { item.has_value(); }) {
      set_presence(item, true);
      code_value(*item, false);  // NOLINT(bugprone-unchecked-optional-access)
    } else {
      is_element |= requires { item.size(); };
      for_each_projection<T>([&](auto project) { this->code_value(project(item), is_element); });
    }
  }

  template <class T>
  static void set_presence(T& item, bool is_present) {
    if constexpr (!kIsWriter) {
      item = is_present ? T(std::in_place) : T();
    }
  }

  template <class T>
  void code_optionals(const Column<T>& items) {
    const bool are_all_present =
        code_flag(kIsWriter && std::all_of(items.begin(), items.end(), [](T* item) { return item->has_value(); }));
    Column<std::remove_reference_t<decltype(**items[0])>> values;
    for (T* item : items) {
      set_presence(*item, are_all_present || code_flag(item->has_value()));
      if (item->has_value()) {
        values.push_back(&**item);
      }
    }
    if (!values.empty()) {
      code_column(values);
    }
  }

  /// In an array of arrays, each row may repeat the previous tick's value of the row before it.
  template <class T>
  void code_arrays(const Column<T>& items, const Shifts& shifts, const Column<T>* delayed_items) {
    for (std::size_t index = 0; index < items[0]->size(); ++index) {
      const auto select_elements = [](const Column<T>& arrays, std::size_t element_index) {
        return project_column(
            arrays, [element_index](T & item) -> auto& { return item[element_index]; });
      };
      if (delayed_items != nullptr || (index > 0 && requires { items[0]->front().size(); })) {
        const auto delayed =
            delayed_items != nullptr ? select_elements(*delayed_items, index) : select_elements(items, index - 1);
        code_column(select_elements(items, index), shifts, true, &delayed);
      } else {
        code_column(select_elements(items, index), shifts, true);
      }
    }
  }

  /// Leaves out the items that have the default value, as an absent member does, because they would break each trend.
  template <class T>
  void code_sparse_aggregates(const Column<T>& items, bool is_element) {
    const auto is_default = [](T* item) { return kIsWriter && *item == std::remove_const_t<T>{}; };
    if (sizeof(T) <= sizeof(std::uint32_t) || !code_flag(std::any_of(items.begin(), items.end(), is_default))) {
      code_aggregates(items, is_element);
      return;
    }
    Column<T> others;
    for (T* item : items) {
      if (code_flag(is_default(item))) {
        assign_value(*item, {});
      } else {
        others.push_back(item);
      }
    }
    if (others.size() == 1) {
      code_value(*others[0], is_element);
    } else if (!others.empty()) {
      code_aggregates(others, is_element);
    }
  }

  /// A first field named `exponent` scales the arrays that follow it.
  template <class T>
  void code_aggregates(const Column<T>& items, bool is_element) {
    Shifts shifts{};
    for_each_projection<T>([&](auto project) {
      const auto members = project_column(items, project);
      if constexpr (requires { items[0]->exponent, members[0]->size(); }) {
        static_assert(offsetof(T, exponent) == 0);
        for (std::size_t index = 1; index < items.size(); ++index) {
          shifts[index] = items[index]->exponent - items[index - 1]->exponent;
        }
        this->code_column(members, shifts);
      } else {
        this->code_column(members, {}, is_element);
      }
    });
  }

  /// Calls `visit(index, predictions)` for each item after the first. It returns that item's value.
  template <class T, class Visitor>
  static void predict_items(const Column<T>& items, const Shifts& shifts, const Column<T>& delayed_items,
                            Visitor visit) {
    ColumnPredictor predictor(to_integer(*items[0]));
    for (std::size_t index = 1; index < items.size(); ++index) {
      std::int64_t delayed = to_integer(*delayed_items[index - 1]);
      if (shifts[index] != 0) [[unlikely]] {
        predictor.rescale_values(shifts[index]);
        delayed = ColumnPredictor::rescale_value(delayed, shifts[index]);
      }
      predictor.add_value(visit(index, predictor.predict_values(delayed)));
    }
  }

  /// Returns the index of the best predictor, and the Rice order of its residuals.
  template <class T>
  static std::pair<std::size_t, int> select_predictor(const Column<T>& items, const Shifts& shifts,
                                                      const Column<T>& delayed_items) {
    std::array<int, ColumnPredictor::kCount> width_sums{};
    predict_items(items, shifts, delayed_items, [&](std::size_t index, const auto& predictions) {
      const std::int64_t value = to_integer(*items[index]);
      for (std::size_t kind = 0; kind < width_sums.size(); ++kind) {
        width_sums[kind] += static_cast<int>(std::bit_width(2 * encode_zigzag(value - predictions[kind]) + 1)) - 1;
      }
      return value;
    });
    const auto best = std::ranges::min_element(width_sums);
    const int count = static_cast<int>(items.size()) - 1;
    return {best - width_sums.begin(),
            *best == 0 ? kExactOrder : std::min((4 * *best + count) / (4 * count), kMaxRiceOrder)};
  }

  template <class T>
  void code_residuals(const Column<T>& items, const Shifts& shifts, const Column<T>& delayed_items) {
    const auto best = kIsWriter ? select_predictor(items, shifts, delayed_items) : std::pair<std::size_t, int>{};
    const std::size_t kind = stream_.code_bits(best.first, 3);
    const int order = static_cast<int>(stream_.code_bits(best.second, 4));
    stream_.check_condition(kind < ColumnPredictor::kCount);
    predict_items(items, shifts, delayed_items, [&](std::size_t index, const auto& predictions) {
      const std::int64_t prediction = predictions[std::min(kind, ColumnPredictor::kCount - 1)];
      const std::uint64_t residual = kIsWriter ? encode_zigzag(to_integer(*items[index]) - prediction) : 0;
      return store_integer(*items[index],
                           prediction + (order == kExactOrder ? 0 : decode_zigzag(stream_.code_rice(residual, order))));
    });
  }

  Stream& stream_;
};

// NOLINTEND(bugprone-branch-clone)

}  // namespace wabp

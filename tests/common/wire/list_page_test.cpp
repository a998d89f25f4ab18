#include "common/wire/list_page.hpp"

#include <gtest/gtest.h>
#include <map>

#include "common/wire/datagram.hpp"

namespace wabp {
namespace {

TEST(ListPage, OneRoundOfPagesShowsEveryKeyAndEveryAbsence) {
  using Page = StaticVector<std::uint32_t, 4>;
  for (std::uint32_t item_count = 0; item_count < 14; ++item_count) {
    std::vector<std::uint32_t> items;
    std::map<std::uint32_t, bool> expected{{0, false}, {UINT32_MAX, false}};
    for (std::uint32_t index = 0; index < item_count; ++index) {
      expected[items.emplace_back(10 * index + 5)] = true;
      expected[items.back() + 1] = false;
    }
    std::map<std::uint32_t, bool> received;
    std::size_t next_index = 0;
    for (std::size_t page_index = 0; page_index <= item_count / 3; ++page_index) {
      const auto page = take_next_page<Page>(items, next_index);
      for (const auto& [key, is_listed] : expected) {
        if (is_key_in_page_range(page, key)) {
          EXPECT_EQ(received[key] = std::ranges::count(page, key) > 0, is_listed);
        }
      }
    }
    EXPECT_EQ(received, expected);
  }
}

/// Gives every optional field a value and every list its capacity.
template <class T>
void fill_to_capacity(T& value) {
  if constexpr (requires { T::static_capacity; }) {
    value.resize(value.capacity());
  } else if constexpr (requires { value.has_value(); }) {
    fill_to_capacity(value.emplace());
  } else if constexpr (std::is_aggregate_v<T> && !std::ranges::range<T>) {
    boost::pfr::for_each_field(value, [](auto& field) { fill_to_capacity(field); });
  }
}

template <class T>
std::size_t compute_largest_size() {
  T message;
  fill_to_capacity(message);
  return sizeof T::kTypeCode + get_encoded_size(message);
}

TEST(MessageSize, FullPeriodicMessagesFitADatagram) {
  EXPECT_LE(compute_largest_size<SubstationHeartbeat>(), kMaxPayloadSize);
  EXPECT_LE(compute_largest_size<MasterHeartbeat>(), kMaxPayloadSize);
  EXPECT_LE(compute_largest_size<RecordRequest>(), kMaxPayloadSize);
  EXPECT_LE(compute_largest_size<RefusalNotice>(), kMaxPayloadSize);
}

}  // namespace
}  // namespace wabp

#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "common/core/identifiers.hpp"
#include "common/core/static_vector.hpp"

// A periodic message carries a list of any length as pages. The list ascends by a 32-bit key. A page that is not full
// is the whole list. A full one has every item from its first key to its last, wrapping around the largest key.

namespace wabp {

/// Returns the page of `items` that starts at `next_index`, and advances that to the page's last item, so that no key
/// lies between two pages.
template <class Page, class Item>
Page take_next_page(const std::vector<Item>& items, std::size_t& next_index) {
  if (items.size() < Page::static_capacity) {
    return Page(items.begin(), items.end());
  }
  Page page;
  for (std::size_t offset = 0; offset < Page::static_capacity; ++offset) {
    page.push_back(items[(next_index + offset) % items.size()]);
  }
  next_index = (next_index + page.size() - 1) % items.size();
  return page;
}

/// Returns whether `page` shows if its list has an item with `key`.
template <class Item, std::size_t PageSize, class KeyGetter = std::identity>
bool is_key_in_page_range(const StaticVector<Item, PageSize>& page, std::uint32_t key, KeyGetter get_key = {}) {
  if (page.size() < PageSize) {
    return true;
  }
  const auto first_key = static_cast<std::uint32_t>(std::invoke(get_key, page.front()));
  const auto last_key = static_cast<std::uint32_t>(std::invoke(get_key, page.back()));
  return key - first_key <= last_key - first_key;
}

}  // namespace wabp

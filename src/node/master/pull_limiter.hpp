#pragma once

#include <algorithm>
#include <array>

#include "protocol/orders/order_link.hpp"

namespace wabp {

/// Limits the links on which a master pulls orders, because all of them offer the same ones.
///
/// A link keeps its slot for as long as it makes progress, since another would start from its own first version. A
/// faulty node can simulate progress indefinitely, but it occupies only one of the two slots.
class PullLimiter {
 public:
  /// Returns whether `link` lacks orders and holds a slot. The address of `link` must not change.
  bool acquire_slot(const OrderLink& link, Timestamp now) {
    if (link.has_merged_state()) {
      return false;
    }
    auto* slot = std::ranges::find(slots_, &link, &Slot::link);
    if (slot == slots_.end()) {
      slot = std::ranges::find_if(slots_, [&](const Slot& other) { return other.is_free(now); });
    }
    if (slot == slots_.end()) {
      return false;
    }
    if (slot->link != &link || slot->merged_version < link.get_merged_version()) {
      *slot = {&link, link.get_merged_version(), now};
    }
    return true;
  }

 private:
  /// Allows for one lost request.
  static constexpr Duration kProgressTimeout = 3 * OrderLink::kRetryInterval;

  struct Slot {
    bool is_free(Timestamp now) const {
      return link == nullptr || link->has_merged_state() || std::chrono::abs(now - renewed_at) >= kProgressTimeout;
    }

    const OrderLink* link = nullptr;
    /// The link's progress at `renewed_at`.
    std::uint32_t merged_version = 0;
    Timestamp renewed_at;
  };

  std::array<Slot, 2> slots_;
};

}  // namespace wabp

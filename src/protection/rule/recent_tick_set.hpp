#pragma once

#include <bitset>
#include <utility>

#include "common/core/time.hpp"

namespace wabp {

/// A set of ticks that keeps only those within 64 ticks of its latest.
class RecentTickSet {
 public:
  void add_tick(Tick tick) {
    if (tick > latest_tick_) {
      ages_ <<= static_cast<std::size_t>((tick - std::exchange(latest_tick_, tick)).count());
    }
    if (get_age(tick) < ages_.size()) {
      ages_.set(get_age(tick));
    }
  }

  bool contains(Tick tick) const { return get_age(tick) < ages_.size() && ages_[get_age(tick)]; }

 private:
  /// Wraps around to a large value for a later tick.
  std::size_t get_age(Tick tick) const { return static_cast<std::size_t>((latest_tick_ - tick).count()); }

  Tick latest_tick_;
  std::bitset<64> ages_;
};

}  // namespace wabp

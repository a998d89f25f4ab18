#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "planning/grid/communication_graph.hpp"

namespace wabp {

using DelayUs = std::uint16_t;
/// Stands for every delay that is longer, or between substations that are too far apart to share an area.
inline constexpr DelayUs kMaxDelayUs = std::numeric_limits<DelayUs>::max();

inline DelayUs convert_to_delay_us(double delay_ms) {
  return static_cast<DelayUs>(std::clamp<double>(std::round(delay_ms * 1000), 0, kMaxDelayUs));
}

/// The symmetric matrix of least delays between substations.
class DelayMatrix {
 public:
  /// Computes the delays from each substation to the `neighbor_count` nearest ones.
  DelayMatrix(const CommunicationGraph& graph, std::size_t substation_count, std::size_t neighbor_count);

  [[nodiscard]] std::span<const DelayUs> get_row(SubstationIndex substation) const {
    return {delays_us_.data() + substation * size_, size_};
  }

  /// Returns the substations within `radius_us` of every one of `centers`, in ascending order.
  [[nodiscard]] std::vector<SubstationIndex> find_within(std::span<const SubstationIndex> centers,
                                                         DelayUs radius_us) const;

  /// Returns the largest delay between one of `sources` and one of `targets`.
  [[nodiscard]] DelayUs get_max_delay(std::span<const SubstationIndex> sources,
                                      std::span<const SubstationIndex> targets) const {
    DelayUs max_delay_us = 0;
    for (const SubstationIndex source : sources) {
      for (const SubstationIndex target : targets) {
        max_delay_us = std::max(max_delay_us, delays_us_[source * size_ + target]);
      }
    }
    return max_delay_us;
  }

 private:
  /// Works in bands of rows, so that each cache line of the lower triangle is loaded once.
  void make_symmetric();

  std::size_t size_;
  std::vector<DelayUs> delays_us_;
};

}  // namespace wabp

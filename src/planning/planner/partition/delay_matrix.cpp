#include "planning/planner/partition/delay_matrix.hpp"

#include "planning/grid/router.hpp"
#include "planning/planner/partition/parallel_shards.hpp"

namespace wabp {

DelayMatrix::DelayMatrix(const CommunicationGraph& graph, std::size_t substation_count, std::size_t neighbor_count)
    : size_(substation_count), delays_us_(size_ * size_, kMaxDelayUs) {
  process_in_shards(size_, [&](std::size_t begin, std::size_t end) {
    Router router(graph);
    for (std::size_t source = begin; source < end; ++source) {
      std::size_t visited_count = 0;
      router.visit_sites(source, {}, [&](SiteIndex site, double delay_ms) {
        if (site < size_) {
          delays_us_[source * size_ + site] = convert_to_delay_us(delay_ms);
          ++visited_count;
        }
        return visited_count < neighbor_count;
      });
    }
  });
  make_symmetric();
}

void DelayMatrix::make_symmetric() {
  constexpr std::size_t kBandHeight = 32;
  for (std::size_t band = 0; band < size_; band += kBandHeight) {
    for (std::size_t column = band; column < size_; ++column) {
      for (std::size_t row = band; row < std::min(column, band + kBandHeight); ++row) {
        DelayUs& upper = delays_us_[row * size_ + column];
        DelayUs& lower = delays_us_[column * size_ + row];
        upper = lower = std::min(upper, lower);
      }
    }
  }
}

std::vector<SubstationIndex> DelayMatrix::find_within(std::span<const SubstationIndex> centers,
                                                      DelayUs radius_us) const {
  std::vector<SubstationIndex> substations;
  const std::span<const DelayUs> row = get_row(centers[0]);
  for (SubstationIndex index = 0; index < row.size(); ++index) {
    if (row[index] <= radius_us) {
      substations.push_back(SubstationIndex{index});
    }
  }
  std::erase_if(substations, [&](SubstationIndex index) { return get_max_delay(centers, {&index, 1}) > radius_us; });
  return substations;
}

}  // namespace wabp

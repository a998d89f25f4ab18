#include "planner/partition/delay_matrix.hpp"

#include "grid/router.hpp"

namespace wabp {

DelayMatrix::DelayMatrix(const CommunicationGraph& graph, std::size_t substation_count, std::size_t neighbor_count)
    : size_(substation_count), delays_us_(size_ * size_, kMaxDelayUs) {
  Router router(graph);
  for (SubstationIndex source = 0; source < size_; ++source) {
    std::size_t visited_count = 0;
    router.visit_sites(source, {}, [&](SiteIndex site, double delay_ms) {
      if (site < size_) {
        const DelayUs delay_us = convert_to_delay_us(delay_ms);
        delays_us_[source * size_ + site] = delay_us;
        delays_us_[site * size_ + source] = delay_us;
        ++visited_count;
      }
      return visited_count < neighbor_count;
    });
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

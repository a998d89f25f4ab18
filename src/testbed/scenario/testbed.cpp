#include "testbed/scenario/testbed.hpp"

namespace wabp {

std::optional<Timestamp> find_first_inception(const Plan& plan, const GridRecord& record, AreaId area,
                                              Timestamp not_before) {
  std::optional<Timestamp> inception;
  // The faults are in order of inception.
  for (auto fault = record.faults.rbegin(); fault != record.faults.rend() && fault->periods.front().from >= not_before;
       ++fault) {
    if (plan.zones[to_underlying(fault->zone)].area == area) {
      inception = fault->periods.front().from;
    }
  }
  return inception;
}

}  // namespace wabp

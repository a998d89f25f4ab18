#include "common/wire/control_messages.hpp"

#include "common/core/capacity.hpp"

namespace wabp {

void add_areas(std::span<const AreaId> areas, AreaList& list) {
  for (const AreaId area : areas) {
    if (std::ranges::count(as_span(list), area) == 0 && check_capacity(list, Capacity::served_areas)) {
      list.push_back(area);
    }
  }
}

}  // namespace wabp

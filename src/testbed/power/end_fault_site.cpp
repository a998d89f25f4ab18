#include "testbed/power/end_fault_site.hpp"

#include "testbed/power/element_index.hpp"

namespace wabp {

std::optional<EndFaultSite> find_end_fault_site(const Plan& plan, const FaultAction& action) {
  const std::optional<TerminalId> breaker =
      action.end_fault_breaker_name.empty() ? std::nullopt : find_breaker(plan, action.end_fault_breaker_name);
  if (!breaker || is_feeder(get_terminal(plan, *breaker))) {
    return std::nullopt;
  }
  const std::array<FaultSite, 2> sites = find_breaker_sites(plan, *breaker);
  const auto get_vertex = [&](const FaultSite& site) {
    return site.branch ? get_branch_vertex(plan.grid, *site.branch) : site.bus;
  };
  for (const std::size_t side : {0, 1}) {
    if (std::ranges::count(find_named_elements(plan.grid, action.element_name), get_vertex(sites[side])) > 0) {
      return EndFaultSite{*breaker, get_vertex(sites[side]), get_vertex(sites[1 - side]), sites[side]};
    }
  }
  return std::nullopt;
}

}  // namespace wabp

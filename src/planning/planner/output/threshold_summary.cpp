#include "planning/planner/output/threshold_summary.hpp"

#include <fmt/core.h>
#include <map>

#include "common/core/terminal_ratings.hpp"

namespace wabp {

std::vector<std::string> describe_current_thresholds(const Plan& plan) {
  std::map<std::pair<double, std::string>, std::size_t, std::greater<>> counts;
  for (const PlanTerminal& terminal : plan.terminals) {
    if (terminal.config.opposite_of) {
      continue;
    }
    const double base_kv = plan.grid.buses[to_underlying(terminal.config.bus)].base_kv;
    const auto [rating, noise, pickup, detector] = derive_thresholds_a(terminal.config, base_kv);
    const ZoneConfig& zone = get_front_zone(plan, terminal);
    ++counts[{base_kv, fmt::format("{:.0f} A{}: noise {:.1f} A, disturbance {:.0f} A, differential {:.0f} A, breaker "
                                   "failure {:.0f} A",
                                   rating, terminal.config.ct_rating_a ? "" : " (assumed)", noise, pickup,
                                   zone.settings.pickup_milli_pu * get_base_current_a(base_kv) / 1000, detector)}];
  }
  std::vector<std::string> sentences;
  sentences.reserve(counts.size());
  for (const auto& [group, count] : counts) {
    sentences.push_back(
        fmt::format("{:g} kV, {} {} of {}", group.first, count, count == 1 ? "CT" : "CTs", group.second));
  }
  return sentences;
}

}  // namespace wabp

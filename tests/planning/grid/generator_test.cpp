#include <gtest/gtest.h>
#include <algorithm>

#include "common/core/random.hpp"
#include "planning/grid/grid_generator.hpp"
#include "planning/grid/link_cuts.hpp"

namespace wabp {
namespace {

std::size_t count_components(const CommunicationGraph& graph, const std::vector<LinkIndex>& cut_links) {
  Router router({.site_count = graph.site_count});
  for (LinkIndex link = 0; link < graph.links.size(); ++link) {
    if (std::ranges::count(cut_links, link) == 0) {
      router.add_link(graph.links[link]);
    }
  }
  return router.find_components().size();
}

TEST(GridGenerator, MakesOneBalancedIslandWhoseLinksSurviveAnyCut) {
  for (const std::size_t count : {2, 3, 4, 7, 25, 200}) {
    const GridInput input = generate_grid({.substation_count = count, .seed = count});
    EXPECT_EQ(input.grid.substations.size(), count);
    EXPECT_EQ(std::ranges::count(input.grid.sources, true, &Source::is_slack), 1);
    double surplus_pu = 0;
    for (const Source& source : input.grid.sources) {
      surplus_pu += source.active_power_pu;
    }
    for (const Bus& bus : input.grid.buses) {
      surplus_pu -= bus.load_pu.real();
    }
    EXPECT_NEAR(surplus_pu / static_cast<double>(count), 0, 0.01);
    for (const LinkCut& cut : list_single_cuts(input.communication)) {
      EXPECT_EQ(count_components(input.communication, cut.links), 1) << cut.name;
    }
  }
}

TEST(LinkCuts, DetachedComponentsMatchAFullSearch) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    CommunicationGraph graph{.site_count = 150};
    for (SiteIndex index = 1; index < 170; ++index) {
      const SiteIndex site = index < graph.site_count ? index : 1 + random.draw_index(graph.site_count - 1);
      graph.links.push_back({.sites = {site, static_cast<SiteIndex>(random.draw_index(site))},
                             .delay_ms = random.draw_uniform(),
                             .risk_groups = {std::to_string(random.draw_index(40))}});
    }
    Router router(graph);
    for (const LinkCut& cut : list_single_cuts(graph)) {
      ASSERT_EQ(find_detached_components(graph, router, cut).size() + 1, count_components(graph, cut.links)) << seed;
    }
  }
}

}  // namespace
}  // namespace wabp

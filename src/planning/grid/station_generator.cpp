#include "planning/grid/station_generator.hpp"

#include <fmt/core.h>

namespace wabp {
namespace {

constexpr double kMinSwitchgearKv = 230;
constexpr std::size_t kMinRingSize = 3;
constexpr std::size_t kMaxRingSize = 6;

/// Builds the switchgear that replaces one bus. That bus keeps its feeder.
class SwitchgearBuilder {
 public:
  SwitchgearBuilder(GridModel& grid, BusIndex bus, std::vector<BranchEndIndex> ends)
      : grid_(grid),
        bus_(bus),
        ends_(std::move(ends)),
        prefix_(fmt::format("{} {}kV", grid.substations[grid.buses[bus].substation].name, grid.buses[bus].base_kv)) {}

  /// An odd element gets a diameter of two breakers.
  void add_breaker_and_a_half() {
    const BusIndex second_busbar = add_bus(grid_.buses[bus_].name + " B");
    for (std::size_t index = 0; index < ends_.size(); index += 2) {
      BusIndex node = add_element_node(bus_, index);
      if (index + 1 < ends_.size()) {
        node = add_element_node(node, index + 1);
      }
      add_breaker(node, second_busbar);
    }
  }

  /// The bus becomes the first node of the ring: its feeder's, or else its first element's.
  void add_ring(bool has_feeder) {
    if (!has_feeder) {
      connect_element(bus_, 0);
    }
    BusIndex node = bus_;
    for (std::size_t index = has_feeder ? 0 : 1; index < ends_.size(); ++index) {
      node = add_element_node(node, index);
    }
    add_breaker(node, bus_);
  }

  /// The bays start on alternating busbars, and the coupler is closed. The feeder stays on the first busbar.
  void add_double_busbar() {
    const std::array busbars{bus_, add_bus(grid_.buses[bus_].name + " B")};
    add_breaker(busbars[1], busbars[0]);
    for (std::size_t index = 0; index < ends_.size(); ++index) {
      const BusIndex node = add_bus(fmt::format("node {} S{}", prefix_, index + 1));
      for (const std::size_t busbar : {0, 1}) {
        grid_.switches.push_back({fmt::format("{} DS{}{}", prefix_, index + 1, "AB"[busbar]),
                                  SwitchKind::disconnector,
                                  {busbars[busbar], node},
                                  busbar == index % 2});
      }
      add_element_node(node, index);
    }
  }

 private:
  BusIndex add_bus(std::string name) {
    const Bus& original = grid_.buses[bus_];
    grid_.buses.push_back({.name = std::move(name), .substation = original.substation, .base_kv = original.base_kv});
    return grid_.buses.size() - 1;
  }

  void add_breaker(BusIndex from, BusIndex to) {
    grid_.switches.push_back({fmt::format("{} CB{}", prefix_, ++breaker_count_), SwitchKind::breaker, {from, to}});
  }

  /// Returns a new node with the element `index`, and a breaker from `previous_node`.
  BusIndex add_element_node(BusIndex previous_node, std::size_t index) {
    const BusIndex node = add_bus(fmt::format("node {} N{}", prefix_, index + 1));
    add_breaker(previous_node, node);
    connect_element(node, index);
    return node;
  }

  /// A line gets a disconnector.
  void connect_element(BusIndex node, std::size_t index) {
    Branch& branch = grid_.branches[ends_[index].branch];
    BusIndex& end_bus = branch.buses[ends_[index].end_index];
    end_bus = node;
    if (branch.kind == BranchKind::line) {
      end_bus = add_bus(fmt::format("node {} L{}", prefix_, index + 1));
      grid_.switches.push_back({fmt::format("{} DS{}", prefix_, index + 1), SwitchKind::disconnector, {node, end_bus}});
    }
  }

  GridModel& grid_;
  BusIndex bus_;
  std::vector<BranchEndIndex> ends_;
  std::string prefix_;
  std::size_t breaker_count_ = 0;
};

}  // namespace

void draw_station_layouts(GridModel& grid, Random& random) {
  const std::vector<bool> has_feeder = find_feeder_buses(grid);
  std::vector<std::vector<BranchEndIndex>> bus_ends(grid.buses.size());
  for (BranchIndex branch = 0; branch < grid.branches.size(); ++branch) {
    for (std::uint32_t end_index = 0; end_index < grid.branches[branch].buses.size(); ++end_index) {
      bus_ends[grid.branches[branch].buses[end_index]].push_back({branch, end_index});
    }
  }
  for (BusIndex bus = 0; bus < bus_ends.size(); ++bus) {
    std::vector<BranchEndIndex>& ends = bus_ends[bus];
    if (grid.buses[bus].base_kv < kMinSwitchgearKv) {
      continue;
    }
    std::shuffle(ends.begin(), ends.end(), random.get_engine());
    const std::size_t ring_size = ends.size() + (has_feeder[bus] ? 1 : 0);
    SwitchgearBuilder builder(grid, bus, ends);
    const std::size_t layout = random.draw_index(3);
    if (layout == 0 && ends.size() >= 2) {
      builder.add_double_busbar();
    } else if (layout == 1 && ring_size >= kMinRingSize && ring_size <= kMaxRingSize) {
      builder.add_ring(has_feeder[bus]);
    } else {
      builder.add_breaker_and_a_half();
    }
  }
}

}  // namespace wabp

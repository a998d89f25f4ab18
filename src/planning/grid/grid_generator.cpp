#include "planning/grid/grid_generator.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"
#include "common/core/measurement.hpp"
#include "common/core/random.hpp"
#include "planning/grid/grid_draft.hpp"
#include "planning/grid/link_design.hpp"
#include "planning/grid/planar_mesh.hpp"
#include "planning/grid/station_generator.hpp"
#include "planning/grid/typical_equipment.hpp"

namespace wabp {
namespace {

struct VoltageLevel {
  double base_kv;
  /// The share of the substations that have a bus at this level.
  double substation_share;
  double lines_per_bus;
  double line_rating_mva;
  /// Of the transformer to the next lower level.
  double transformer_rating_mva;
};

constexpr std::array kVoltageLevels{VoltageLevel{138, 1, 1.25, 200, 0}, VoltageLevel{230, 0.2, 1.2, 500, 400},
                                    VoltageLevel{345, 0.05, 1.3, 1200, 800}};
constexpr double kMeanSpacingKm = 27;
/// Leaves a small grid room for masters that are 50 km apart.
constexpr double kMinSideKm = 130;
constexpr double kUrbanShare = 0.2;
constexpr double kCityRadiusKm = 20;
constexpr double kPlantShare = 0.25;
constexpr double kLossShare = 0.005;
constexpr double kSharedDuctShare = 0.15;

/// Substations are in order of importance. Every range of indices is spread evenly over the territory, so the first
/// ones carry the overlays and the plants, and the last ones are radial.
class GridGenerator {
 public:
  explicit GridGenerator(const GeneratorOptions& options)
      : options_(options),
        random_(options.seed, options.variant),
        meshed_count_(options.substation_count - get_share_count(options.special_line_share)) {}

  GridInput generate_input() {
    draft_.grid.name = "Velmora";
    draw_sites();
    for (const VoltageLevel& level : kVoltageLevels) {
      add_voltage_level(level);
    }
    for (auto radial = static_cast<BusIndex>(meshed_count_); radial < sites_.size(); ++radial) {
      add_line(kVoltageLevels[0], {find_nearest_site(sites_[radial].position, meshed_count_), radial}, 1);
    }
    add_loads_and_plants();
    GridInput input{complete_grid(std::move(draft_)), {}};
    input.grid.assumptions = {fmt::format("The grid and its links were generated from seed {}.", options_.seed)};
    input.communication = make_corridor_links(input.grid);
    add_shared_ducts(input.communication);
    add_backup_links(input.grid, input.communication, list_single_cuts(input.communication));
    if (options_.station_layouts == StationLayouts::mixed) {
      draw_station_layouts(input.grid, random_);
    }
    return input;
  }

 private:
  [[nodiscard]] std::size_t get_share_count(double share) const {
    return static_cast<std::size_t>(std::ceil(share * static_cast<double>(options_.substation_count)));
  }

  [[nodiscard]] SubstationIndex find_nearest_site(const Position& position, std::size_t site_count) const {
    SubstationIndex nearest = 0;
    double nearest_km = kUnreachableMs;
    for (SubstationIndex site = 0; site < site_count; ++site) {
      const double distance_km = compute_distance_km(position, sites_[site].position);
      if (distance_km < nearest_km) {
        nearest = site;
        nearest_km = distance_km;
      }
    }
    return nearest;
  }

  /// Best-candidate sampling: returns the candidate that is farthest from all sites so far.
  Position select_position(const std::function<Position()>& draw_candidate) {
    constexpr int kCandidateCount = 4;
    Position best_position;
    double best_clearance_km = -1;
    for (int count = 0; count < kCandidateCount; ++count) {
      const Position position = draw_candidate();
      if (sites_.empty()) {
        return position;
      }
      const Position& nearest = sites_[find_nearest_site(position, sites_.size())].position;
      const double clearance_km = compute_distance_km(position, nearest);
      if (clearance_km > best_clearance_km) {
        best_position = position;
        best_clearance_km = clearance_km;
      }
    }
    return best_position;
  }

  void draw_sites() {
    const double side_km = std::max(kMinSideKm, kMeanSpacingKm * std::sqrt(options_.substation_count));
    const std::size_t city_count = get_share_count(0.03);
    while (sites_.size() < options_.substation_count) {
      const bool is_urban = sites_.size() >= get_share_count(kPlantShare) && sites_.size() < meshed_count_ &&
                            random_.draw_bernoulli(kUrbanShare);
      const Position city = is_urban ? sites_[random_.draw_index(city_count)].position : Position{};
      const Position position = select_position([&] {
        return is_urban ? Position{random_.draw_normal(city.x_km, kCityRadiusKm),
                                   random_.draw_normal(city.y_km, kCityRadiusKm)}
                        : Position{random_.draw_uniform(0, side_km), random_.draw_uniform(0, side_km)};
      });
      sites_.push_back({fmt::format("s{:04}", sites_.size()), position});
    }
    top_buses_.resize(sites_.size());
  }

  void add_voltage_level(const VoltageLevel& level) {
    const std::size_t bus_count = get_share_count(level.substation_share);
    if (bus_count < 2) {
      return;
    }
    for (SubstationIndex site = 0; site < bus_count; ++site) {
      add_bus(level, site);
    }
    const std::vector<MeshEdge> edges =
        make_planar_mesh({sites_.data(), std::min(bus_count, meshed_count_)}, level.lines_per_bus, random_);
    const auto double_circuit_interval = static_cast<std::size_t>(std::lround(1 / options_.special_line_share));
    for (std::size_t index = 0; index < edges.size(); ++index) {
      const std::array buses{top_buses_[edges[index][0]], top_buses_[edges[index][1]]};
      add_line(level, buses, 1);
      if (index % double_circuit_interval == 0) {
        add_line(level, buses, 2);
      }
    }
  }

  void add_bus(const VoltageLevel& level, SubstationIndex site) {
    GridModel& grid = draft_.grid;
    const auto bus = static_cast<BusIndex>(grid.buses.size());
    const std::string name = fmt::format("{} {}kV", sites_[site].name, level.base_kv);
    grid.buses.push_back({.name = "bus " + name, .substation = site, .base_kv = level.base_kv});
    draft_.bus_locations.push_back({sites_[site].name, sites_[site].position});
    if (level.transformer_rating_mva > 0) {
      grid.branches.push_back({.name = "transformer " + name,
                               .kind = BranchKind::transformer,
                               .buses = {bus, top_buses_[site]},
                               .sections = {{get_typical_transformer_impedance(level.transformer_rating_mva)}},
                               .rating_mva = level.transformer_rating_mva,
                               .ratio = 1 - 0.00625 * static_cast<double>(random_.draw_index(3))});
    }
    top_buses_[site] = bus;
  }

  void add_line(const VoltageLevel& level, std::array<BusIndex, 2> buses, int circuit_number) {
    constexpr double kReactorCompensation = 0.7;
    GridModel& grid = draft_.grid;
    const GridSubstation& first = sites_[grid.buses[buses[0]].substation];
    const GridSubstation& second = sites_[grid.buses[buses[1]].substation];
    const double length_km = std::max(1.0, kRouteFactor * compute_distance_km(first.position, second.position));
    const BranchSection section = make_line_section(get_typical_line_parameters(level.base_kv, grid.frequency_hz),
                                                    length_km, level.base_kv, grid.frequency_hz);
    grid.branches.push_back(
        {.name = fmt::format("line {}-{} {}kV #{}", first.name, second.name, level.base_kv, circuit_number),
         .buses = {buses[0], buses[1]},
         .sections = {section},
         .rating_mva = level.line_rating_mva});
    if (level.base_kv == kVoltageLevels.back().base_kv) {
      for (const BusIndex bus : buses) {
        grid.buses[bus].shunt_pu -= std::complex(0.0, kReactorCompensation * section.susceptance_pu / 2);
      }
    }
  }

  /// Sizes each plant for the load nearest to it, times a random factor that makes the lines carry transfers.
  void add_loads_and_plants() {
    GridModel& grid = draft_.grid;
    const std::size_t plant_count = std::min(meshed_count_, std::max<std::size_t>(2, get_share_count(kPlantShare)));
    std::vector<double> outputs_pu(plant_count);
    double load_pu = 0;
    for (SubstationIndex site = 0; site < sites_.size(); ++site) {
      const double power_pu = random_.draw_uniform(10, site < meshed_count_ ? 80 : 40) / kBaseMva;
      grid.buses[site].load_pu = {power_pu, power_pu * random_.draw_uniform(0.1, 0.3)};
      outputs_pu[find_nearest_site(sites_[site].position, plant_count)] += power_pu;
      load_pu += power_pu;
    }
    double generation_pu = 0;
    for (double& output_pu : outputs_pu) {
      output_pu *= random_.draw_uniform(0.5, 1.5);
      generation_pu += output_pu;
    }
    for (SubstationIndex site = 0; site < plant_count; ++site) {
      const double output_pu = outputs_pu[site] * (1 + kLossShare) * load_pu / generation_pu;
      grid.sources.push_back({.bus = top_buses_[site],
                              .rating_mva = std::max(150.0, output_pu * kBaseMva * random_.draw_uniform(1.4, 2)),
                              .active_power_pu = output_pu,
                              .voltage_setpoint_pu = 1.03});
    }
  }

  /// At some substations, two fibers leave through the same duct.
  void add_shared_ducts(CommunicationGraph& graph) {
    std::vector<std::vector<LinkIndex>> site_links(graph.site_count);
    for (LinkIndex link = 0; link < graph.links.size(); ++link) {
      for (const SiteIndex site : graph.links[link].sites) {
        site_links[site].push_back(link);
      }
    }
    for (SiteIndex site = 0; site < graph.site_count; ++site) {
      if (site_links[site].size() >= 2 && random_.draw_bernoulli(kSharedDuctShare)) {
        for (const LinkIndex link : {site_links[site][0], site_links[site][1]}) {
          graph.links[link].risk_groups.push_back("duct " + sites_[site].name);
        }
      }
    }
  }

  GeneratorOptions options_;
  Random random_;
  /// The substations from this index on are radial.
  std::size_t meshed_count_;
  std::vector<GridSubstation> sites_;
  /// Each substation's bus of the highest voltage so far. Its 138 kV bus has the substation's own index.
  std::vector<BusIndex> top_buses_;
  GridDraft draft_;
};

}  // namespace

GridInput generate_grid(const GeneratorOptions& options) {
  if (options.substation_count < 2 || options.substation_count > kMaxSubstationCount) {
    throw InputError(fmt::format("cannot generate a grid of {} substations; expected 2 to {}", options.substation_count,
                                 kMaxSubstationCount));
  }
  return GridGenerator(options).generate_input();
}

}  // namespace wabp

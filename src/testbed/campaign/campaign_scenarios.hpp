#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "common/core/enum_names.hpp"

namespace wabp {

/// The families of random scenarios; docs/internals/simulation.md describes them.
enum class FailureClass : std::uint8_t {
  mixed,
  classic,
  storm,
  holder_crash,
  holder_pause,
  holder_isolation,
  holder_crash_slow_standby,
  holder_pause_slow_standby,
  holder_isolation_slow_standby,
  standby_crash,
  masters_cut,
  end_cut,
  grid_change,
  lasting_paths,
  staggered_steps,
  zone_move,
  stations,
  station_failures,
  two_networks,
  network_cut,
  backup_duty,
  consecutive_faults,
  dead_station,
  silent_station,
  station_positions
};
BOOST_DESCRIBE_ENUM(FailureClass, mixed, classic, storm, holder_crash, holder_pause, holder_isolation,
                    holder_crash_slow_standby, holder_pause_slow_standby, holder_isolation_slow_standby, standby_crash,
                    masters_cut, end_cut, grid_change, lasting_paths, staggered_steps, zone_move, stations,
                    station_failures, two_networks, network_cut, backup_duty, consecutive_faults, dead_station,
                    silent_station, station_positions)

/// The name of the faults that a mixed scenario injects after every failure has been repaired.
inline constexpr std::string_view kProbeFaultName = "probe";

/// The least and the most substations of an area. Each class has its own default.
using AreaSizes = std::optional<std::array<int, 2>>;

/// These return the text of a scenario file, which depends only on their arguments.
std::string generate_scenario(FailureClass failure_class, std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_mixed_scenario(std::uint64_t seed, const AreaSizes& area_sizes, bool has_two_networks = false);
std::string generate_classic_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_grid_change_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
/// Has only the grid, the network and the faults; simulate_zone_moves() draws the rest from the seed.
std::string generate_zone_move_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_lasting_paths_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_staggered_steps_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_backup_duty_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_consecutive_faults_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
std::string generate_stations_scenario(std::uint64_t seed, const AreaSizes& area_sizes, bool has_instrument_failures);
std::string generate_station_positions_scenario(std::uint64_t seed, const AreaSizes& area_sizes);
/// With `has_dc_loss` the stage must trip, and otherwise it must not.
std::string generate_dead_station_scenario(std::uint64_t seed, const AreaSizes& area_sizes, bool has_dc_loss);

/// Returns `scenario_text` with the key `one_core_percent`, or without a value one that `seed` selects.
std::string add_ct_cores(const std::string& scenario_text, std::uint64_t seed, std::optional<double> one_core_percent);

}  // namespace wabp

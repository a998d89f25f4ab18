#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace wabp {

/// A fault in a grid of examples/stations, and the breakers that must get a trip, as read from the grid's diagram.
struct StationFault {
  std::string grid;
  std::string element;
  std::vector<std::string> breakers;
  /// One of `breakers` that does not open, and the further breakers that must then get a trip.
  std::string stuck_breaker;
  std::vector<std::string> backup_breakers;
  /// A ground fault behind a delta winding draws no current.
  std::string fault_type = "ag";
};

inline std::filesystem::path get_station_example_path(const std::string& grid) {
  return std::filesystem::path(WABP_SOURCE_DIRECTORY) / "examples" / "stations" / grid;
}

inline std::vector<StationFault> list_station_faults() {
  const std::string half = "breaker-and-a-half";
  return {
      {half, "ASH-BEL-1", {"CB01", "CB02", "ASH-BEL-1 at BEL400"}, "CB02", {"CB03", "ASH-CAR at CAR400"}},
      {half, "ASH-CAR", {"CB02", "CB03", "ASH-CAR at CAR400"}, "CB02", {"CB01", "ASH-BEL-1 at BEL400"}},
      {half, "ASH-BEL-2", {"CB21", "CB22", "ASH-BEL-2 at BEL400"}, "CB21", {"CB01", "feeder at ASH400"}},
      {half, "ASH-AT1", {"CB22", "CB23", "ASH-AT1 at ASH230"}, "CB22", {"CB21", "ASH-BEL-2 at BEL400"}},
      {half, "ASH400", {"CB01", "CB21", "feeder at ASH400"}, "CB01", {"CB02", "ASH-BEL-1 at BEL400"}},
      {half, "ASH400B", {"CB03", "CB23"}, "CB23", {"CB22", "ASH-AT1 at ASH230"}},
      {half,
       "BEL400",
       {"ASH-BEL-1 at BEL400", "ASH-BEL-2 at BEL400", "BEL-CAR at BEL400", "BEL-AT1 at BEL400"},
       "ASH-BEL-1 at BEL400",
       {"CB01", "CB02"}},
      {"ring", "ASH-BEL-1", {"RB3", "RB0", "ASH-BEL-1 at ASH400"}, "RB0", {"RB1", "BEL-CAR at CAR400"}},
      {"ring", "BEL-CAR", {"RB0", "RB1", "BEL-CAR at CAR400"}, "RB1", {"RB2", "ASH-BEL-2 at ASH400"}},
      {"ring", "ASH-BEL-2", {"RB1", "RB2", "ASH-BEL-2 at ASH400"}, "RB1", {"RB0", "BEL-CAR at CAR400"}},
      {"ring", "BEL-AT1", {"RB2", "RB3", "BEL-AT1 at BEL230"}, "RB3", {"RB0", "ASH-BEL-1 at ASH400"}},
      {"three-winding",
       "ASH-AT1",
       {"ASH-AT1 at ASH400", "ASH-AT1 at ASH230", "ASH-AT1 at ASH33"},
       "ASH-AT1 at ASH230",
       {"ASH-DAL-1 at ASH230", "ASH-DAL-2 at ASH230", "feeder at ASH230"}},
      {"three-winding",
       "ASH33",
       {"ASH-AT1 at ASH33", "feeder at ASH33"},
       "ASH-AT1 at ASH33",
       {"ASH-AT1 at ASH400", "ASH-AT1 at ASH230"},
       "bc"},
  };
}

}  // namespace wabp

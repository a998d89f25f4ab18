#pragma once

#include <fmt/core.h>

#include "support/temporary_directory.hpp"

namespace wabp {

/// Writes the tables of a ring of 12 substations around "Hub", and returns a scenario's [grid] table for them. Each of
/// the hub's `bus_count` buses has a load and `line_count` lines, which are named L0, L1 and so on.
inline std::string write_hub_grid(const TemporaryDirectory& directory, int line_count, int bus_count = 1) {
  constexpr int kNeighborCount = 12;
  std::string buses = "name,substation,x_km,y_km,kv,load_mw,generation_mw\n";
  std::string lines = "name,from,to,kv\n";
  for (int index = 0; index < bus_count; ++index) {
    buses += fmt::format("Hub{},Hub,0,0,220,100,0\n", index);
  }
  for (int index = 0; index < kNeighborCount; ++index) {
    buses += fmt::format("S{0},S{0},{1},80,220,50,{2}\n", index, 20 * index - 110, index % 2 == 0 ? 200 : 0);
    lines += fmt::format("R{0},S{0},S{1},220\n", index, (index + 1) % kNeighborCount);
  }
  for (int index = 0; index < bus_count * line_count; ++index) {
    lines += fmt::format("L{},Hub{},S{},220\n", index, index / line_count, index % kNeighborCount);
  }
  directory.write_file("buses.csv", buses);
  directory.write_file("lines.csv", lines);
  return fmt::format("[grid]\ncase = '{}'\n", directory.get_path().string());
}

}  // namespace wabp

#pragma once

#include <cstdint>

#include "common/core/random.hpp"
#include "protection/replay/reclose_network.hpp"

namespace wabp {

/// A line fault that local relays clear, and a reclose. Every CT can saturate, and keeps its flux through the dead
/// time.
struct RecloseCase {
  /// Its `distort_samples` replaces each sample with the reading of `network`.
  RadialGridCase grid;
  RecloseNetwork network;
  bool is_permanent = false;
  /// From the inception.
  double reclose_delay_ms = 0;
};

double draw_log_uniform(Random& random, double low, double high);
/// Draws the lines, the sources and the loads.
void draw_steady_state(Random& random, RecloseCase& result);
/// Simulates `result.network`, and sets `result.grid.distort_samples`.
void draw_instruments(Random& random, RecloseCase& result);

RecloseCase draw_reclose_case(std::uint64_t seed);

}  // namespace wabp

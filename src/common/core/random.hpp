#pragma once

#include <cstddef>
#include <cstdint>
#include <pcg_random.hpp>
#include <random>

namespace wabp {

/// A seeded generator for simulation and planning, never for keys. Each `stream` of one seed is independent.
class Random {
 public:
  explicit Random(std::uint64_t seed, std::uint64_t stream = 0) : engine_(Engine(seed)() ^ Engine(~stream)(), stream) {}

  std::uint64_t draw_bits() { return engine_(); }
  /// Uniform in [low, high).
  double draw_uniform(double low = 0, double high = 1) {
    return low + (high - low) * static_cast<double>(engine_() >> 11U) * 0x1p-53;
  }
  /// Uniform in [0, count); `count` must be positive.
  std::size_t draw_index(std::size_t count) {
    return std::uniform_int_distribution<std::size_t>(0, count - 1)(engine_);
  }
  bool draw_bernoulli(double probability) { return draw_uniform() < probability; }
  double draw_normal(double mean = 0, double deviation = 1) {
    return mean + deviation * std::normal_distribution<double>()(engine_);
  }

  /// For the standard distributions and std::shuffle.
  auto& get_engine() { return engine_; }

 private:
  using Engine = pcg64;
  Engine engine_;
};

}  // namespace wabp

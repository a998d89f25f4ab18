#pragma once

#include <vector>

#include "protection/measurement/bus_sample.hpp"

namespace wabp {

/// One bus section's samples of the last cycle.
class SampleHistory {
 public:
  /// The length of the phasor filter at 50 Hz.
  static constexpr std::size_t kMaxAge = 20;

  explicit SampleHistory(std::size_t terminal_count)
      : samples_(kMaxAge + 1, BusSample{.currents = std::vector<ThreePhase>(terminal_count)}) {}

  void add_sample(const BusSample& sample) {
    newest_index_ = (newest_index_ + kMaxAge) % (kMaxAge + 1);
    samples_[newest_index_] = sample;
  }

  /// `age` is 0 for the newest sample, and at most kMaxAge.
  const BusSample& get_sample(std::size_t age) const { return samples_[(newest_index_ + age) % (kMaxAge + 1)]; }

  /// Returns the terminals whose breaker is closed, or whose current is still in the phasor filter.
  TerminalSet get_conducting_terminals() const {
    return get_sample(0).closed_breakers | get_sample(kMaxAge).closed_breakers;
  }

 private:
  std::vector<BusSample> samples_;
  std::size_t newest_index_ = 0;
};

}  // namespace wabp

#pragma once

#include "common/core/current_samples.hpp"
#include "protection/measurement/current_compensator.hpp"

namespace wabp {

struct TerminalInput;

/// Keeps the history behind TerminalRecord::samples.
class CurrentSampler {
 public:
  explicit CurrentSampler(double frequency_hz) : frequency_hz_(frequency_hz) {}

  /// Takes each tick's `input`.
  void add_tick(const TerminalInput& input, const CurrentCompensator& compensator);
  CurrentSamples encode_samples() const;

 private:
  /// Three ticks include the half cycle of 50 and of 60 Hz, after which a saturated CT conducts again.
  static constexpr std::size_t kEarlierTickCount = 3;

  const PhaseSamples& get_change(std::size_t age) const { return changes_[(tick_count_ - age) % changes_.size()]; }

  double frequency_hz_;
  std::array<PhaseSamples, 2 * std::size_t{kPersistenceTickCount}> changes_{};
  std::size_t tick_count_ = 0;
};

}  // namespace wabp

#pragma once

#include <algorithm>

#include "common/core/time.hpp"
#include "common/wire/authenticator.hpp"

namespace wabp {

/// The ticks that one substation may have measured before a backward step of all clocks, and another after it. The tag
/// of a record of such a tick states that its source had stepped; see docs/internals/clocks.md.
class StepOverlap {
 public:
  StepOverlap() = default;
  /// `trusted_tick` is the clock's last trusted reading before a step, and `tick` its reading after the step.
  StepOverlap(Tick trusted_tick, Tick tick)
      : until_(trusted_tick - tick > kMinStep ? std::min(trusted_tick, tick + kMaxStep) + kMaxStagger : Tick{}) {}

  /// Returns whether a remote record of `tick` needs a tag of TagDomain::record_after_step.
  bool contains_tick(Tick tick) const { return tick < until_; }
  /// Returns the domain for the tags of this substation's records. A verifier's overlap may end kMaxStagger later.
  TagDomain get_tag_domain(Tick tick) const {
    return contains_tick(tick - kMaxStagger) ? TagDomain::record_after_step : TagDomain::terminal_record;
  }

 private:
  /// A smaller step may correct the drift of one clock that heard no master.
  static constexpr auto kMinStep = 50ms;
  /// Bounds the time for which a substation refuses the records of a process that has started since the step.
  static constexpr auto kMaxStep = 2s;
  /// The longest time between two substations' steps.
  static constexpr auto kMaxStagger = 1s;

  Tick until_;
};

}  // namespace wabp

#pragma once

#include <functional>
#include <map>

#include "core/time.hpp"

namespace wabp {

/// The grid simulator's event queue. Its present is ahead of the true time by the lookahead.
class Timeline {
 public:
  using Action = std::function<void()>;

  Tick get_present() const { return present_; }
  /// Returns the tick of the next action, or the last representable one.
  Tick get_next_tick() const { return actions_.empty() ? to_tick(kNever) : actions_.begin()->first; }

  /// Runs `action` on the first future tick that is not before `at`.
  void schedule_at(Timestamp at, Action action) {
    actions_.emplace(std::max(std::chrono::ceil<Tick::duration>(at), present_ + 1ms), std::move(action));
  }
  void schedule_after(Duration delay, Action action) { schedule_at(present_ + delay, std::move(action)); }

  /// Runs the actions of `tick`, which must not be after get_next_tick(), in the order of scheduling.
  void advance_to(Tick tick) {
    present_ = tick;
    while (get_next_tick() == tick) {
      actions_.extract(actions_.begin()).mapped()();
    }
  }

 private:
  Tick present_;
  std::multimap<Tick, Action> actions_;
};

}  // namespace wabp

#pragma once

#include <functional>
#include <map>

#include "common/core/time.hpp"

namespace wabp {

/// The grid simulator's event queue. Its present is ahead of the true time by the lookahead.
class Timeline {
 public:
  using Action = std::function<void()>;

  Tick get_present() const { return present_; }
  /// Returns the tick of the next action, or the last representable one.
  Tick get_next_tick() const { return actions_.empty() ? to_tick(kNever) : actions_.begin()->first; }

  /// Actions run only on multiples of `step`.
  void set_step(Tick::duration step) { step_ = step; }
  Tick::duration get_step() const { return step_; }
  bool is_present_on_step() const { return present_.time_since_epoch() % step_ == 0ms; }

  /// Runs `action` on the first future step that is not before `at`, and returns its tick.
  Tick schedule_at(Timestamp at, Action action) { return schedule_at(at, step_, std::move(action)); }
  /// The same with a `step` of the action's own.
  Tick schedule_at(Timestamp at, Tick::duration step, Action action) {
    const Tick latest = std::max(std::chrono::ceil<Tick::duration>(at) - 1ms, present_) + step;
    return actions_.emplace(latest - latest.time_since_epoch() % step, std::move(action))->first;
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
  Tick::duration step_ = 1ms;
  std::multimap<Tick, Action> actions_;
};

}  // namespace wabp

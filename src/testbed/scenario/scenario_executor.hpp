#pragma once

#include <memory>

#include "testbed/scenario/testbed.hpp"

namespace wabp {

/// Performs every event of a scenario except the grid actions. Does no I/O, is deterministic and is not thread-safe.
class ScenarioExecutor {
 public:
  /// `scenario`, `plan` and `testbed` must outlive the executor.
  ScenarioExecutor(const Scenario& scenario, const Plan& plan, Testbed& testbed, Timestamp time_zero);
  ~ScenarioExecutor();

  /// Performs everything that is due, and records it at `now`.
  void advance_to(Timestamp now);
  /// Returns when to call advance_to() next, or kNever. fire_trigger() can make it earlier.
  Timestamp get_next_deadline() const;

  /// Performs the event of an armed DecisionTrigger, and records it at `fired_at`.
  void fire_trigger(std::uint32_t trigger_id, Timestamp fired_at);
  /// Fires the trigger or, after TriggerOutcome::not_holder, arms it again for the holder of a moment later.
  void end_trigger(std::uint32_t trigger_id, TriggerOutcome outcome, Timestamp time);

  /// Returns when to stop the nodes: after Scenario::duration, and once the last fault, restart or repair has had time
  /// to be reported and replicated. It can grow during the run.
  Timestamp get_end_time() const;

  const std::vector<InjectedEvent>& get_injected_events() const;
  /// Names each event that could not be placed or has not fired.
  std::vector<std::string> get_invalid_reasons() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wabp

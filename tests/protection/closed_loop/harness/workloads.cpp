#include "protection/closed_loop/harness/workloads.hpp"

#include <fmt/core.h>
#include <functional>
#include <set>

#include "common/core/random.hpp"

namespace wabp {
namespace {

constexpr std::size_t kStormRate = 20;

class WorkloadBuilder {
 public:
  WorkloadBuilder(const Plan& plan, Duration duration, std::uint64_t seed)
      : substations_(plan.areas[0].substations), duration_(duration), random_(seed, 1) {
    workload_.duration = duration + 1500ms;
  }

  Workload build_workload(WorkloadKind kind) {
    using enum WorkloadKind;
    if (kind != bus_faults && kind != complicated_bus_faults && kind != transformer_faults && kind != adjacent_faults &&
        kind != instrument_failures) {
      const std::size_t rate = kind == dense_storm ? 10 * kStormRate : kStormRate;
      add_event(0ms, StormAction{rate * static_cast<std::size_t>(duration_ / 1s), duration_, 1.2});
    }
    workload_.loss_probability = kind == lossy_storm ? 0.3 : 0.001;
    workload_.executes_trips = kind != unexecuted_storm;
    switch (kind) {
      case dead_substations:
        for (std::size_t index = 0; index < substations_.size(); index += 10) {
          workload_.dead_substations.push_back(substations_[index]);
        }
        [[fallthrough]];
      case bus_faults:
      case bus_faults_in_storm:
        repeat_event(300ms, &WorkloadBuilder::add_bus_fault);
        break;
      case complicated_bus_faults:
        repeat_event(600ms, &WorkloadBuilder::add_complicated_bus_fault);
        break;
      case transformer_faults:
        repeat_event(300ms, &WorkloadBuilder::add_transformer_fault);
        break;
      case complications:
        repeat_event(150ms, &WorkloadBuilder::add_complicated_fault);
        break;
      case adjacent_faults:
        repeat_event(500ms, &WorkloadBuilder::add_adjacent_faults);
        break;
      case instrument_failures:
      case instrument_failures_in_storm:
        repeat_event(700ms, &WorkloadBuilder::add_instrument_failure);
        break;
      case stressed_grid:
        repeat_event(3s, &WorkloadBuilder::add_stress);
        break;
      case clock_steps:
        repeat_event(400ms, &WorkloadBuilder::add_clock_step);
        break;
      default:
        break;
    }
    return workload_;
  }

 private:
  Duration draw_delay(std::size_t limit_ms) { return 1ms * static_cast<int>(random_.draw_index(limit_ms)); }

  FaultAction draw_fault(FaultElement element) {
    return {.element = element,
            .resistance_ohm = random_.draw_bernoulli(0.5) ? 0 : random_.draw_uniform(0, 100),
            .name = fmt::format("fault{}", workload_.events.size())};
  }

  void add_event(Duration at, const GridAction& action) {
    workload_.events.push_back({.event_index = workload_.events.size(), .at = at, .action = action});
  }

  void repeat_event(Duration interval, void (WorkloadBuilder::*add_occurrence)(Duration)) {
    for (Duration at = 50ms; at < duration_; at += interval) {
      (this->*add_occurrence)(at + draw_delay(32));
    }
  }

  void add_bus_fault(Duration at) { add_event(at, draw_fault(FaultElement::bus)); }
  void add_transformer_fault(Duration at) { add_event(at, draw_fault(FaultElement::transformer)); }

  void add_complicated_fault(Duration at) {
    FaultAction fault = draw_fault(random_.draw_bernoulli(0.2) ? FaultElement::bus : FaultElement::line);
    fault.stuck_breaker = random_.draw_bernoulli(0.3);
    fault.ct_saturation = random_.draw_bernoulli(0.5);
    if (random_.draw_bernoulli(0.3)) {
      fault.position = 0;
    }
    if (!fault.stuck_breaker && random_.draw_bernoulli(0.3)) {
      fault.reclose_after = 100ms + draw_delay(300);
      fault.permanent = random_.draw_bernoulli(0.7);
    }
    if (random_.draw_bernoulli(0.3)) {
      fault.type = FaultType::ag;
      fault.evolve_to = FaultType::abc;
      fault.evolve_after = 1ms + draw_delay(60);
    }
    add_event(at, fault);
  }

  void add_complicated_bus_fault(Duration at) {
    constexpr Duration kLeadTime = 200ms;
    FaultAction fault = draw_fault(FaultElement::bus);
    fault.type = static_cast<FaultType>(random_.draw_index(4));
    const std::vector<std::function<void()>> complications{
        [] {},
        [&] { fault.stuck_breaker = true; },
        [&] { fault.ct_saturation = true; },
        [&] { fault.local_clear = 20ms + draw_delay(80); },
        [&] { fault.reclose_after = random_.draw_bernoulli(0.3) ? 20ms : 100ms + draw_delay(400); },
        [&] { fault.evolve_to = random_.draw_bernoulli(0.5) ? FaultType::abc : FaultType::bcg; },
        [&] {
          add_event(at, OpenEndAction{"terminal:" + fault.name, 500ms});
        },
        [&] { add_adjacent_fault(at + kLeadTime, fault); },
        [&] { add_event(at, PowerSwingAction{500ms}); }};
    for (const std::size_t index :
         std::set{random_.draw_index(complications.size()), random_.draw_index(complications.size())}) {
      complications[index]();
    }
    fault.permanent = fault.reclose_after.has_value();
    fault.evolve_after = 1ms + draw_delay(40);
    add_event(at + kLeadTime, fault);
  }

  void add_adjacent_faults(Duration at) {
    FaultAction first = draw_fault(FaultElement::line);
    first.ct_saturation = random_.draw_bernoulli(0.3);
    add_event(at, first);
    add_adjacent_fault(at, first);
  }

  void add_adjacent_fault(Duration at, const FaultAction& first) {
    FaultAction second = draw_fault(FaultElement::line);
    second.relative_to = first.name;
    second.relation = FaultRelation::adjacent;
    add_event(at + (random_.draw_bernoulli(0.3) ? 0ms : draw_delay(80)), second);
  }

  void add_instrument_failure(Duration at) {
    const FaultAction fault = draw_fault(FaultElement::line);
    add_event(at + (random_.draw_bernoulli(0.3) ? draw_delay(9) - 4ms : draw_delay(400) - 40ms), fault);
    add_event(at, InstrumentFailureAction{"terminal:" + fault.name,
                                          static_cast<InstrumentFailureKind>(random_.draw_index(3)), 250ms});
  }

  void add_stress(Duration at) {
    add_event(at, PowerSwingAction{1s});
    add_event(at + 1500ms, OverloadAction{1s});
    add_event(at, OpenEndAction{.duration = 2s});
  }

  void add_clock_step(Duration at) {
    const NodeId substation = substations_[random_.draw_index(substations_.size())];
    const bool is_detected = random_.draw_bernoulli(0.5);
    workload_.clock_steps.push_back({at, substation, is_detected ? 800us + draw_delay(8) : 400us, is_detected});
    workload_.clock_steps.push_back({at + 200ms, substation, 0us, false});
  }

  const std::vector<NodeId>& substations_;
  Duration duration_;
  Random random_;
  Workload workload_;
};

}  // namespace

Workload make_workload(WorkloadKind kind, const Plan& plan, Duration duration, std::uint64_t seed) {
  return WorkloadBuilder(plan, duration, seed).build_workload(kind);
}

}  // namespace wabp

#include "testbed/scenario/scenario_executor.hpp"

#include <fmt/core.h>
#include <map>

#include "testbed/scenario/network_controller.hpp"
#include "testbed/scenario/order_controller.hpp"

namespace wabp {
namespace {

constexpr std::uint64_t kRandomStream = 0x6578'6500;
/// Covers clearance by the backup relays, and then the reports and their replication.
constexpr Duration kSettlingTime = 700ms;
/// Upper bound on the time from inception until the backup relays have cleared a fault.
constexpr Duration kClearanceTime = 400ms;
/// Shorter than the grid simulator's lookahead, so that each inception is known beforehand.
constexpr Duration kFaultPollInterval = 4ms;
constexpr Duration kHolderPollInterval = 500us;

/// Returns the time from the start of `action` to the last inception that it causes.
Duration get_last_inception_delay(const GridAction& action) {
  if (const auto* storm = std::get_if<StormAction>(&action)) {
    return storm->duration;
  }
  const auto* fault = std::get_if<FaultAction>(&action);
  return fault != nullptr && fault->reclose_after ? kClearanceTime + *fault->reclose_after : Duration{};
}

/// Returns the masters and the substations that they serve, in ascending order.
std::vector<NodeId> list_area_nodes(const AreaConfig& area) {
  std::vector<NodeId> nodes = get_served_substations(area);
  nodes.insert(nodes.end(), area.masters.begin(), area.masters.end());
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace

class ScenarioExecutor::Implementation {
 public:
  Implementation(const Scenario& scenario, const Plan& plan, Testbed& testbed, Timestamp time_zero)
      : scenario_(scenario),
        plan_(plan),
        testbed_(testbed),
        time_zero_(time_zero),
        end_time_(time_zero + scenario.duration),
        random_(scenario.seed, kRandomStream),
        nodes_(plan.nodes.size(), testbed),
        resolver_(plan, testbed, nodes_, random_),
        network_(plan, testbed, resolver_),
        orders_(plan, testbed, resolver_, random_) {
    for (std::size_t event_index = 0; event_index < scenario.events.size(); ++event_index) {
      schedule_event(event_index);
    }
  }

  void advance_to(Timestamp now) {
    while (get_next_deadline() <= now) {
      tasks_.extract(tasks_.begin()).mapped()(now);
    }
  }

  Timestamp get_next_deadline() const { return tasks_.empty() ? kNever : tasks_.begin()->first; }
  Timestamp get_end_time() const { return end_time_; }
  const std::vector<InjectedEvent>& get_injected_events() const { return injected_events_; }

  void fire_trigger(std::uint32_t trigger_id, Timestamp now) {
    if (auto entry = armed_occurrences_.extract(trigger_id)) {
      ResolvedAction& occurrence = entry.mapped();
      run_step(occurrence.event_index, occurrence.at, [&] { perform_occurrence(occurrence, now); });
    }
  }

  void rearm_trigger(std::uint32_t trigger_id, Timestamp now) {
    tasks_.emplace(now + kHolderPollInterval, [this, trigger_id](Timestamp time) {
      ResolvedAction& occurrence = armed_occurrences_.at(trigger_id);
      if (time > get_expiry_tick(occurrence).value_or(to_tick(kNever))) {
        return;
      }
      const auto follow_holder = [&](const NodeSelector& selector, std::vector<NodeId>& nodes) {
        if (selector.kind == NodeSelector::Kind::holder || selector.kind == NodeSelector::Kind::standby) {
          nodes = resolver_.resolve_selector(selector, occurrence.action->kind, occurrence.area, occurrence.at);
        }
      };
      follow_holder(occurrence.action->target, occurrence.targets);
      follow_holder(occurrence.action->peer, occurrence.peers);
      testbed_.arm_trigger(make_trigger(trigger_id, occurrence, time));
    });
  }

  std::vector<std::string> get_invalid_reasons() const {
    std::vector<std::string> reasons = invalid_reasons_;
    for (const auto& [trigger_id, occurrence] : armed_occurrences_) {
      if (occurrence.action->start_timeout) {
        continue;
      }
      const std::string_view condition = get_name(occurrence.action->start_condition);
      reasons.push_back(
          format_reason(occurrence.event_index, occurrence.at, fmt::format("never fired: no {} followed", condition)));
    }
    return reasons;
  }

 private:
  void schedule_event(std::size_t event_index) {
    const ScenarioEvent& event = scenario_.events[event_index];
    const std::size_t due_count = event.count_occurrences_until(scenario_.duration);
    if (due_count < event.repeat_count) {
      invalid_reasons_.push_back(
          format_reason(event_index, event.get_occurrence_time(due_count), "never fired: it is after duration_ms"));
    }
    for (std::size_t index = 0; index < due_count; ++index) {
      const Duration at = event.get_occurrence_time(index);
      const auto* grid_action = std::get_if<GridAction>(&event.action);
      if (grid_action != nullptr && !std::holds_alternative<DcLossAction>(*grid_action)) {
        extend_run(time_zero_ + at + get_last_inception_delay(*grid_action));
        continue;
      }
      tasks_.emplace(time_zero_ + at, [this, event_index, at](Timestamp now) {
        run_step(event_index, at, [&] { start_occurrence(event_index, at, now); });
      });
      extend_run(time_zero_ + at);
    }
  }

  void extend_run(Timestamp activity_at) { end_time_ = std::max(end_time_, activity_at + kSettlingTime); }

  void run_step(std::size_t event_index, Duration at, const std::function<void()>& step) {
    try {
      step();
    } catch (const PlacementError& error) {
      invalid_reasons_.push_back(format_reason(event_index, at, fmt::format("could not be placed: {}", error.what())));
    }
  }

  std::string format_reason(std::size_t event_index, Duration at, std::string_view problem) const {
    return fmt::format("event {} at {} ms {}", event_index, to_milliseconds(at), problem);
  }

  void start_occurrence(std::size_t event_index, Duration at, Timestamp now) {
    const ScenarioEvent& event = scenario_.events[event_index];
    if (const auto* order = std::get_if<OrderEvent>(&event.action)) {
      start_order(event_index, *order, at, now);
      return;
    }
    const auto* action = std::get_if<NodeAction>(&event.action);
    ResolvedAction occurrence{.event_index = event_index, .action = action, .area = event.area, .at = at};
    if (const auto* loss = std::get_if<DcLossAction>(std::get_if<GridAction>(&event.action))) {
      start_dc_loss(*loss, occurrence, now);
      return;
    }
    if (action == nullptr) {
      restore_nodes(occurrence, now);
      return;
    }
    occurrence.targets = resolver_.resolve_selector(action->target, action->kind, event.area, at);
    occurrence.peers = resolver_.resolve_selector(action->peer, action->kind, event.area, at);
    if (action->kind == InjectedAction::cut_network) {
      occurrence.targets = occurrence.peers = list_area_nodes(get_area(plan_, event.area));
    }
    if (action->start_condition == StartCondition::time) {
      perform_occurrence(occurrence, now);
      return;
    }
    const std::uint32_t trigger_id = next_trigger_id_++;
    armed_occurrences_.emplace(trigger_id, occurrence);
    if (action->start_condition == StartCondition::fault) {
      poll_fault(trigger_id, now);
    } else {
      testbed_.arm_trigger(make_trigger(trigger_id, occurrence, now));
    }
  }

  void start_order(std::size_t event_index, const OrderEvent& order, Duration at, Timestamp now) {
    const auto orders = orders_.start_action(event_index, order, scenario_.events[event_index].area, at, now);
    if (order.duration && now + *order.duration < time_zero_ + scenario_.duration) {
      tasks_.emplace(now + *order.duration, [this, event_index, at, orders](Timestamp end) {
        run_step(event_index, at, [&] { orders_.reverse_orders(event_index, orders, end); });
      });
      extend_run(now + *order.duration);
    }
  }

  /// The grid simulator disables the substation's breakers and relays.
  void start_dc_loss(const DcLossAction& loss, ResolvedAction occurrence, Timestamp now) {
    static const NodeAction kill{.kind = InjectedAction::kill, .scope = FailureScope::host};
    static const NodeAction restart{.kind = InjectedAction::restart, .disk = DiskMode::power_loss};
    const NodeSelector selector = loss.target.starts_with(kFaultTerminalPrefix)
                                      ? NodeSelector{.kind = NodeSelector::Kind::terminal,
                                                     .name = loss.target.substr(kFaultTerminalPrefix.size())}
                                      : NodeSelector{.kind = NodeSelector::Kind::node, .name = loss.target};
    occurrence.targets = resolver_.resolve_selector(selector, kill.kind, occurrence.area, occurrence.at);
    occurrence.action = &kill;
    perform_occurrence(occurrence, now);
    if (loss.duration) {
      const Timestamp end = time_zero_ + occurrence.at + *loss.duration;
      occurrence.action = &restart;
      tasks_.emplace(end, [this, occurrence](Timestamp time) mutable { perform_occurrence(occurrence, time); });
    }
  }

  std::optional<Tick> get_expiry_tick(const ResolvedAction& occurrence) const {
    const std::optional<Duration>& timeout = occurrence.action->start_timeout;
    return timeout ? std::optional(to_tick(time_zero_ + occurrence.at + *timeout)) : std::nullopt;
  }

  void poll_fault(std::uint32_t trigger_id, Timestamp now) {
    const ResolvedAction& occurrence = armed_occurrences_.at(trigger_id);
    const auto inception = testbed_.find_fault_inception(occurrence.area, to_tick(time_zero_ + occurrence.at));
    if (inception.value_or(now) > get_expiry_tick(occurrence).value_or(to_tick(kNever))) {
      return;
    }
    if (!inception) {
      tasks_.emplace(now + kFaultPollInterval, [this, trigger_id](Timestamp time) { poll_fault(trigger_id, time); });
      return;
    }
    const auto& range = occurrence.action->delay_after_fault;
    const Duration delay =
        from_milliseconds(random_.draw_uniform(to_milliseconds(range[0]), to_milliseconds(range[1])));
    tasks_.emplace(*inception + delay, [this, trigger_id](Timestamp time) { fire_trigger(trigger_id, time); });
  }

  /// The trigger watches the target if that is one master, and otherwise the holder.
  DecisionTrigger make_trigger(std::uint32_t trigger_id, const ResolvedAction& occurrence, Timestamp now) {
    const std::vector<NodeId>& targets = occurrence.targets;
    const bool is_single_master = targets.size() == 1 && get_node(plan_, targets.front()).is_master;
    DecisionTrigger trigger{.id = trigger_id,
                            .master = is_single_master ? targets.front() : resolver_.get_holder(occurrence.area),
                            .earliest_window_start = to_tick(time_zero_ + occurrence.at),
                            .latest_window_start = get_expiry_tick(occurrence),
                            .sent_count = occurrence.action->sent_count,
                            .scope = occurrence.action->scope,
                            .requires_authority = occurrence.action->target.kind == NodeSelector::Kind::holder};
    const InjectedAction kind = occurrence.action->kind;
    if (kind == InjectedAction::cut || kind == InjectedAction::cut_network) {
      trigger.cut = make_network_change(occurrence, now);
    } else if (std::binary_search(targets.begin(), targets.end(), trigger.master)) {
      trigger.effect = parse_enum<TriggerEffect>(get_name(kind)).value_or(TriggerEffect::none);
    }
    return trigger;
  }

  void restore_nodes(ResolvedAction occurrence, Timestamp now) {
    for (const PlanNode& node : plan_.nodes) {
      const auto perform_if = [&](bool is_needed, const NodeAction& action) {
        if (is_needed && node.area == occurrence.area) {
          occurrence.action = &action;
          occurrence.targets = {node.id};
          perform_occurrence(occurrence, now);
        }
      };
      const Duration clock_offset = nodes_.get_clock_offset(node.id, now);
      perform_if(clock_offset != 0ms, {.kind = InjectedAction::clock_step, .clock_offset = -clock_offset});
      perform_if(nodes_.is_down(node.id), {.kind = InjectedAction::restart});
    }
  }

  void perform_occurrence(ResolvedAction& occurrence, Timestamp now) {
    const NodeAction& action = *occurrence.action;
    if (action.kind == InjectedAction::kill || action.kind == InjectedAction::pause) {
      remove_down_targets(occurrence.targets);
    }
    const InjectedEvent injected = make_injected_event(occurrence, now);
    if (is_network_action(action.kind)) {
      network_.start_action(occurrence, now, injected.until);
    } else {
      start_node_actions(action, injected);
    }
    injected_events_.push_back(injected);
    if (action.kind == InjectedAction::clock_step && injected.until) {
      record_clock_correction();
    }
    extend_run(injected.until.value_or(now));
  }

  void remove_down_targets(std::vector<NodeId>& targets) const {
    const NodeId first_target = targets.front();
    std::erase_if(targets, [this](NodeId node) { return nodes_.is_down(node); });
    if (targets.empty()) {
      throw PlacementError(fmt::format("{} is down", get_node(plan_, first_target).name));
    }
  }

  /// An action that does not end before Scenario::duration lasts through the settling time too.
  InjectedEvent make_injected_event(const ResolvedAction& occurrence, Timestamp now) const {
    const NodeAction& action = *occurrence.action;
    const bool has_end = action.duration && now + *action.duration < time_zero_ + scenario_.duration;
    return {.event_index = occurrence.event_index,
            .action = action.kind,
            .area = occurrence.area,
            .targets = occurrence.targets,
            .peers = occurrence.peers,
            .at = now,
            .until = has_end ? std::optional(now + *action.duration) : std::nullopt,
            .clock_offset = action.clock_offset,
            .drift_ppm = action.drift_ppm,
            .is_disk_replaced = action.disk != DiskMode::keep && action.disk != DiskMode::power_loss};
  }

  void start_node_actions(const NodeAction& action, const InjectedEvent& injected) {
    for (const NodeId node : injected.targets) {
      NodeController::EndFunction end_action = nodes_.start_action(action, injected.area, node, injected.at);
      if (end_action && injected.until) {
        tasks_.emplace(*injected.until, std::move(end_action));
      }
    }
  }

  /// The record has no clock step with an end, so the latest one becomes two opposite steps.
  void record_clock_correction() {
    InjectedEvent& step = injected_events_.back();
    const Timestamp until = std::exchange(step.until, std::nullopt).value();
    tasks_.emplace(until, [this, correction = step](Timestamp now) mutable {
      correction.at = now;
      correction.clock_offset = -correction.clock_offset;
      injected_events_.push_back(correction);
    });
  }

  const Scenario& scenario_;
  const Plan& plan_;
  Testbed& testbed_;
  Timestamp time_zero_;
  Timestamp end_time_;
  Random random_;
  NodeController nodes_;
  TargetResolver resolver_;
  NetworkController network_;
  OrderController orders_;
  std::multimap<Timestamp, std::function<void(Timestamp now)>> tasks_;
  std::map<std::uint32_t, ResolvedAction> armed_occurrences_;
  std::uint32_t next_trigger_id_ = 0;
  std::vector<InjectedEvent> injected_events_;
  std::vector<std::string> invalid_reasons_;
};

ScenarioExecutor::ScenarioExecutor(const Scenario& scenario, const Plan& plan, Testbed& testbed, Timestamp time_zero)
    : implementation_(std::make_unique<Implementation>(scenario, plan, testbed, time_zero)) {}

ScenarioExecutor::~ScenarioExecutor() = default;

void ScenarioExecutor::advance_to(Timestamp now) { implementation_->advance_to(now); }

Timestamp ScenarioExecutor::get_next_deadline() const { return implementation_->get_next_deadline(); }

void ScenarioExecutor::fire_trigger(std::uint32_t trigger_id, Timestamp fired_at) {
  implementation_->fire_trigger(trigger_id, fired_at);
}

void ScenarioExecutor::end_trigger(std::uint32_t trigger_id, TriggerOutcome outcome, Timestamp time) {
  if (outcome == TriggerOutcome::fired) {
    fire_trigger(trigger_id, time);
  } else {
    implementation_->rearm_trigger(trigger_id, time);
  }
}

Timestamp ScenarioExecutor::get_end_time() const { return implementation_->get_end_time(); }

const std::vector<InjectedEvent>& ScenarioExecutor::get_injected_events() const {
  return implementation_->get_injected_events();
}

std::vector<std::string> ScenarioExecutor::get_invalid_reasons() const {
  return implementation_->get_invalid_reasons();
}

}  // namespace wabp

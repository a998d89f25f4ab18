#include "testbed/checker/node_timeline.hpp"

#include <algorithm>

#include "common/core/coverage.hpp"
#include "common/core/equipment_ports.hpp"

namespace wabp {

NodeTimeline::NodeTimeline(std::vector<const InjectedEvent*> events, const std::vector<const Outage*>& outages) {
  std::stable_sort(events.begin(), events.end(),
                   [](const auto* left, const auto* right) { return left->at < right->at; });
  std::vector<TimeSpan> down;
  std::vector<TimeSpan> suspended;
  std::vector<TimeSpan> disk_impaired;
  std::vector<TimeSpan> unmeasured;
  std::vector<TimeSpan> feed_stalled;
  for (const InjectedEvent* event : events) {
    const TimeSpan span{event->at, event->until.value_or(kNever)};
    const bool is_killed = !down.empty() && down.back().until == kNever;
    if (event->action == InjectedAction::pause || event->action == InjectedAction::feed_stall) {
      unmeasured.push_back(span);
    } else if (-event->clock_offset < kMaxTickRegression) {
      unmeasured.push_back({event->at, event->at - event->clock_offset});
    }
    switch (event->action) {
      case InjectedAction::kill:
      case InjectedAction::restart:
        if (!is_killed) {
          down.push_back({event->at, kNever});
        }
        if (event->action == InjectedAction::restart) {
          down.back().until = event->at + 1ns;
          restarts_.push_back(event);
        }
        break;
      case InjectedAction::pause:
      case InjectedAction::flood:
        suspended.push_back(span);
        break;
      case InjectedAction::feed_stall:
        feed_stalled.push_back(span);
        break;
      case InjectedAction::disk_stall:
      case InjectedAction::disk_full:
        disk_impaired.push_back(span);
        break;
      case InjectedAction::clock_step:
      case InjectedAction::clock_drift:
        clock_events_.push_back(event);
        break;
      default:
        break;
    }
  }
  std::vector<TimeSpan> unobserved;
  for (const Outage* outage : outages) {
    const TimeSpan span{outage->from, outage->until};
    if (outage->kind == OutageKind::host_loss) {
      host_losses_.push_back(outage);
    }
    if (outage->kind == OutageKind::host_loss || outage->kind == OutageKind::late_action) {
      down.push_back(span);
      unobserved.push_back({span.from, std::max(span.from, outage->unobserved_until)});
    } else if (outage->kind != OutageKind::network) {
      unmeasured.push_back(span);
      (outage->kind == OutageKind::feed ? feed_stalled : suspended).push_back(span);
    }
  }
  unobserved_ = TimeSet(unobserved);
  down_ = TimeSet(down);
  feed_stalled_ = TimeSet(feed_stalled);
  suspended_ = TimeSet(suspended);
  disk_impaired_ = TimeSet(disk_impaired);
  unmeasured = TimeSet(unmeasured).get_spans();
  std::erase_if(unmeasured, [](TimeSpan span) { return span.until <= span.from + kMaxBridgedGap; });
  unmeasured_ = TimeSet(unmeasured);
}

std::optional<Timestamp> NodeTimeline::find_kill(TimeSpan span) const {
  const auto outage = std::ranges::lower_bound(down_.get_spans(), span.from, {}, &TimeSpan::from);
  return outage != down_.get_spans().end() && outage->from <= span.until ? std::optional(outage->from) : std::nullopt;
}

Timestamp NodeTimeline::get_restart_time(Timestamp time) const {
  const auto next = std::ranges::upper_bound(restarts_, time, {}, &InjectedEvent::at);
  Timestamp restarted_at = next == restarts_.begin() ? Timestamp{} : (*std::prev(next))->at;
  for (const Outage* loss : host_losses_) {
    restarted_at = loss->until <= time ? std::max(restarted_at, loss->until) : restarted_at;
  }
  return restarted_at;
}

bool NodeTimeline::is_disk_replaced_near(Timestamp time) const {
  for (const Outage* loss : host_losses_) {
    if (TimeSpan{loss->from, loss->until}.contains(time)) {
      // The host may have been preparing such a restart when its record ended.
      const auto is_replacing = [&](const InjectedEvent* event) {
        return event->is_disk_replaced && TimeSpan{loss->from - 1s, loss->until}.contains(event->at);
      };
      return loss->is_disk_lost || std::ranges::any_of(restarts_, is_replacing);
    }
  }
  // Of simultaneous restarts, one with a new disk determines what the node reads.
  const auto restart = std::ranges::min_element(restarts_, {}, [&](const InjectedEvent* event) {
    return std::pair(std::chrono::abs(event->at - time), !event->is_disk_replaced);
  });
  return restart != restarts_.end() && (*restart)->is_disk_replaced;
}

bool NodeTimeline::has_clock_step(TimeSpan span) const {
  return std::ranges::any_of(clock_events_, [&](const InjectedEvent* event) {
    return event->action == InjectedAction::clock_step && span.contains(event->at);
  });
}

std::size_t NodeTimeline::count_backward_steps(Timestamp time) const {
  return std::ranges::count_if(clock_events_, [&](const InjectedEvent* event) {
    return event->at <= time && event->clock_offset < -kMaxBridgedStep;
  });
}

Duration NodeTimeline::get_clock_offset(Timestamp time) const {
  Duration offset{};
  for (const InjectedEvent* event : clock_events_) {
    if (event->at <= time) {
      const Duration drift_time = std::min(time, event->until.value_or(kNever)) - event->at;
      offset += event->clock_offset + std::chrono::round<Duration>(drift_time * event->drift_ppm / 1e6);
    }
  }
  return offset;
}

Duration NodeTimeline::get_clock_drift(TimeSpan span) const {
  return (get_clock_offset(span.until) - get_step_sum(span.until)) -
         (get_clock_offset(span.from) - get_step_sum(span.from));
}

Timestamp NodeTimeline::get_highest_reading(Timestamp time) const {
  Timestamp reading = time + get_clock_offset(time);
  for (const InjectedEvent* event : clock_events_) {
    if (event->at <= time) {
      reading = std::max(reading, event->at + get_clock_offset(event->at - 1ns));
    }
  }
  return reading;
}

Duration NodeTimeline::get_clock_error(TimeSpan span) const {
  Duration error =
      std::max(std::chrono::abs(get_clock_offset(span.from)), std::chrono::abs(get_clock_offset(span.until)));
  for (const InjectedEvent* event : clock_events_) {
    if (span.contains(event->at)) {
      error = std::max(
          {error, std::chrono::abs(get_clock_offset(event->at - 1ns)), std::chrono::abs(get_clock_offset(event->at))});
    }
  }
  return error;
}

std::vector<Timestamp> NodeTimeline::find_true_times(Timestamp node_time) const {
  // Each interval between clock events yields one candidate, which is valid if the clock showed `node_time` then.
  std::vector<Timestamp> candidates{node_time};
  for (const InjectedEvent* event : clock_events_) {
    Timestamp candidate = event->at;
    for (int iteration = 0; iteration < 3; ++iteration) {
      const Timestamp time = std::max(candidate, event->at);
      candidate = node_time - get_step_sum(event->at) - (get_clock_offset(time) - get_step_sum(time));
    }
    candidates.push_back(candidate);
  }
  const auto get_error = [&](Timestamp candidate) {
    return std::chrono::abs(candidate + get_clock_offset(candidate) - node_time);
  };
  // Another interval's candidate can approximate an instant within the tolerance below, and must not replace it.
  std::erase_if(candidates, [&, others = candidates](Timestamp candidate) {
    return std::ranges::any_of(others, [&](Timestamp other) {
      return std::chrono::abs(other - candidate) <= 2us && get_error(other) < get_error(candidate);
    });
  });
  const auto get_residual = [&](Timestamp candidate) { return std::max<Duration>(get_error(candidate), 1us); };
  const Duration least_residual = get_residual(std::ranges::min(candidates, {}, get_residual));
  // A time that the correction of a slow clock skipped cannot mean a later one, at which the clock was right.
  const bool was_skipped = least_residual > 1us && get_residual(node_time) == least_residual;
  std::erase_if(candidates, [&](Timestamp candidate) {
    return get_residual(candidate) > least_residual ||
           (was_skipped && candidate > node_time && get_clock_offset(candidate) == Duration{});
  });
  return candidates;
}

Timestamp NodeTimeline::to_true_time(Timestamp node_time, Timestamp estimate) const {
  return std::ranges::min(find_true_times(node_time), {},
                          [&](Timestamp time) { return std::chrono::abs(time - estimate); });
}

std::optional<Timestamp> NodeTimeline::find_skipping_step(Timestamp node_time) const {
  const Timestamp time = to_true_time(node_time);
  const auto step = std::ranges::find_if(clock_events_, [&](const InjectedEvent* event) {
    const Timestamp reading = event->at + get_clock_offset(event->at);
    return node_time >= reading - event->clock_offset && node_time < reading;
  });
  const bool was_shown = std::chrono::abs(time + get_clock_offset(time) - node_time) <= 1us;
  return was_shown || step == clock_events_.end() ? std::nullopt : std::optional((*step)->at);
}

Duration NodeTimeline::get_step_sum(Timestamp time) const {
  Duration sum{};
  for (const InjectedEvent* event : clock_events_) {
    sum += event->at <= time ? event->clock_offset : Duration{};
  }
  return sum;
}

}  // namespace wabp

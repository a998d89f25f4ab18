#include "protection/rule/episode_tracker.hpp"

#include <utility>

#include "protection/rule/faulted_phases.hpp"

namespace wabp {
namespace {

/// A fault that ends this long after the delay may not have been tripped, because another breaker was opening.
constexpr Duration kMaxOvershoot = 17ms;
/// A differential that rises by this factor is that of a new fault.
constexpr std::int64_t kMinRiseFactor = 2;
/// Of its lowest value: the phasor of an interrupted current does not rise this far while it decays.
constexpr std::int64_t kMinReturnPercent = 125;
/// Of a double busbar's differential. A smaller current of the selected bays may be noise.
constexpr std::int64_t kMinSelectedPercent = 10;
/// A fault that shows after a longer gap in the records may have begun well before.
constexpr std::chrono::milliseconds kMaxOnsetGap = 3ms;
/// An onset that precedes the first evaluated current by more than this is not due to another disturbance.
constexpr std::chrono::milliseconds kMaxOnsetLead = 2 * kCheckpointInterval;
/// Exceeds the error of the estimates of one current's end and another's start, at 50 and 60 Hz.
constexpr Duration kMinFaultPause = 9ms;
/// An open pole carries less than the load divided by this.
constexpr std::int64_t kMinLoadLossFactor = 3;
/// From the estimated end of a phasor's decay.
constexpr Duration kOpenPoleSettlingTime = 3ms;
/// A checkpoint this soon after the first operating tick may still read healthy.
constexpr std::chrono::milliseconds kMaxWindowLag = 5ms;
/// A detectable fault exceeds the pickup within half a cycle.
constexpr std::chrono::milliseconds kMaxPickupTime = 10ms;
/// Local relays clear a fault that masks another within this time.
constexpr Duration kMaxMaskingTime = 1s;
/// Of the pickup: what remains of a fault whose strong infeed has opened.
constexpr int kResidualCurrentPercent = 50;
/// A fault operates the differential for longer than this, if only through the phasor filter.
constexpr std::chrono::milliseconds kMinOperatingTime = 8ms;

std::optional<Tick> find_rule_start(const RuleResult& result) {
  return result.is_trip ? result.window->start : result.delayed_start;
}

/// Returns when the fault began that `records` of `tick` show after a gap, or Tick{} if they do not tell.
Tick find_onset(const ZoneConfig& zone, Tick tick, ZoneRecords records, const RuleResult& result) {
  const Tick start = std::min(tick, result.window ? result.window->start : result.delayed_start.value_or(tick));
  if (find_rule_start(result)) {
    return start;
  }
  // A standing mismatch renews its window.
  if (zone.kind == ZoneKind::bus) {
    return RecordSummary(records).has_flag(TerminalFlag::instrument_failed) ? Tick{} : start;
  }
  // A pickup may be older than the fault, and a long one renews its `since`. So a branch's checkpoints take precedence.
  for (std::size_t index = 0;; ++index) {
    std::chrono::milliseconds change_offset = kCheckpointInterval;
    for (const TerminalRecord* record : records) {
      if (index >= record->checkpoints.size() || !record->checkpoints[index].is_usable()) {
        return index == 0 ? start : Tick{};
      }
      change_offset = std::min(change_offset, std::chrono::milliseconds{record->checkpoints[index].change_offset_ms});
    }
    if (!make_checkpoint_differential(zone.settings, records, index).exceeds_characteristic(kDropoutPercent)) {
      return std::min(tick, get_checkpoint_tick(tick) - kCheckpointInterval * static_cast<int>(index) + change_offset);
    }
  }
}

/// A line that is live from this end draws a charging current.
bool is_deenergized(const TerminalRecord& record) {
  constexpr std::int64_t kMaxNoiseCurrent = kCurrentUnitsPerPu / 50;
  return std::ranges::all_of(std::array<std::size_t, kPhaseCount>{0, 1, 2}, [&](std::size_t phase) {
    return compute_magnitude(decode_phase(record.currents, phase)) < kMaxNoiseCurrent;
  });
}

/// Returns whether the zone may have a fault whose current is under the pickup, although its rule finds none.
bool may_mask_fault(const ZoneSettings& settings, const RecordSummary& summary) {
  return summary.has_undervoltage() || exceeds_pickup(settings, summary.get_records(), kResidualCurrentPercent);
}

/// Returns whether a branch's checkpoints show such a current. The newest may hold the beginning of a new fault.
bool had_residual_current(const ZoneSettings& settings, ZoneRecords records) {
  for (std::size_t index = 1; index < get_checkpoint_count(settings); ++index) {
    const auto is_usable = [index](const TerminalRecord* record) {
      return index < record->checkpoints.size() && record->checkpoints[index].is_usable();
    };
    if (std::ranges::all_of(records, is_usable) &&
        make_checkpoint_differential(settings, records, index).exceeds_characteristic(kResidualCurrentPercent)) {
      return true;
    }
  }
  return false;
}

/// Returns the current of the least loaded phase, at the terminal where it is largest.
std::int64_t compute_load(ZoneRecords records) {
  PhaseBounds currents{};
  for (const TerminalRecord* record : records) {
    for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
      currents[phase] = std::max(currents[phase], compute_magnitude(decode_phase(record->currents, phase)));
    }
  }
  return std::ranges::min(currents);
}

/// Returns a current that falls when the fault of the selected busbar is interrupted, whatever the other one carries.
/// It includes the current of the coupler, which is no terminal of the zone. `total_current` is the zone's
/// differential, which stands in for the bays if only the coupler feeds the fault.
std::int64_t compute_selected_current(const ZoneConfig& zone, ZoneRecords records, std::int64_t total_current) {
  const std::bitset<kMaxBusbarBays> omitted(records.front()->omitted_breakers.mask);
  StaticVector<const TerminalRecord*, kMaxZoneTerminals> bays;
  std::ranges::copy_if(records, std::back_inserter(bays), [&](const TerminalRecord* record) {
    const std::size_t index =
        std::ranges::find(*zone.busbar_breakers, record->terminal) - zone.busbar_breakers->begin();
    return index >= std::min(zone.busbar_breakers->size(), omitted.size()) || !omitted[index];
  });
  return std::max(find_largest_phase_current(compute_differential(zone.settings, as_span(bays))),
                  total_current * kMinSelectedPercent / 100);
}

/// A bus has one window for all phases, and no single-pole clearing, so it counts as one phase.
TripDelayTimer::PhaseSamples measure_phases(const ZoneConfig& zone, const RecordSummary& summary,
                                            const RuleResult& result, bool was_active) {
  const auto values = compute_differential(zone.settings, summary.get_records());
  const std::int64_t largest = find_largest_phase_current(values);
  const bool is_operating = find_rule_start(result).has_value();
  const bool is_active =
      !result.is_healthy && 100 * largest > std::int64_t{kDropoutPercent} * zone.settings.pickup_milli_pu;
  if (zone.kind == ZoneKind::bus) {
    return {{{zone.busbar_breakers && is_operating ? compute_selected_current(zone, summary.get_records(), largest)
                                                   : largest,
              is_active && (was_active || summary.has_flag(TerminalFlag::bus_unbalanced)), is_operating}}};
  }
  const unsigned operating_phases = is_operating ? find_dominant_phases(values) : 0;
  TripDelayTimer::PhaseSamples samples;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const DifferentialValues& element = values[phase];
    samples[phase] = {element.operate_milli_pu,
                      is_active && 2 * element.operate_milli_pu > std::min(element.threshold_milli_pu, largest),
                      (operating_phases >> phase & 1U) != 0};
  }
  return samples;
}

/// Returns when a current that has fallen from `previous` to `current` within `interval` reaches 0, from now.
Duration extrapolate_decay(std::int64_t previous, std::int64_t current, Duration interval) {
  const std::int64_t fall = previous - current;
  return fall > 0 ? std::min<Duration>(std::min(interval, kPhasorDecayTime) * current / fall, kMaxOvershoot)
                  : kMaxOvershoot;
}

/// Returns how long ago a current was 0 that has risen from `previous` to `current` within `interval`.
std::chrono::milliseconds extrapolate_rise(std::int64_t previous, std::int64_t current,
                                           std::chrono::milliseconds interval) {
  return current > previous ? std::min(interval * current / (current - previous), kMaxPickupTime) : 0ms;
}

std::int64_t find_largest_sample(const TripDelayTimer::PhaseSamples& samples) {
  return std::ranges::max(samples, {}, &TripDelayTimer::PhaseSample::current).current;
}

}  // namespace

void EpisodeTracker::RiseDetector::add_current(const ZoneSettings& settings, Tick tick, std::int64_t current) {
  const bool has_risen = current > std::max<std::int64_t>(settings.pickup_milli_pu, kMinRiseFactor * lowest_current);
  last_rise_tick = has_risen ? tick : last_rise_tick;
  lowest_current = has_risen ? current : std::min(lowest_current, current);
}

void EpisodeTracker::ReturnDetector::add_current(Tick tick, std::int64_t current) {
  if (is_falling ? 100 * current > kMinReturnPercent * extreme_current : 2 * current < extreme_current) {
    return_tick = is_falling ? tick : Tick::max();
    is_falling = !is_falling;
  }
  extreme_current = is_falling ? std::min(extreme_current, current) : std::max(extreme_current, current);
}

Tick EpisodeTracker::Episode::find_other_busbar_onset() const {
  return std::max(onset, last_balanced_tick - kMaxPickupTime);
}

Tick EpisodeTracker::Episode::find_start() const {
  // An earlier mismatch, as of a CT that an external fault saturated, is not this fault.
  const Tick start = first_operating_tick != Tick::max() ? first_operating_tick - 1ms : rise.last_rise_tick;
  return start > first_tick + kCheckpointInterval ? start : first_tick;
}

bool EpisodeTracker::Episode::has_ended_within_delay(const ZoneSettings& settings, Timestamp decayed_at) const {
  return std::max<Timestamp>(last_opening_tick, decayed_at - kPhasorDecayTime) <=
         onset + get_trip_delay(settings) + kMaxOvershoot;
}

bool EpisodeTracker::Episode::may_return_in(const TripDelayTimer::PhaseSamples& samples) const {
  bool has_same_phase = phases == 0;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    has_same_phase |= samples[phase].is_active && (phases >> phase & 1U) != 0;
  }
  return has_same_phase && !is_interrupted;
}

bool EpisodeTracker::Episode::has_interrupted_pole(ZoneRecords records) const {
  bool has_open_breaker = false;
  bool has_masked_end = false;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const TerminalRecord& record = *records[index];
    if (failed_terminals[index] || !record.has_flag(TerminalFlag::breaker_closed)) {
      has_open_breaker |= closed_terminals[index];
    } else if (record.has_flag(TerminalFlag::undervoltage)) {
      has_masked_end |= overcurrent_terminals[index] || !is_deenergized(record);
    } else if ((find_currentless_phases(record.currents) & phases) != 0) {
      return true;
    }
  }
  return has_open_breaker && !has_masked_end;
}

std::optional<EpisodeReport> EpisodeTracker::Episode::make_report(Tick end, bool is_cleared, bool is_followed) const {
  // A closure onto the dead zone adds no current to the previous fault's decaying phasor.
  if (follows_isolation && !is_followed && last_tick <= first_tick + kPhasorDecayTime) {
    return std::nullopt;
  }
  const bool is_fault = last_operating_tick - kMinOperatingTime >= first_operating_tick;
  // The peer may have seen a beginning that this master missed, and both reports must share a row.
  const Tick start = is_cleared && !follows_episode && onset < first_tick - kMaxOnsetLead ? onset : find_start();
  return is_cleared || is_fault ? std::optional(EpisodeReport{start, end, is_cleared, is_followed}) : std::nullopt;
}

std::optional<EpisodeReport> EpisodeTracker::add_records(const ZoneConfig& zone, Tick tick,
                                                         const RecordSummary& summary, const RuleResult& result) {
  if (tick <= last_tick_) {
    return std::nullopt;
  }
  const Tick previous_tick = std::exchange(last_tick_, tick);
  const bool was_active = timer_.get_active_phases() != 0;
  // The phasors of an interrupted fault can exceed the pickup again before they have settled.
  const bool is_settling = episode_ && episode_->is_interrupted && tick <= episode_->last_tick + kPhasorDecayTime &&
                           !summary.has_flag(TerminalFlag::breaker_closed);
  const TripDelayTimer::PhaseSamples previous_samples = std::exchange(
      samples_, is_settling ? TripDelayTimer::PhaseSamples{} : measure_phases(zone, summary, result, was_active));
  for (std::size_t phase = 0; episode_ && phase < kPhaseCount; ++phase) {
    const bool has_ended = previous_samples[phase].is_active && !samples_[phase].is_active;
    if (has_ended && (episode_->phases == 0 || (episode_->phases >> phase & 1U) != 0)) {
      episode_->decay_end =
          tick + extrapolate_decay(previous_samples[phase].current, samples_[phase].current, tick - previous_tick);
    }
  }
  const bool is_active = std::ranges::any_of(samples_, &TripDelayTimer::PhaseSample::is_active);
  if (!is_active && is_branch_zone(zone)) {
    update_unseen_fault(zone.settings, previous_tick, summary);
  }
  if (is_active && !was_active) {
    on_current_start(zone, previous_tick, find_largest_sample(previous_samples), summary, result);
  }
  timer_.add_samples(previous_tick, tick, samples_);
  if (!is_active) {
    return episode_ ? update_pause(zone, tick, summary, result, was_active) : std::nullopt;
  }
  std::optional<EpisodeReport> report;
  if (is_overlapped(tick, summary, result)) {
    const Tick return_tick = episode_->current_return.return_tick;
    report = end_overlapped_episode(zone, tick);
    timer_.add_samples(previous_tick, tick, samples_);
    // An opening restrains the differential for over a cycle, so it operates that long after a restrike.
    if (const std::optional<Tick> start = find_rule_start(result); start && is_branch_zone(zone)) {
      timer_.backdate_operation(std::max(return_tick, *start));
    }
  } else if (summary.has_flag(TerminalFlag::breaker_closed)) {
    report = end_interrupted_phases(zone, tick, summary.get_records());
  }
  if (const std::optional<Tick> start = find_rule_start(result)) {
    episode_->onset = std::min(episode_->onset, std::max(*start, episode_->first_tick - kMaxPickupTime));
  }
  update_episode(zone, tick, summary);
  if (zone.busbar_breakers) {
    update_omitted_busbars(tick, *summary.get_records().front());
  }
  return report;
}

void EpisodeTracker::on_current_start(const ZoneConfig& zone, Tick previous_tick, std::int64_t previous_current,
                                      const RecordSummary& summary, const RuleResult& result) {
  const Tick tick = last_tick_;
  const bool may_have_returned = episode_ && episode_->may_return_in(samples_);
  if (may_have_returned && tick <= episode_->last_tick + kMaxFaultPause) {
    return;
  }
  Tick onset = tick > previous_tick + kMaxOnsetGap
                   ? find_onset(zone, tick, summary.get_records(), result)
                   : tick - extrapolate_rise(previous_current, find_largest_sample(samples_), tick - previous_tick);
  // The checkpoints that date an onset after a gap may hold an earlier fault, which has been interrupted since.
  onset = std::max(onset, last_interrupted_tick_);
  if (may_have_returned && episode_->may_be_masked && tick <= episode_->last_tick + kMaxMaskingTime) {
    onset = std::min(onset, episode_->onset);
  }
  episode_ = {tick, tick <= unseen_fault_until_ ? Tick{} : onset};
  episode_->load = compute_load(summary.get_records());
  timer_ = {};
}

void EpisodeTracker::update_unseen_fault(const ZoneSettings& settings, Tick previous_tick,
                                         const RecordSummary& summary) {
  if (last_tick_ > previous_tick + kMaxFaultPause && had_residual_current(settings, summary.get_records())) {
    unseen_fault_until_ = to_tick(last_tick_ + kMaxMaskingTime);
  }
  if (last_tick_ <= unseen_fault_until_ &&
      !(summary.has_flag(TerminalFlag::breaker_closed) && may_mask_fault(settings, summary))) {
    unseen_fault_until_ = {};
  }
}

bool EpisodeTracker::has_fallen(Tick tick) const { return tick <= timer_.get_last_fall_tick() + kPhasorDecayTime; }

bool EpisodeTracker::is_overlapped(Tick tick, const RecordSummary& summary, const RuleResult& result) const {
  const std::optional<Tick> start = find_rule_start(result);
  return (episode_->was_isolated && summary.has_flag(TerminalFlag::breaker_closed) && has_fallen(tick)) ||
         (start && *start - kMaxWindowLag > timer_.get_first_operating_tick());
}

std::optional<EpisodeReport> EpisodeTracker::end_overlapped_episode(const ZoneConfig& zone, Tick tick) {
  const Episode episode = *episode_;
  const bool is_interrupted = episode.last_opening_tick != Tick{} && has_fallen(tick);
  // The fault of another busbar gets its window only once the first has been cleared.
  const Tick onset = zone.busbar_breakers && !episode.was_isolated ? episode.find_other_busbar_onset() : tick;
  // Without an interruption the fault may be the same, whose later clearance is not within the delay.
  episode_ = {tick, is_interrupted ? onset : episode.onset};
  episode_->follows_episode = true;
  episode_->follows_isolation = episode.was_isolated;
  timer_ = {};
  return episode.make_report(tick, is_interrupted && episode.has_ended_within_delay(zone.settings, tick), true);
}

std::optional<EpisodeReport> EpisodeTracker::end_interrupted_phases(const ZoneConfig& zone, Tick tick,
                                                                    ZoneRecords records) {
  const unsigned ended_phases = episode_->phases & ~timer_.get_active_phases();
  if (ended_phases == 0) {
    return std::nullopt;
  }
  const bool are_open = (ended_phases & ~find_open_phases(records)) == 0;
  if (tick >= episode_->decay_end + kOpenPoleSettlingTime &&
      kMinLoadLossFactor * compute_load(records) >= episode_->load) {
    episode_->load = 0;
  }
  const Episode episode = *episode_;
  const Tick next_start = timer_.get_first_tick();
  const Duration pause = next_start - (episode.decay_end - kPhasorDecayTime);
  // A fault that has moved to other phases leaves no pause, and its first phase goes on carrying any load.
  const bool is_load_interrupted = episode.load > kMaxOpenPoleCurrent && pause >= 0ms &&
                                   tick >= episode.decay_end + kMinFaultPause &&
                                   timer_.get_last_fall_tick() <= episode.decay_end;
  if (!are_open || (pause < kMinFaultPause && !is_load_interrupted)) {
    return std::nullopt;
  }
  timer_.reset_phases(~timer_.get_active_phases());
  episode_ = {next_start, next_start, tick, timer_.get_first_operating_tick()};
  last_interrupted_tick_ = next_start - 1ms;
  return episode.make_report(next_start, episode.has_ended_within_delay(zone.settings, episode.decay_end), true);
}

std::optional<EpisodeReport> EpisodeTracker::update_pause(const ZoneConfig& zone, Tick tick,
                                                          const RecordSummary& summary, const RuleResult& result,
                                                          bool has_just_ended) {
  Episode& episode = *episode_;
  const bool is_isolated = !summary.has_flag(TerminalFlag::breaker_closed);
  const bool has_operated = episode.first_operating_tick != Tick::max();
  const bool is_interrupted =
      has_operated ? is_isolated || (result.is_healthy && episode.has_interrupted_pole(summary.get_records()))
                   : is_isolated && tick <= episode.last_tick + kMaxFaultPause;
  last_interrupted_tick_ = is_interrupted ? tick : last_interrupted_tick_;
  episode.may_be_masked =
      has_operated && (has_just_ended || episode.may_be_masked) && may_mask_fault(zone.settings, summary);
  const bool is_cleared = is_interrupted && !episode.is_interrupted &&
                          episode.has_ended_within_delay(zone.settings, std::max<Timestamp>(tick, episode.decay_end));
  episode.is_interrupted |= is_interrupted;
  return is_cleared || has_just_ended
             ? episode.make_report(is_cleared ? tick + 1ms : episode.last_tick + 1ms, is_cleared, false)
             : std::nullopt;
}

void EpisodeTracker::update_omitted_busbars(Tick tick, const TerminalRecord& record) {
  if (!record.has_flag(TerminalFlag::bus_faulted)) {
    return;
  }
  if (record.has_bus_mismatch) {
    episode_->last_unbalanced_tick = tick;
  } else if (tick > episode_->last_unbalanced_tick + kPhasorDecayTime) {
    episode_->last_balanced_tick = tick;
  }
}

void EpisodeTracker::update_episode(const ZoneConfig& zone, Tick tick, const RecordSummary& summary) {
  Episode& episode = *episode_;
  episode.last_tick = tick;
  episode.was_isolated = !summary.has_flag(TerminalFlag::breaker_closed);
  const std::int64_t current = find_largest_sample(samples_);
  episode.rise.add_current(zone.settings, tick, current);
  episode.current_return.add_current(tick, current);
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    if (samples_[phase].is_operating) {
      episode.phases |= 1U << phase;
      episode.first_operating_tick = std::min(episode.first_operating_tick, tick);
      episode.last_operating_tick = tick;
    }
  }
  const ZoneRecords records = summary.get_records();
  for (std::size_t index = 0; index < records.size(); ++index) {
    const TerminalRecord& record = *records[index];
    const bool is_closed = record.has_flag(TerminalFlag::breaker_closed);
    if (!is_closed && episode.closed_terminals[index] && !episode.opened_terminals[index]) {
      episode.opened_terminals.set(index);
      episode.last_opening_tick = tick;
    }
    episode.closed_terminals[index] = episode.closed_terminals[index] || is_closed;
    if (std::bitset<kPhaseCount>(record.currents.overcurrent_phases).any()) {
      episode.overcurrent_terminals.set(index);
    }
    if (record.has_flag(TerminalFlag::breaker_failed)) {
      episode.failed_terminals.set(index);
    }
  }
}

}  // namespace wabp

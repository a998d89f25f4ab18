#include "protection/measurement/breaker_monitor.hpp"

#include <utility>

#include "common/core/phasor_math.hpp"

namespace wabp {
namespace {

constexpr std::chrono::milliseconds kSettlingTime = 30ms;
/// Longer than a zero crossing of a tick current's ripple.
constexpr std::chrono::milliseconds kInterruptionTime = 3ms;
/// A pole carries fault current above this multiple of the load, if it has also lost voltage or reached this share of
/// the fault's peak. The swing after a single-pole clearing does neither.
constexpr double kMaxLoadRatio = 2;
constexpr double kMinHealthyPoleVoltagePu = 0.9;
constexpr double kMinFaultedPoleShare = 0.5;
/// Below this voltage, any current is a fault's.
constexpr double kMinLoadedPoleVoltagePu = 0.5;
/// Only a line is cleared by one pole. After any other trip, a pole with this share of the largest peak counts.
/// Another fault's through current can make a healthy pole the largest.
constexpr double kMinUnidentifiedPoleShare = 0.2;
/// Above this voltage in every phase, a fault behind a closed breaker draws current.
constexpr double kMaxMaskingVoltagePu = 0.7;
/// An arc's path needs longer to deionize, so no automatic reclosure ends a shorter pause of the phasors.
constexpr Duration kMinDeadTime = 80ms;
/// A masked current returns because the voltage rises, and a reclosure onto a fault lowers it. A bolted close-in fault
/// shows neither change, nor does a reclosure behind an unnoticed VT failure, which a position input would have shown.
constexpr double kMinReturnVoltageChangePu = 0.003;
/// Unit phasor of 45 degrees: a fault's current lags the voltage by 0 to 90 degrees.
constexpr Phasor kFaultLoopAngle{0.7071, 0.7071};
/// The voltage of a close-in fault has no reliable angle below this.
constexpr double kCloseInFaultVoltagePu = 0.1;
/// After an interruption, a saturated CT delivers a small unipolar current. Its harmonics are 0.6 of its fundamental.
constexpr double kMaxSubsidenceShare = 0.2;
constexpr double kMinSubsidenceDistortion = 0.3;
/// In each tick, so that a peak current keeps two thirds of its magnitude for 80 ms.
constexpr double kPeakNormRetention = 0.99;
/// Within kInterruptionTime, the tick current of a sinusoid reaches 0.6 of its phasor. A subsidence current does not.
constexpr double kMinFlowShare = 0.4;
/// Below this in every phase, a bus may have had no source, so that a reclosure carried no current.
constexpr double kDeenergizedVoltagePu = 0.03;
/// A source's current into a ground fault is about a third positive sequence, up to 45 degrees from kFaultLoopAngle.
constexpr double kMinPositiveInfeedShare = 0.15;
/// Cosine of the largest angle between a fault loop's impedance and kFaultLoopAngle: 45 degrees and a margin of 10.
constexpr double kMinFaultLoopCosine = 0.57;
/// After a single-pole clearing, a lower load may exceed the detector in only one of the closed poles.
constexpr double kMinLonePoleDetectorMultiple = 4;
/// A reignition at a current zero, or a saturated CT, gives a shorter pause of a pole's tick current.
constexpr Duration kMinFlashoverPause = 10ms;
/// A saturated CT or a restriking arc conducts in every cycle.
constexpr Duration kMinOpenPolePause = 18ms;
/// A longer dead time holds a checkpoint without current.
constexpr Duration kMaxUnrecordedDeadTime = kFilterSettlingTime + kCheckpointInterval + 12ms;
/// Longer than the phasor of an interrupted current takes to fall from the detector to the pickup.
constexpr Duration kMinWeakCurrentDuration = 15ms;
/// A trip that no reclosure follows is forgotten this long after the breaker-failure timeout.
constexpr Duration kTripRetention = 380ms;

/// A bus that a reclosure has energized feeds a ground fault with zero sequence only.
bool has_positive_infeed(const ThreePhase& current, const BreakerConditions& conditions) {
  const Phasor voltage = compute_positive_sequence(conditions.voltage.value_or(ThreePhase{}));
  return project_phasor(multiply_phasor(voltage, std::conj(compute_positive_sequence(current))), kFaultLoopAngle) >
         kMinPositiveInfeedShare * get_magnitude(voltage) * get_max_magnitude(current);
}

/// Returns the only pole that carries current, if there is one.
PhaseSet find_lone_pole(const ThreePhase& current, double detector_pu) {
  PhaseSet poles;
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    poles[pole] = get_magnitude(current[pole]) > kMinLonePoleDetectorMultiple * detector_pu &&
                  sum_norms(current) - std::norm(current[pole]) < detector_pu * detector_pu;
  }
  return poles;
}

PhaseSet find_undervoltage_poles(const BreakerConditions& conditions) {
  PhaseSet poles;
  for (std::size_t pole = 0; conditions.voltage && pole < poles.size(); ++pole) {
    poles[pole] = get_magnitude((*conditions.voltage)[pole]) < kMaxMaskingVoltagePu;
  }
  return poles;
}

PhaseSet find_weak_infeed_poles(const ThreePhase& current, const BreakerConditions& conditions) {
  return has_positive_infeed(current, conditions) ? find_undervoltage_poles(conditions) : PhaseSet{};
}

}  // namespace

void BreakerMonitor::on_trip(std::optional<Tick> window_start, Timestamp time, TripPhases phases) {
  if (get_external_trip().value_or(ExternalTrip{}).is_shadow) {
    discard_trip();
  }
  if (window_start) {
    window_start_ = window_start;
    is_window_executed_ = true;
  }
  start_timer(time, compute_expiry(time), phases, window_start.has_value()).was_closed |= is_position_closed_;
}

bool BreakerMonitor::on_external_trip(std::optional<Tick> window_start, Tick tick, TripPhases phases,
                                      const ExternalTrip& trip) {
  PhaseSet interrupted_poles;
  for (std::size_t pole = 0; pole < interrupted_poles.size(); ++pole) {
    // A current that has returned since may be that of a reclosure.
    interrupted_poles[pole] = last_pause_ticks_[pole] >= trip.started_at;
  }
  const PhaseSet identified_phases{phases.to_ulong()};
  const PhaseSet faulted_phases = identified_phases.any() ? identified_phases : PhaseSet{}.set();
  // After a single-pole clearing, a phase that was wrongly taken as faulted still carries load.
  if ((faulted_phases & ~interrupted_poles).none() ||
      (interrupted_poles.count() == 1 && (interrupted_poles & identified_phases).any()) ||
      (trip.may_be_for_other_line && interrupted_poles.any())) {
    return false;
  }
  const Tick expiry = std::max(compute_expiry(trip.started_at), tick + 1ms);
  const bool is_shadow_timer = get_external_trip().value_or(ExternalTrip{}).is_shadow;
  if (is_shadow_timer && !trip.is_shadow) {
    discard_trip();
  } else if (timer_ && (trip.is_shadow || timer_->has_failed || timer_->returned_at || timer_->expiry <= expiry)) {
    return true;
  }
  if (window_start && !window_start_) {
    window_start_ = window_start;
    is_window_executed_ = false;
  }
  FailureTimer& timer = start_timer(tick, expiry, phases, window_start.has_value());
  timer.expiry = expiry;
  timer.was_closed = true;
  timer.external_trip = trip;
  return true;
}

BreakerMonitor::FailureTimer& BreakerMonitor::start_timer(Timestamp time, Tick expiry, TripPhases phases,
                                                          bool is_own_element) {
  const PhaseSet faulted_phases{phases.to_ulong()};
  tripped_at_ = time;
  if (!timer_ || timer_->returned_at) {
    timer_ = FailureTimer{expiry, to_tick(time)};
    peak_currents_pu_ = {};
  }
  const bool may_be_single_pole = is_own_element && faulted_phases.count() == 1;
  for (std::size_t pole = 0; pole < faulted_phases.size(); ++pole) {
    if (faulted_phases[pole] || !may_be_single_pole) {
      timer_->pole_expiries[pole] = std::min(timer_->pole_expiries[pole], expiry);
    }
  }
  timer_->faulted_phases |= faulted_phases;
  timer_->possibly_faulted_phases = (phases >> faulted_phases.size()).to_ulong();
  return *timer_;
}

Tick BreakerMonitor::compute_expiry(Timestamp start) const {
  return std::chrono::ceil<std::chrono::milliseconds>(start + failure_timeout_);
}

bool BreakerMonitor::is_retention_over(Tick tick) const {
  return tick > tripped_at_ + failure_timeout_ + kTripRetention;
}

void BreakerMonitor::discard_trip() {
  window_start_.reset();
  timer_.reset();
}

bool BreakerMonitor::on_sample(Tick tick, const TerminalMeasurement& measurement, const BreakerConditions& conditions) {
  if (is_retention_over(tick) && !(timer_ && timer_->has_pending_return)) {
    discard_trip();
  }
  const bool was_closed = is_closed();
  has_position_ = measurement.has_position;
  const PoleCurrents currents = classify_currents(measurement);
  const bool has_reclosed = detect_reclosure(tick, measurement.is_breaker_closed, currents);
  const bool has_element_reclosed = has_reclosed && window_start_;
  if (has_reclosed) {
    discard_trip();
  }
  if (is_closed() && !was_closed) {
    steady_from_ = tick + kSettlingTime;
  }
  const bool has_ended_dead_time = detect_fast_reclosure(tick, measurement, conditions);
  update_poles(tick, measurement, conditions.load_pu);
  if (timer_ && !update_timer(tick, measurement, currents, conditions)) {
    timer_.reset();
    // A position that missed the interruption will not report the reclosure either.
    if (is_closed()) {
      discard_trip();
    }
  }
  return has_element_reclosed || has_ended_dead_time;
}

bool BreakerMonitor::detect_fast_reclosure(Tick tick, const TerminalMeasurement& measurement,
                                           const BreakerConditions& conditions) {
  const double max_load_pu =
      kMaxLoadRatio * conditions.load_pu + kMinLonePoleDetectorMultiple * thresholds_pu_.detector;
  PhaseSet overcurrent_poles;
  for (std::size_t pole = 0; pole < overcurrent_poles.size(); ++pole) {
    overcurrent_poles[pole] = std::norm(measurement.tick_current[pole]) > max_load_pu * max_load_pu;
  }
  const bool is_recent = tick <= last_overcurrent_tick_ + kMaxUnrecordedDeadTime && !window_start_;
  if (overcurrent_poles.any() || !is_recent) {
    last_overcurrent_tick_ = overcurrent_poles.any() ? tick : last_overcurrent_tick_;
    return (std::exchange(dead_time_poles_, {}) & overcurrent_poles).any() && is_recent;
  }
  for (std::size_t pole = 0; pole < dead_time_poles_.size(); ++pole) {
    const Duration pause = tick - std::max(last_current_ticks_[pole], last_overcurrent_tick_);
    // A fault that another has masked leaves the pole without voltage.
    const bool has_voltage = conditions.voltage && get_magnitude((*conditions.voltage)[pole]) > kMaxMaskingVoltagePu;
    const bool is_open = is_position_closed_ ? has_voltage && pause >= kMinOpenPolePause : pause >= kMinFlashoverPause;
    dead_time_poles_[pole] =
        dead_time_poles_[pole] || (is_open && recent_peak_norms_[pole] > max_load_pu * max_load_pu);
  }
  return false;
}

bool BreakerMonitor::detect_reclosure(Tick tick, bool is_position_closed, const PoleCurrents& currents) {
  const bool has_position_closed = !std::exchange(is_position_closed_, is_position_closed) && is_position_closed;
  // The position and the currents agree, however short the dead time was.
  const bool was_open_without_current = std::ranges::max(last_current_ticks_) <= last_closed_tick_;
  last_closed_tick_ = is_position_closed ? tick : last_closed_tick_;
  bool has_current_returned = false;
  for (std::size_t pole = 0; pole < currents.alternating.size(); ++pole) {
    if (currents.alternating[pole]) {
      const Timestamp last_tick = std::exchange(last_alternating_ticks_[pole], tick);
      has_current_returned |= window_start_ && !timer_ && tick > std::max(last_tick, tripped_at_) + kFilterSettlingTime;
    }
  }
  conducts_while_open_ =
      !is_position_closed && (has_current_returned || (conducts_while_open_ && currents.present.any()));
  return has_current_returned || (has_position_closed && (!timer_ || timer_->has_opened || was_open_without_current));
}

void BreakerMonitor::update_poles(Tick tick, const TerminalMeasurement& measurement, double load_pu) {
  const double max_load_pu = kMaxLoadRatio * load_pu + thresholds_pu_.detector;
  const double detector_norm = thresholds_pu_.detector * thresholds_pu_.detector;
  lacks_tick_currents_ = measurement.tick_current == ThreePhase{} && measurement.second_harmonic_pu == 0;
  for (std::size_t pole = 0; pole < open_poles_.size(); ++pole) {
    const double norm = std::norm(measurement.current[pole]);
    open_poles_[pole] = !is_closed() || norm < thresholds_pu_.pickup * thresholds_pu_.pickup;
    if (std::norm(measurement.tick_current[pole]) > detector_norm || lacks_tick_currents_) {
      last_current_ticks_[pole] = tick;
    }
    // A saturated CT goes on reading a decaying current, which can exceed the detector.
    recent_peak_norms_[pole] = std::max(norm, kPeakNormRetention * recent_peak_norms_[pole]);
    const bool has_paused = norm < detector_norm || tick >= last_current_ticks_[pole] + kInterruptionTime;
    if (has_paused || (norm < kMaxSubsidenceShare * kMaxSubsidenceShare * recent_peak_norms_[pole] &&
                       measurement.distortion_pu[pole] > kMinSubsidenceDistortion * std::sqrt(norm))) {
      last_pause_ticks_[pole] = tick;
    }
    last_load_ticks_[pole] = norm <= max_load_pu * max_load_pu ? tick : last_load_ticks_[pole];
    // A pole can complete a closing stroke that began before its trip.
    const bool may_have_closed =
        norm > detector_norm && tick > std::exchange(last_phasor_ticks_[pole], tick) + kMinDeadTime;
    if (may_have_closed && timer_ && !follows_dead_time(tick)) {
      timer_->pole_expiries[pole] = std::max(timer_->pole_expiries[pole], compute_expiry(tick));
    }
    // The phasor takes a cycle to show an interruption, and the charging current ends with it.
    if (has_paused) {
      conducting_from_ = tick + kSettlingTime;
    }
  }
}

BreakerMonitor::PoleCurrents BreakerMonitor::classify_currents(const TerminalMeasurement& measurement) {
  PoleCurrents currents;
  // The current of an unmetered feeder is that of the other terminals, whatever its own breaker does.
  if (!measurement.is_metered || !(timer_ || window_start_ || conducts_while_open_)) {
    return currents;
  }
  for (std::size_t pole = 0; pole < currents.present.size(); ++pole) {
    const double current_pu = get_magnitude(measurement.current[pole]);
    peak_currents_pu_[pole] = std::max(peak_currents_pu_[pole], current_pu);
    currents.present[pole] = current_pu > thresholds_pu_.detector;
    currents.alternating[pole] = is_alternating(measurement, pole);
  }
  return currents;
}

bool BreakerMonitor::is_alternating(const CoreMeasurement& reading, std::size_t pole) const {
  const double current_pu = get_magnitude(reading.current[pole]);
  const bool is_subsidence = current_pu < kMaxSubsidenceShare * peak_currents_pu_[pole] &&
                             reading.distortion_pu[pole] > kMinSubsidenceDistortion * current_pu;
  return current_pu > thresholds_pu_.detector && !is_subsidence;
}

PhaseSet BreakerMonitor::detect_flow(Tick tick, const CoreMeasurement& reading, PoleTicks& last_flow_ticks) const {
  PhaseSet poles;
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    const double limit_pu = std::max(thresholds_pu_.detector, kMinFlowShare * get_magnitude(reading.current[pole]));
    if (get_magnitude(reading.tick_current[pole]) > limit_pu || lacks_tick_currents_) {
      last_flow_ticks[pole] = tick;
    }
    poles[pole] = is_alternating(reading, pole) && tick < last_flow_ticks[pole] + kInterruptionTime;
  }
  return poles;
}

PhaseSet BreakerMonitor::confirm_poles(Tick tick, const BreakerConditions& conditions) {
  if (conditions.redundant_reading == nullptr) {
    return PhaseSet{}.set();
  }
  const PhaseSet ct_poles = detect_flow(tick, conditions.redundant_reading->smaller_core, timer_->last_core_flow_ticks);
  const PhaseSet balance_poles =
      detect_flow(tick, conditions.redundant_reading->bus_balance, timer_->last_balance_flow_ticks);
  // A tripped bus has no through current, so the remainder of its sum may be what another stuck breaker feeds.
  const bool needs_both_cores = !window_start_ && conditions.redundant_reading->larger_core.current != ThreePhase{};
  // An earthing switch may be closed between an open breaker and its CT.
  return (timer_->was_closed ? ct_poles : PhaseSet{}) | (needs_both_cores ? balance_poles & ct_poles : balance_poles);
}

PhaseSet BreakerMonitor::detect_hidden_flow(Tick tick, const BreakerConditions& conditions) {
  const RedundantReading* reading = conditions.redundant_reading;
  if (reading == nullptr) {
    return {};
  }
  // Once the other breakers of the bus are open, its sum prefers a core that reads 0.
  const PhaseSet poles =
      window_start_ ? PhaseSet{} : detect_flow(tick, reading->larger_core, timer_->last_larger_core_flow_ticks);
  return poles | detect_flow(tick, reading->bus_remainder, timer_->last_remainder_flow_ticks);
}

PhaseSet BreakerMonitor::update_expiry(Tick tick, PhaseSet conducting_poles) {
  FailureTimer& timer = *timer_;
  Tick earliest_expiry = Tick::max();
  PhaseSet tripped_poles;
  for (std::size_t pole = 0; pole < tripped_poles.size(); ++pole) {
    const Tick pole_expiry = timer.pole_expiries[pole];
    earliest_expiry = std::min(earliest_expiry, conducting_poles[pole] ? pole_expiry : Tick::max());
    tripped_poles[pole] = timer.has_failed ? tick >= pole_expiry : pole_expiry != Tick::max();
  }
  if (!timer.has_failed && tick >= timer.expiry && earliest_expiry != Tick::max()) {
    timer.expiry = std::max(timer.expiry, earliest_expiry);
  }
  return tripped_poles;
}

PhaseSet BreakerMonitor::find_late_faulted_pole(const ThreePhase& current) const {
  PhaseSet poles;
  for (std::size_t pole = 0; window_start_ && pole < poles.size(); ++pole) {
    poles[pole] =
        last_load_ticks_[pole] + 1ms >= *window_start_ && last_load_ticks_[pole] < *window_start_ + kFilterSettlingTime;
  }
  return poles & timer_->possibly_faulted_phases & find_lone_pole(current, thresholds_pu_.detector);
}

bool BreakerMonitor::detect_flashover(Tick tick, PhaseSet conducting_poles) {
  const double min_peak_pu = std::max(kMinFaultedPoleShare * std::ranges::max(peak_currents_pu_),
                                      kMinLonePoleDetectorMultiple * thresholds_pu_.detector);
  for (std::size_t pole = 0; timer_->was_closed && !is_position_closed_ && pole < conducting_poles.size(); ++pole) {
    if (peak_currents_pu_[pole] > min_peak_pu && tick >= last_current_ticks_[pole] + kMinFlashoverPause) {
      timer_->interrupted_poles.set(pole);
    }
  }
  return (timer_->interrupted_poles & conducting_poles).any();
}

PhaseSet BreakerMonitor::find_forward_fault_poles(const ThreePhase& current,
                                                  const BreakerConditions& conditions) const {
  if (!has_positive_infeed(current, conditions) || get_max_magnitude(timer_->paused_voltage) < kDeenergizedVoltagePu) {
    return {};
  }
  PhaseSet poles;
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    const double voltage_pu = get_magnitude((*conditions.voltage)[pole]);
    const Phasor power = multiply_phasor((*conditions.voltage)[pole], std::conj(current[pole]));
    // Restarting load in front of the terminal and a capacitor bank behind it have a fault's angle too.
    poles[pole] = voltage_pu > kCloseInFaultVoltagePu &&
                  project_phasor(power, kFaultLoopAngle) > kMinFaultLoopCosine * get_magnitude(power) &&
                  (voltage_pu < kMaxMaskingVoltagePu || get_magnitude(current[pole]) > thresholds_pu_.rating);
  }
  return poles;
}

PhaseSet BreakerMonitor::find_overcurrent_poles(const ThreePhase& current, const BreakerConditions& conditions) const {
  PhaseSet poles;
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    const double current_pu = get_magnitude(current[pole]);
    const bool has_undervoltage =
        conditions.voltage && get_magnitude((*conditions.voltage)[pole]) < kMinHealthyPoleVoltagePu;
    poles[pole] = current_pu > kMaxLoadRatio * conditions.load_pu + thresholds_pu_.detector &&
                  (has_undervoltage || current_pu > kMinFaultedPoleShare * std::ranges::max(peak_currents_pu_));
  }
  return poles;
}

/// A healthy pole that stays closed once the faulted one has opened counts only if the fault spreads to it.
PhaseSet BreakerMonitor::find_faulted_poles(const ThreePhase& current, const BreakerConditions& conditions) const {
  PhaseSet poles = timer_->faulted_phases;
  // Only a fault of one phase is cleared by one pole, and the trip may have preceded the third phase's current.
  if (poles.count() > 1) {
    return poles.set();
  }
  const bool may_be_single_pole = window_start_ && poles.any();
  for (std::size_t pole = 0; !may_be_single_pole && pole < poles.size(); ++pole) {
    poles[pole] =
        poles[pole] || peak_currents_pu_[pole] >= kMinUnidentifiedPoleShare * std::ranges::max(peak_currents_pu_);
  }
  // Single-pole clearing leaves two poles with load and voltage, so a current without voltage is a fault's.
  for (std::size_t pole = 0; conditions.voltage && pole < poles.size(); ++pole) {
    const double other_poles_norm = sum_norms(current) - std::norm(current[pole]);
    const bool is_lone_current = other_poles_norm < thresholds_pu_.detector * thresholds_pu_.detector;
    if ((is_lone_current || may_be_single_pole) && get_magnitude(current[pole]) > thresholds_pu_.detector &&
        get_magnitude((*conditions.voltage)[pole]) <
            (is_lone_current ? kMinHealthyPoleVoltagePu : kMinLoadedPoleVoltagePu)) {
      poles.set(pole);
    }
  }
  return poles | find_overcurrent_poles(current, conditions) |
         (may_be_single_pole ? find_weak_infeed_poles(current, conditions) : PhaseSet{});
}

bool BreakerMonitor::follows_dead_time(Tick tick) const { return tick > timer_->last_current_tick + kMinDeadTime; }

bool BreakerMonitor::may_be_masked(Tick tick, const BreakerConditions& conditions) const {
  return conditions.voltage ? get_min_magnitude(*conditions.voltage) < kMaxMaskingVoltagePu
                            : has_position_ || !follows_dead_time(tick);
}

bool BreakerMonitor::update_paused_timer(Tick tick, const BreakerConditions& conditions) {
  FailureTimer& timer = *timer_;
  timer.returned_at.reset();
  timer.paused_voltage = conditions.voltage.value_or(ThreePhase{});
  timer.expiry = timer.has_failed ? timer.expiry : std::max(timer.expiry, tick + 1ms);
  if (timer.has_pending_return) {
    return true;
  }
  // detect_reclosure() takes only a later flashover for a new fault.
  return is_closed() ? tick + 1ms < timer.expiry || may_be_masked(tick, conditions)
                     : tick < timer.last_current_tick + kFilterSettlingTime;
}

bool BreakerMonitor::update_weak_current(Tick tick, const CoreMeasurement& reading, PhaseSet poles, bool is_postponed) {
  FailureTimer& timer = *timer_;
  const bool has_weak_current = std::ranges::any_of(std::array{0, 1, 2}, [&](std::size_t pole) {
    const double current_pu = get_magnitude(reading.current[pole]);
    return poles[pole] && current_pu > thresholds_pu_.pickup &&
           reading.distortion_pu[pole] < kMinSubsidenceDistortion * current_pu;
  });
  if (has_weak_current && has_position_ && is_position_closed_ && tick >= std::ranges::min(timer.pole_expiries) &&
      tick > timer.last_current_tick + kInterruptionTime) {
    timer.weak_current_duration += 1ms;
  }
  return timer.weak_current_duration >= kMinWeakCurrentDuration &&
         (!has_weak_current || !is_postponed || is_retention_over(tick + 1ms));
}

BreakerMonitor::ReturnedCurrent BreakerMonitor::classify_returned_current(const ThreePhase& current,
                                                                          const BreakerConditions& conditions) const {
  // Only its position would show that the breaker has not reclosed onto a faulted bus, and that input may have failed.
  if (!window_start_ || !conditions.voltage) {
    return ReturnedCurrent::unknown;
  }
  const PhaseSet poles = find_overcurrent_poles(current, conditions);
  Phasor power;
  double voltage_norm = 0;
  double paused_voltage_norm = 0;
  for (std::size_t pole = 0; pole < poles.size(); ++pole) {
    if (poles[pole]) {
      power += multiply_phasor((*conditions.voltage)[pole], std::conj(current[pole]));
      voltage_norm += std::norm((*conditions.voltage)[pole]);
      paused_voltage_norm += std::norm(timer_->paused_voltage[pole]);
    }
  }
  // Unlike the sum of the magnitudes, the norm also follows the voltage between two faulted phases.
  const double voltage_rise_pu = std::sqrt(voltage_norm) - std::sqrt(paused_voltage_norm);
  if (poles.none() || (has_position_ && std::abs(voltage_rise_pu) <= kMinReturnVoltageChangePu) ||
      project_phasor(power, kFaultLoopAngle) <= -kCloseInFaultVoltagePu * get_max_magnitude(current)) {
    return ReturnedCurrent::unknown;
  }
  return voltage_rise_pu > kMinReturnVoltageChangePu ? ReturnedCurrent::tripped_fault : ReturnedCurrent::new_fault;
}

bool BreakerMonitor::update_suspicion(Tick tick, PhaseSet suspected_poles) {
  FailureTimer& timer = *timer_;
  // A unipolar current pauses in each cycle, and a tick without the flag would cancel the master's candidate.
  if (suspected_poles.any()) {
    timer.suspected_until = tick + (tick >= timer.expiry ? kFilterSettlingTime : 1ms);
  }
  return tick < timer.suspected_until;
}

bool BreakerMonitor::defer_returned_current(Tick tick, PhaseSet poles, const BreakerConditions& conditions) {
  FailureTimer& timer = *timer_;
  // The breaker may have reclosed onto a dead bus. If that bus is still faulted, it needs the time for a new trip.
  timer.returned_at = timer.returned_at.value_or(tick);
  timer.expiry = timer.has_failed ? timer.expiry : std::max(timer.expiry, tick);
  if (tick >= *timer.returned_at + (window_start_ ? kFilterSettlingTime : failure_timeout_)) {
    return false;
  }
  timer.has_pending_return |= tick >= *timer.returned_at + kFilterSettlingTime && conditions.is_bus_unbalanced &&
                              (poles & find_undervoltage_poles(conditions)).any();
  timer.has_pending_return |= poles.any() && is_retention_over(tick + 1ms);
  return true;
}

bool BreakerMonitor::update_pending_return(Tick tick, PhaseSet present_poles) {
  FailureTimer& timer = *timer_;
  timer.has_pending_return &= timer.is_return_unresolved || !timer.has_failed;
  timer.is_return_unresolved |=
      timer.has_pending_return && tick >= timer.expiry && (present_poles.none() || is_retention_over(tick));
  return timer.is_return_unresolved;
}

bool BreakerMonitor::update_timer(Tick tick, const CoreMeasurement& reading, const PoleCurrents& currents,
                                  const BreakerConditions& conditions) {
  FailureTimer& timer = *timer_;
  const ThreePhase& current = reading.current;
  const PhaseSet faulted_poles = find_faulted_poles(current, conditions);
  const PhaseSet conducting_poles =
      faulted_poles & currents.alternating & detect_flow(tick, reading, timer.last_flow_ticks);
  timer.was_closed |= is_position_closed_;
  const PhaseSet tripped_poles = update_expiry(tick, conducting_poles) | find_late_faulted_pole(current);
  const PhaseSet verified_poles = confirm_poles(tick, conditions);
  PhaseSet confirmed_poles = conducting_poles & verified_poles & tripped_poles;
  timer.has_opened |= !is_position_closed_ && conducting_poles.none();
  timer.has_failure_current = false;
  // No clearing leaves one pole closed, whether its current is load or that of a weak fault.
  const PhaseSet suspected_poles = (faulted_poles & detect_hidden_flow(tick, conditions)) |
                                   (verified_poles & find_lone_pole(current, thresholds_pu_.detector));
  timer.has_pending_return |= detect_flashover(tick, conducting_poles & verified_poles);
  if (update_pending_return(tick, faulted_poles & currents.present) ||
      ((faulted_poles & currents.alternating).none() && update_suspicion(tick, suspected_poles))) {
    timer.is_current_confirmed = false;
    timer.has_failure_current = tick >= timer.expiry;
    timer.has_failed |= timer.has_failure_current;
    return tick <= timer.expiry + kMinDeadTime;
  }
  if ((faulted_poles & currents.present).none()) {
    const bool is_postponed = update_paused_timer(tick, conditions);
    timer.has_pending_return |= update_weak_current(tick, reading, faulted_poles, is_postponed);
    return is_postponed || timer.has_pending_return;
  }
  if (follows_dead_time(tick)) {
    if (defer_returned_current(tick, faulted_poles & currents.alternating, conditions)) {
      return true;
    }
    if (const ReturnedCurrent kind = classify_returned_current(current, conditions);
        kind != ReturnedCurrent::tripped_fault) {
      // A new fault has its own window and timer, and a subsidence current shows an interruption.
      timer.has_pending_return |= kind == ReturnedCurrent::unknown && (faulted_poles & currents.alternating).any();
      timer.is_return_unresolved = timer.has_pending_return;
      timer.returned_at.reset();
      return timer.is_return_unresolved;
    }
    timer.last_confirmed_tick = tick;
    timer.returned_at.reset();
    timer.has_returned = true;
    timer.has_pending_return = false;
  }
  if (timer.has_returned && window_start_) {
    confirmed_poles &= find_forward_fault_poles(current, conditions);
  }
  // A spurious current can hide a whole dead time, after which a confirmed current may be that of a reclosure.
  const bool may_hide_dead_time = tick > timer.last_confirmed_tick + kMinDeadTime;
  if (conducting_poles.any()) {
    timer.is_current_confirmed = confirmed_poles.any() && !may_hide_dead_time;
  }
  if (timer.is_current_confirmed) {
    timer.last_confirmed_tick = tick;
  } else if (may_hide_dead_time && timer.has_failed && tick > timer.expiry + kMinDeadTime) {
    return false;
  }
  // A subsidence current must not shorten the dead time.
  if ((faulted_poles & currents.alternating).any()) {
    timer.last_current_tick = tick;
    // The phasors hold an interrupted current for another cycle.
    timer.has_failure_current = tick >= timer.expiry && (timer.has_failed || conducting_poles.any());
    timer.has_failed |= timer.has_failure_current;
  }
  return true;
}

ThreePhase BreakerMonitor::mask_open_poles(ThreePhase bus_voltage) const {
  for (std::size_t pole = 0; pole < open_poles_.size(); ++pole) {
    bus_voltage[pole] = open_poles_[pole] ? Phasor{} : bus_voltage[pole];
  }
  return bus_voltage;
}

}  // namespace wabp

#include "testbed/simulation/simulated_watchdog.hpp"

namespace wabp {

SimulatedWatchdog::SimulatedWatchdog(const MasterConfig& config, const KeyRing& keys, NodeEnvironment& environment)
    : master_(config.id),
      environment_(environment),
      authenticator_(config.id, keys),
      endpoint_(config.id, keys, *this, Timestamp{}),
      watchdog_(config.area, page_, authenticator_, endpoint_) {
  endpoint_.set_watchdog_role();
}

void SimulatedWatchdog::set_paused(bool is_paused, Timestamp now) {
  is_paused_ = is_paused;
  skip_polls(now);
}

void SimulatedWatchdog::skip_polls(Timestamp now) {
  if (const Duration interval = watchdog_.get_poll_interval(); next_step_at_ < now) {
    next_step_at_ = now + interval - (now - next_step_at_) % interval;
  }
}

Timestamp SimulatedWatchdog::get_wakeup_time(bool is_master_runnable) const {
  const bool has_work =
      !pending_sends_.empty() || watchdog_.has_unsent_copies() || (is_polling_ && !is_master_runnable);
  return has_work && !has_ended_ && !is_paused_ ? next_step_at_ : kNever;
}

void SimulatedWatchdog::run_step(Timestamp now, const ClockReading& clock, bool has_master_ended) {
  if (pending_sends_.empty()) {
    local_time_ = clock.time;
    is_polling_ = watchdog_.poll_master(clock, has_master_ended);
  } else {
    const auto& [destination, network, traffic_class, bytes] = pending_sends_.front();
    environment_.transmit_datagram({master_, destination, network, traffic_class, bytes, now});
    pending_sends_.pop_front();
  }
  next_step_at_ = now + (pending_sends_.empty() ? watchdog_.get_poll_interval() + kWakeupLatency : kSendTime);
}

Timestamp SimulatedWatchdog::send_datagram(NodeId destination, ByteSpan datagram, TrafficClass traffic_class) {
  for (NetworkIndex network = 0; network < environment_.count_networks(master_, destination); ++network) {
    pending_sends_.emplace_back(destination, network, traffic_class, std::vector(datagram.begin(), datagram.end()));
    local_time_ += kSendTime;
  }
  return local_time_;
}

}  // namespace wabp

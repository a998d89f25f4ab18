#include "protocol/timing/peer_clock.hpp"

namespace wabp {
namespace {

constexpr Duration kReportLifetime = 200ms;
/// Drift shortens the round trip only until the minima have aged out, so a change that lasts this long is a new route.
constexpr int kRouteChangeReportCount = 20;

}  // namespace

void PeerClock::rotate_minima() {
  std::shift_right(minima_.begin(), minima_.end(), 1);
  minima_.front() = Duration::max();
}

std::optional<Duration> PeerClock::get_inbound_delay() const {
  const Duration minimum = std::ranges::min(minima_);
  return minimum == Duration::max() ? std::nullopt : std::optional(minimum);
}

void PeerClock::on_report(std::optional<Duration> outbound_delay, Duration holdover_error, Duration now) {
  const std::optional<Duration> inbound_delay = get_inbound_delay();
  reported_at_ = now;
  holdover_error_ = holdover_error;
  previous_delays_ = delays_;
  delays_ = inbound_delay && outbound_delay ? std::optional(PathDelays{*inbound_delay, *outbound_delay}) : std::nullopt;
}

void PeerClock::update_baseline(Duration tolerance) {
  if (!has_plausible_delays()) {
    return;
  }
  least_round_trip_ = std::min(least_round_trip_, delays_->get_round_trip());
  const bool has_changed = std::chrono::abs(delays_->get_round_trip() - baseline_.get_round_trip()) > tolerance;
  changed_report_count_ = has_changed ? changed_report_count_ + 1 : 0;
  if (++baseline_report_count_ <= minima_.size() || changed_report_count_ >= kRouteChangeReportCount) {
    baseline_ = *delays_;
    return;
  }
  lower_baseline(tolerance);
}

void PeerClock::lower_baseline(Duration tolerance) {
  if (!has_plausible_delays()) {
    return;
  }
  for (const auto direction : {&PathDelays::inbound, &PathDelays::outbound}) {
    if (!previous_delays_ || (*previous_delays_).*direction - (*delays_).*direction > tolerance) {
      baseline_.*direction = std::min(baseline_.*direction, (*delays_).*direction);
    }
  }
}

bool PeerClock::has_report(Duration now) const { return delays_ && now - reported_at_ < kReportLifetime; }

Duration PeerClock::get_offset_limit(Duration error_bound, bool allows_queueing) const {
  const Duration round_trip = delays_->get_round_trip();
  const Duration queueing = allows_queueing ? round_trip - std::min(round_trip, least_round_trip_) : Duration{};
  // After a step of the peer's clock, minima from before and after it add up to less than any round trip.
  const Duration true_round_trip = std::max(round_trip, least_round_trip_ == Duration::max() ? 0ns : least_round_trip_);
  return std::min(true_round_trip / 2 + 2 * error_bound + holdover_error_, (kMaxRouteAsymmetry + queueing) / 2);
}

bool PeerClock::has_drifted(Duration tolerance) const {
  const int sign = get_offset() > Duration{} ? 1 : -1;
  return baseline_report_count_ > 0 &&
         std::min({sign * get_offset(), sign * (delays_->inbound - baseline_.inbound),
                   sign * (baseline_.outbound - delays_->outbound)}) > tolerance + holdover_error_;
}

bool PeerClock::is_correction(Duration step) const {
  const auto is_nearer_to = [&](Duration target) {
    return std::chrono::abs(get_offset() - target) <= std::chrono::abs(get_offset() - step - target);
  };
  return is_nearer_to({}) || (baseline_report_count_ > 0 && is_nearer_to(baseline_.get_offset()));
}

}  // namespace wabp

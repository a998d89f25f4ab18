#include "measurement/breaker_monitor.hpp"

namespace wabp {
namespace {

constexpr double kCurrentDetectorPu = 0.05;
constexpr std::chrono::milliseconds kSettlingTime = 30ms;
/// A trip that no reclosure follows is forgotten this long after the breaker-failure timeout.
constexpr Duration kTripRetention = 380ms;

}  // namespace

void BreakerMonitor::on_trip(std::optional<Tick> window_start, Timestamp time) {
  tripped_at_ = time;
  if (window_start) {
    window_start_ = window_start;
  }
  if (!timer_expiry_) {
    timer_expiry_ = std::chrono::ceil<std::chrono::milliseconds>(time + failure_timeout_);
  }
}

void BreakerMonitor::on_sample(Tick tick, bool is_closed, double current_pu, bool has_undervoltage) {
  const bool has_reclosed = is_closed && !is_closed_;
  is_closed_ = is_closed;
  if (has_reclosed) {
    steady_from_ = tick + kSettlingTime;
  }
  if (has_reclosed || tick > tripped_at_ + failure_timeout_ + kTripRetention) {
    window_start_.reset();
    timer_expiry_.reset();
  }
  // Another fault can take the current from a breaker that is still closed, which only postpones the expiry.
  if (timer_expiry_ && current_pu < kCurrentDetectorPu) {
    timer_expiry_ = is_closed && (tick < *timer_expiry_ || has_undervoltage)
                        ? std::optional(std::max(*timer_expiry_, tick + 1ms))
                        : std::nullopt;
  }
}

bool BreakerMonitor::is_steadily_closed(Tick tick) const { return is_closed_ && tick >= steady_from_; }

}  // namespace wabp

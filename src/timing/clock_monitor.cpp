#include "timing/clock_monitor.hpp"

#include <algorithm>
#include <utility>

namespace wabp {
namespace {

constexpr Duration kMinimumPeriod = 50ms;
constexpr Duration kComparisonInterval = 10ms;
constexpr Duration kReportLifetime = 200ms;
/// After this time no delay minimum or report from before a step remains.
constexpr Duration kSettlingTime = 700ms;
/// Outlasts a change of path delay or a queue in one direction, which resemble an offset.
constexpr Duration kDisagreementTimeout = 1s;
constexpr std::size_t kMaxRequiredReports = 3;
constexpr int kRequiredDriftReports = 3;
/// Peer::base_round_trip is the minimum of this many reports. Later ones change it by at most kMaxRoundTripChange,
/// because drift shortens the measured round trip until the minima have aged out.
constexpr int kInitialReportCount = 6;
constexpr Duration kMaxRoundTripChange = 5us;

}  // namespace

ClockMonitor::ClockMonitor(const AreaConfig& area, std::size_t peer_count, const ClockReading& start)
    : error_bound_(area.authority.clock_error_bound),
      offset_tolerance_(area.timing.clock_offset_tolerance),
      peers_(peer_count),
      last_reading_(start) {
  for (Peer& peer : peers_) {
    peer.minima.fill(Duration::max());
  }
}

bool ClockMonitor::detect_fault(const ClockReading& clock) {
  const ClockReading previous = std::exchange(last_reading_, clock);
  const Duration step = (clock.time - previous.time) - (clock.monotonic - previous.monotonic);
  const bool has_stepped = std::chrono::abs(step) > error_bound_ / 2;
  const bool was_good = is_good_;
  if (has_stepped || !clock.is_synchronized) {
    net_step_ += has_stepped ? step : Duration{};
    is_good_ = false;
    earliest_recovery_ = clock.monotonic + kSettlingTime;
  }
  if (clock.monotonic >= next_comparison_) {
    next_comparison_ = clock.monotonic + kComparisonInterval;
    rotate_minima();
    update_state();
  }
  return has_stepped || (was_good && !is_good_);
}

void ClockMonitor::trust_clock() {
  is_good_ = true;
  last_agreement_ = last_reading_.monotonic;
}

void ClockMonitor::rotate_minima() {
  if (last_reading_.monotonic < next_rotation_) {
    return;
  }
  next_rotation_ = last_reading_.monotonic + kMinimumPeriod;
  for (Peer& peer : peers_) {
    std::shift_right(peer.minima.begin(), peer.minima.end(), 1);
    peer.minima.front() = Duration::max();
  }
}

void ClockMonitor::on_peer_report(std::size_t peer_index, std::optional<Duration> outbound_delay) {
  const std::optional<Duration> inbound_delay = get_inbound_delay(peer_index);
  Peer& peer = peers_[peer_index];
  peer.reported_at = last_reading_.monotonic;
  peer.offset.reset();
  if (inbound_delay && outbound_delay) {
    peer.offset = (*inbound_delay - *outbound_delay) / 2;
    detect_drift(peer, *peer.offset, *inbound_delay + *outbound_delay);
  }
}

void ClockMonitor::detect_drift(Peer& peer, Duration offset, Duration round_trip) const {
  if (std::chrono::abs(offset) <= offset_tolerance_) {
    const Duration change = round_trip - peer.base_round_trip;
    if (peer.base_report_count == 0 || std::chrono::abs(change) > 4 * offset_tolerance_) {
      peer.base_round_trip = round_trip;
      peer.base_report_count = 1;
    } else if (++peer.base_report_count <= kInitialReportCount) {
      peer.base_round_trip += std::min(change, Duration{});
    } else {
      peer.base_round_trip += std::clamp(change, -kMaxRoundTripChange, kMaxRoundTripChange);
    }
  }
  // Drift leaves the round trip constant. A delay change in one direction moves the offset by half of its size.
  const bool has_drifted =
      peer.base_report_count > 0 &&
      std::chrono::abs(offset) - std::chrono::abs(round_trip - peer.base_round_trip) / 2 > offset_tolerance_;
  peer.drift_report_count = has_drifted ? std::min(peer.drift_report_count + 1, kRequiredDriftReports) : 0;
}

std::optional<Duration> ClockMonitor::get_inbound_delay(std::size_t peer_index) const {
  const Duration minimum = std::ranges::min(peers_[peer_index].minima);
  return minimum == Duration::max() ? std::nullopt : std::optional(minimum);
}

ClockMonitor::Agreement ClockMonitor::check_peer_agreement() const {
  // A step counts as a correction only if the offset is now nearer to zero than to the step.
  const Duration step_size = std::chrono::abs(net_step_);
  const Duration tolerance = step_size > error_bound_ ? std::min(offset_tolerance_, step_size / 2) : offset_tolerance_;
  std::size_t report_count = 0;
  std::size_t agreement_count = 0;
  std::size_t drift_count = 0;
  for (const Peer& peer : peers_) {
    if (peer.offset && last_reading_.monotonic - peer.reported_at < kReportLifetime) {
      ++report_count;
      agreement_count += std::chrono::abs(*peer.offset) <= tolerance ? 1 : 0;
      drift_count += peer.drift_report_count == kRequiredDriftReports ? 1 : 0;
    }
  }
  if (report_count < std::min(kMaxRequiredReports, (peers_.size() + 1) / 2)) {
    return Agreement::unknown;
  }
  if (2 * drift_count > report_count) {
    return Agreement::drifted;
  }
  return 2 * agreement_count >= report_count ? Agreement::agreed : Agreement::disagreed;
}

void ClockMonitor::update_state() {
  const Duration now = last_reading_.monotonic;
  const Agreement agreement = check_peer_agreement();
  if (agreement == Agreement::agreed || agreement == Agreement::unknown) {
    last_agreement_ = now;
  }
  if (agreement == Agreement::agreed && now >= earliest_recovery_) {
    is_good_ = true;
    net_step_ = {};
  } else if (agreement == Agreement::drifted || now - last_agreement_ > kDisagreementTimeout) {
    is_good_ = false;
  }
}

}  // namespace wabp

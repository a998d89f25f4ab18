#include "operations/history/superseded_refusals.hpp"

#include "protection/rule/fault_rule.hpp"
#include "protocol/replication/log_record.hpp"

namespace wabp {
namespace {

/// Returns whether a master gives `reason` to a fault whose inception it has missed.
bool is_reason_of_missed_inception(RefusalReason reason) {
  return reason == RefusalReason::before_start || reason == RefusalReason::window_closed ||
         reason == RefusalReason::unexplained_differential;
}

}  // namespace

void erase_superseded_refusals(FaultHistory& window, const AreaCoverage& coverage) {
  std::erase_if(window.entries, [&](const ByteVector& bytes) {
    Decoder decoder(bytes);
    if (decoder.read_value<std::uint8_t>() != RefusalEntry::kTypeCode) {
      return false;
    }
    const auto entry = decoder.read_value<RefusalEntry>();
    if (entry.is_outage()) {
      return true;
    }
    const ZoneConfig* zone = window.catalog->find_zone(window.window.zone);
    if (entry.refusal.reason != RefusalReason::no_holder || zone == nullptr) {
      return false;
    }
    const Timestamp close_at = get_window_close_time(window.window, zone->settings, window.catalog->get_area().timing);
    return coverage.is_covered_by_masters(entry.reporter, {window.window.start, to_tick(close_at)});
  });
}

bool is_observed_by_peer(const RefusalEntry& entry, const AreaConfig& area, const AreaCoverage& coverage,
                         const CatalogHistory& catalogs) {
  const Window& window = entry.refusal.window;
  if (window.stage != 1 || !is_master(area, entry.reporter)) {
    return false;
  }
  // During a grid change, one master may lack the zone or one of its terminals.
  const NodeId peer = get_peer_master(area, entry.reporter);
  const CatalogOutline* own_catalog = catalogs.find_master_catalog(entry.reporter, window.start);
  const CatalogOutline* peer_catalog = catalogs.find_master_catalog(peer, window.start);
  const ZoneConfig* zone = own_catalog != nullptr ? own_catalog->find_zone(window.zone) : nullptr;
  const ZoneConfig* peer_zone = peer_catalog != nullptr ? peer_catalog->find_zone(window.zone) : nullptr;
  if (zone == nullptr || peer_zone == nullptr || zone->terminals != peer_zone->terminals) {
    return false;
  }
  // The refusal of a longer gap in the records starts kMaxBridgedGap before its end.
  const TickInterval ticks{
      to_tick(window.start - kMaxBridgedGap),
      to_tick(get_window_close_time(window, zone->settings, own_catalog->get_header().get_area().timing))};
  // Coverage bridges short gaps, in which releases up to 0.7.0 missed a fault that ended within the trip delay.
  return coverage.has_reports_of(peer, ticks) &&
         (peer_zone->settings.trip_delay == 0ms || coverage.is_covered_by(peer, kDelayedFaultsId, ticks)) &&
         std::ranges::all_of(get_substations(zone->terminals),
                             [&](NodeId substation) { return coverage.is_covered_by(peer, substation, ticks); });
}

PeerRefusalFilter::PeerRefusalFilter(Duration max_window_length)
    : context_length_(std::chrono::ceil<std::chrono::milliseconds>(
          std::max<Duration>(max_window_length + kMaxTripDelay, kMaxContinuationTime))) {}

std::optional<FaultHistory> PeerRefusalFilter::read_window(const FaultGrouper::WindowReader& read_window,
                                                           const Predicate& is_observed) {
  while (!windows_.empty() || append_window(read_window)) {
    while (is_in_context(windows_.front().window, windows_.back().window) && append_window(read_window)) {
    }
    FaultHistory window = std::move(windows_.front());
    windows_.pop_front();
    for (; returned_report_count_ > 0 && !is_in_context(window.window, reports_.front().window);
         --returned_report_count_) {
      reports_.pop_front();
    }
    while (returned_report_count_ < reports_.size() && reports_[returned_report_count_].window == window.window) {
      ++returned_report_count_;
    }
    for (const RefusalEntry& entry : window.get_entries<RefusalEntry>()) {
      const RefusalReason reason = entry.refusal.reason;
      const bool lacked_records =
          reason == RefusalReason::missing_frames ||
          (is_reason_of_missed_inception(reason) && follows_missed_decision(window.window, entry.reporter));
      if (lacked_records && is_observed(window, entry) && !has_peer_report(window, entry.reporter)) {
        window.entries.erase(encode_entry(entry));
      }
    }
    if (!window.entries.empty()) {
      return window;
    }
  }
  return std::nullopt;
}

bool PeerRefusalFilter::append_window(const FaultGrouper::WindowReader& read_window) {
  std::optional<FaultHistory> window = read_window();
  if (!window) {
    return false;
  }
  for (const DecisionEntry& entry : window->get_entries<DecisionEntry>()) {
    reports_.push_back({window->window, entry.master});
  }
  for (const RefusalEntry& entry : window->get_entries<RefusalEntry>()) {
    reports_.push_back({window->window, entry.reporter, entry.refusal.reason});
  }
  windows_.push_back(std::move(*window));
  return true;
}

bool PeerRefusalFilter::is_in_context(const Window& first, const Window& second) const {
  return std::chrono::abs(first.start - second.start) <= context_length_;
}

bool PeerRefusalFilter::follows_missed_decision(const Window& window, NodeId reporter) const {
  Tick own_start = Tick::min();
  Tick peer_start = Tick::min();
  for (const Report& report : reports_) {
    if (!report.reason && report.window.zone == window.zone && report.window.start < window.start &&
        report.window.start >= window.start - kMaxContinuationTime) {
      Tick& start = report.reporter == reporter ? own_start : peer_start;
      start = std::max(start, report.window.start);
    }
  }
  return peer_start > own_start;
}

bool PeerRefusalFilter::has_peer_report(const FaultHistory& window, NodeId reporter) const {
  const Duration window_length = window.catalog->get_area().timing.window_length;
  const ZoneConfig* zone = window.catalog->find_zone(window.window.zone);
  const Duration trip_delay = zone != nullptr ? get_trip_delay(zone->settings) : kMaxTripDelay;
  return std::ranges::any_of(reports_, [&](const Report& report) {
    // Two refusals that may concern one fault must not supersede each other.
    const bool may_be_superseded = report.reason && (*report.reason == RefusalReason::missing_frames ||
                                                     is_reason_of_missed_inception(*report.reason));
    const bool is_peer_refusal = report.reporter != reporter && is_master(window.catalog->get_area(), report.reporter);
    return report.window.zone == window.window.zone && (is_peer_refusal || !report.reason) &&
           std::chrono::abs(report.window.start - window.window.start) <=
               window_length + (may_be_superseded ? trip_delay : Duration{});
  });
}

}  // namespace wabp

#include "operations/history/superseded_refusals.hpp"

#include "protection/rule/fault_rule.hpp"

namespace wabp {

void erase_superseded_refusals(FaultHistory& window, const AreaCoverage& coverage) {
  std::erase_if(window.entries, [&](const ByteVector& bytes) {
    Decoder decoder(bytes);
    if (decoder.read_value<std::uint8_t>() != RefusalEntry::kTypeCode) {
      return false;
    }
    const auto entry = decoder.read_value<RefusalEntry>();
    const ZoneConfig* zone = window.catalog->find_zone(window.window.zone);
    if (entry.refusal.reason != RefusalReason::no_holder || zone == nullptr) {
      return false;
    }
    const Timestamp close_at = get_window_close_time(window.window, zone->settings, window.catalog->get_area().timing);
    return coverage.is_covered_by_masters(entry.reporter, {window.window.start, to_tick(close_at)});
  });
}

bool may_lack_peer_decision(const FaultHistory& fault, const AreaCoverage& coverage, NodeId peer) {
  const std::vector<RefusalEntry> refusals = fault.get_own_refusals();
  const ZoneConfig* zone = fault.catalog->find_zone(fault.window.zone);
  const AreaConfig& area = fault.catalog->get_area();
  if (fault.decision_copy_count > 0 || refusals.empty() || zone == nullptr) {
    return false;
  }
  // Every node but the holder defers its refusal. Complete records of a clearance exclude a trip.
  const auto is_deferred = [&](const RefusalEntry& entry) {
    return entry.reporter != peer && entry.refusal.reason != RefusalReason::cleared_by_main &&
           entry.time >= entry.refusal.window.start + get_deferral_time(area.timing);
  };
  const Tick close_tick = to_tick(get_window_close_time(fault.window, zone->settings, area.timing));
  return std::ranges::all_of(refusals, is_deferred) && !coverage.has_reports_of(peer, {fault.window.start, close_tick});
}

}  // namespace wabp

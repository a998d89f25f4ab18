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

}  // namespace wabp

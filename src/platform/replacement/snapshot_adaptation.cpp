#include "platform/replacement/snapshot_adaptation.hpp"

#include <algorithm>

namespace wabp {

void adapt_snapshot(SubstationSnapshot& snapshot, const MeasurementLayout& layout) {
  if (snapshot.layout == layout) {
    return;
  }
  for (SubstationSnapshot::TickRecords& tick_records : snapshot.records) {
    const std::vector<TerminalRecord> old_records = std::exchange(tick_records.records, {});
    for (const TerminalId terminal : layout.terminals) {
      const auto record = std::ranges::find(old_records, terminal, &TerminalRecord::terminal);
      tick_records.records.push_back(
          record != old_records.end()
              ? *record
              : TerminalRecord{.terminal = terminal, .flags = to_underlying(TerminalFlag::bad_quality)});
    }
  }
  snapshot.layout = layout;
}

}  // namespace wabp

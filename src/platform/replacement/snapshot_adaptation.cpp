#include "platform/replacement/snapshot_adaptation.hpp"

#include <algorithm>

namespace wabp {

void adapt_snapshot(SubstationSnapshot& snapshot, const MeasurementLayout& layout, const PackedMeasurement& latest) {
  Measurement measurement = make_empty_measurement(layout);
  if (snapshot.layout == layout || !unpack_measurement(latest, measurement)) {
    return;
  }
  Measurement old_measurement = make_empty_measurement(snapshot.layout);
  for (PackedMeasurement& packed : snapshot.measurements) {
    if (!unpack_measurement(packed, old_measurement)) {
      return;
    }
    copy_shared_readings(old_measurement, snapshot.layout, measurement, layout);
    pack_measurement(measurement, packed);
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

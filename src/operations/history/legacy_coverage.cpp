#include "operations/history/legacy_coverage.hpp"

#include "platform/storage/log_summary.hpp"
#include "protocol/replication/log_contents.hpp"

namespace wabp {

CoverageEntry make_legacy_entry(TickInterval period) {
  return {kLegacyPeriodId, {}, period.until, {{kLegacyPeriodId, period.from}}};
}

std::vector<ByteVector> read_legacy_coverage(LogStore& store) {
  std::vector<ByteVector> entries;
  TickInterval period;
  store.read_records(1, [&](const LogRecord& record) {
    if (!extend_legacy_period(record, period)) {
      return false;
    }
    const auto type_code = Decoder(record.entry_bytes).read_value<std::uint8_t>();
    if (type_code == RefusalEntry::kTypeCode && std::get<RefusalEntry>(decode_record(record)).is_outage()) {
      entries.emplace_back(record.entry_bytes.begin(), record.entry_bytes.end());
    }
    return true;
  });
  if (!period.is_empty()) {
    entries.push_back(encode_entry(make_legacy_entry(period)));
  }
  return entries;
}

}  // namespace wabp

#include "operations/history/legacy_coverage.hpp"

#include "protocol/replication/log_contents.hpp"

namespace wabp {

std::vector<ByteVector> read_legacy_coverage(LogStore& store) {
  std::vector<ByteVector> entries;
  TickInterval period{Tick::max(), Tick{}};
  store.read_records(1, [&](const LogRecord& record) {
    const auto type_code = Decoder(record.entry_bytes).read_value<std::uint8_t>();
    if (type_code == CatalogEntry::kTypeCode || type_code == CoverageEntry::kTypeCode) {
      return false;
    }
    if (type_code == RefusalEntry::kTypeCode && std::get<RefusalEntry>(decode_record(record)).is_outage()) {
      entries.emplace_back(record.entry_bytes.begin(), record.entry_bytes.end());
    }
    if (type_code != RejectedOrderEntry::kTypeCode && record.key.tick > Tick{}) {
      period = {std::min(period.from, record.key.tick), std::max(period.until, record.key.tick + 1ms)};
    }
    return true;
  });
  if (!period.is_empty()) {
    entries.push_back(encode_entry(CoverageEntry{kLegacyPeriodId, {}, period.until, {{kLegacyPeriodId, period.from}}}));
  }
  return entries;
}

}  // namespace wabp

#include "platform/storage/log_summary.hpp"

#include <fmt/core.h>
#include <numeric>

#include "protocol/replication/log_contents.hpp"
#include "protocol/replication/replayed_orders.hpp"

namespace wabp {
namespace {

/// An outage ends one window after the time in its refusal. No window is this long.
constexpr auto kMaxOutageExtension = 1min;

bool is_summarized_type(std::uint8_t type_code) {
  return type_code == OrderEntry::kTypeCode || type_code == CoverageEntry::kTypeCode ||
         type_code == CatalogEntry::kTypeCode || type_code == CatalogUseEntry::kTypeCode;
}

}  // namespace

bool extend_legacy_period(const LogRecord& record, TickInterval& period) {
  const auto type_code = Decoder(record.entry_bytes).read_value<std::uint8_t>();
  if (type_code == CatalogEntry::kTypeCode || type_code == CoverageEntry::kTypeCode) {
    return false;
  }
  if (const Tick tick = record.key.tick; type_code != RejectedOrderEntry::kTypeCode && tick > Tick{}) {
    period = {period.is_empty() ? tick : std::min(period.from, tick), std::max(period.until, tick + 1ms)};
  }
  return true;
}

void LogSummary::add_record(const LogRecord& record, LogStore& store) {
  state_.end = record.position;
  if (!state_.has_legacy_period_ended) {
    add_legacy_record(record);
  }
  if (record.entry_bytes.empty() || !is_summarized_type(record.entry_bytes.front()) ||
      !decode_entry(record.entry_bytes, entry_)) {
    return;
  }
  const std::uint64_t sequence = record.position.entry_count;
  if (const auto* coverage = std::get_if<CoverageEntry>(&entry_)) {
    coverage_.add_entry(*coverage, record.key.tick);
  } else if (const auto* order = std::get_if<OrderEntry>(&entry_)) {
    add_order(order->signed_order, sequence, store);
  } else if (const auto* part = std::get_if<CatalogEntry>(&entry_)) {
    add_catalog_part(*part, sequence);
  } else {
    table_.put_value({SummaryKind::catalog_use, static_cast<std::int64_t>(sequence)},
                     encode_values(std::get<CatalogUseEntry>(entry_)));
  }
}

void LogSummary::add_legacy_record(const LogRecord& record) {
  state_.has_legacy_period_ended = !extend_legacy_period(record, state_.legacy_period);
  if (record.entry_bytes.empty() || record.entry_bytes.front() != RefusalEntry::kTypeCode ||
      !decode_entry(record.entry_bytes, entry_)) {
    return;
  }
  if (const auto& refusal = std::get<RefusalEntry>(entry_); refusal.is_outage()) {
    const Tick start = refusal.refusal.window.start;
    const Tick until = std::max(start, to_tick(refusal.time)) + kMaxOutageExtension;
    put_span(table_, {{start, until}, static_cast<std::int64_t>(record.position.entry_count)});
  }
}

void LogSummary::add_order(const SignedOrder& signed_order, std::uint64_t sequence, LogStore& store) {
  if (sets_ownership(signed_order.order.action)) {
    table_.put_value({SummaryKind::ownership_order, static_cast<std::int64_t>(sequence)}, encode_values(sequence));
  }
  const OrderSeries series = get_order_series(signed_order.order);
  const SummaryKey key{SummaryKind::latest_order, static_cast<std::int64_t>(series.target),
                       static_cast<std::int64_t>(series.hash)};
  if (const std::optional<ByteVector> value = table_.find_value(key)) {
    const auto latest_sequence = Decoder(*value).read_value<std::uint64_t>();
    if (!is_later_in_series(signed_order, read_order(store, latest_sequence))) {
      return;
    }
    state_.latest_order_sequence_sum -= latest_sequence;
  }
  state_.latest_order_sequence_sum += sequence;
  table_.put_value(key, encode_values(sequence));
}

void LogSummary::add_catalog_part(const CatalogEntry& part, std::uint64_t sequence) {
  const auto hash = static_cast<std::int64_t>(part.hash);
  table_.put_value({SummaryKind::catalog_part, hash, part.part_index}, encode_values(sequence));
  const bool is_complete = list_catalog_parts(part.hash).size() >= part.part_count;
  table_.put_value({SummaryKind::catalog, hash}, encode_values(is_complete));
}

const SummaryState& LogSummary::flush_rows() {
  coverage_.flush_segments();
  state_.digest = table_.get_digest();
  return state_;
}

std::vector<std::uint64_t> LogSummary::list_sequences(SummaryKind kind, std::int64_t first, std::int64_t last) {
  std::vector<std::uint64_t> sequences;
  table_.read_range(kind, first, last, SortOrder::ascending, [&](const SummaryKey& /*key*/, ByteSpan value) {
    sequences.push_back(Decoder(value).read_value<std::uint64_t>());
    return true;
  });
  return sequences;
}

std::vector<std::uint64_t> LogSummary::list_latest_orders() {
  std::vector<std::uint64_t> sequences = list_sequences(SummaryKind::latest_order, INT64_MIN, INT64_MAX);
  // A node uses these rows before it has verified the whole table.
  if (const std::uint64_t sum = std::reduce(sequences.begin(), sequences.end());
      sum != state_.latest_order_sequence_sum) {
    throw CorruptionError(fmt::format("the sequences of the latest orders add up to {} instead of {}", sum,
                                      state_.latest_order_sequence_sum));
  }
  return sequences;
}

std::vector<std::uint64_t> LogSummary::list_ownership_orders() {
  return list_sequences(SummaryKind::ownership_order, INT64_MIN, INT64_MAX);
}

std::vector<std::uint64_t> LogSummary::list_catalog_parts(CatalogHash hash) {
  return list_sequences(SummaryKind::catalog_part, static_cast<std::int64_t>(hash), static_cast<std::int64_t>(hash));
}

std::map<CatalogHash, bool> LogSummary::list_catalogs() {
  std::map<CatalogHash, bool> catalogs;
  table_.read_all(SummaryKind::catalog, [&](const SummaryKey& key, ByteSpan value) {
    catalogs[static_cast<CatalogHash>(key.major)] = Decoder(value).read_value<bool>();
    return true;
  });
  return catalogs;
}

std::vector<CatalogUseEntry> LogSummary::list_catalog_uses() {
  std::vector<CatalogUseEntry> uses;
  table_.read_all(SummaryKind::catalog_use, [&](const SummaryKey& /*key*/, ByteSpan value) {
    uses.push_back(Decoder(value).read_value<CatalogUseEntry>());
    return true;
  });
  return uses;
}

}  // namespace wabp

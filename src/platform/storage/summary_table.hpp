#pragma once

#include "platform/storage/sqlite_database.hpp"
#include "protocol/replication/log_store.hpp"

namespace wabp {

enum class SortOrder : std::uint8_t { ascending, descending };

/// The numbers are stored, so a change needs a new SummaryState::kVersion. Each comment gives a row's key and value.
enum class SummaryKind : std::uint8_t {
  /// OrderSeries: the sequence of its latest order.
  latest_order,
  /// Sequence: the same.
  ownership_order,
  /// Hash and part index: the part's sequence.
  catalog_part,
  /// Hash: whether the log has every part.
  catalog,
  /// Sequence: the CatalogUseEntry.
  catalog_use,
  /// Segment id: its latest CoverageEntry, in a master's segment without the substations.
  segment_end,
  /// Segment id: the CoverageSegment.
  segment_members,
  /// Start of the audit's interval, and segment id: as for `segment_end`.
  service_interval,
  /// get_restart_index() and area: the CoverageEntry with kProcessStartId, with an empty interval.
  restart,
  /// Start and source of a CoverageSpan: its end. This is the first of kSpanLevelCount kinds.
  span,
};

struct SummaryKey {
  SummaryKind kind{};
  std::int64_t major = 0;
  std::int64_t minor = 0;
};

/// The table `summaries` of a log: sorted rows that derive from its records, each with a checksum. Every function may
/// throw StoreError.
class SummaryTable {
 public:
  /// Returns false to end the iteration. The value is valid during the call only, which must not use the table.
  using RowVisitor = std::function<bool(const SummaryKey&, ByteSpan)>;

  /// `digest` is the sum of the checksums of the table's present rows.
  SummaryTable(const SqliteDatabase& database, std::uint64_t digest) : database_(database), digest_(digest) {}

  std::uint64_t get_digest() const { return digest_; }

  /// Visits the rows of `kind` whose SummaryKey::major is from `first` through `last`.
  void read_range(SummaryKind kind, std::int64_t first, std::int64_t last, SortOrder order, const RowVisitor& visitor);
  void read_all(SummaryKind kind, const RowVisitor& visitor) {
    read_range(kind, INT64_MIN, INT64_MAX, SortOrder::ascending, visitor);
  }
  std::optional<ByteVector> find_value(const SummaryKey& key);
  void put_value(const SummaryKey& key, ByteSpan value);
  void erase_row(const SummaryKey& key);
  /// Reads every row, and throws CorruptionError unless their checksums add up to the digest.
  void verify_digest();

 private:
  /// Prepares `statement` on its first use.
  SqliteStatement& prepare_statement(std::optional<SqliteStatement>& statement, std::string_view sql) const;

  const SqliteDatabase& database_;
  std::uint64_t digest_;
  std::optional<SqliteStatement> select_ascending_;
  std::optional<SqliteStatement> select_descending_;
  std::optional<SqliteStatement> select_row_;
  std::optional<SqliteStatement> replace_row_;
  std::optional<SqliteStatement> delete_row_;
};

}  // namespace wabp

#include "platform/storage/summary_table.hpp"

#include <fmt/core.h>

namespace wabp {
namespace {

std::uint64_t compute_row_checksum(const SummaryKey& key, ByteSpan value) {
  const std::array<std::uint64_t, 4> words{to_underlying(key.kind), static_cast<std::uint64_t>(key.major),
                                           static_cast<std::uint64_t>(key.minor), compute_log_hash(value)};
  return compute_log_hash({reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)});
}

/// `statement` selects every column.
template <class... Parameters>
void visit_summary_rows(SqliteStatement& statement, const SummaryTable::RowVisitor& visitor,
                        const Parameters&... parameters) {
  statement.for_each_row(
      [&] {
        const SummaryKey key{static_cast<SummaryKind>(statement.get_integer(0)),
                             static_cast<std::int64_t>(statement.get_integer(1)),
                             static_cast<std::int64_t>(statement.get_integer(2))};
        const ByteSpan value = statement.get_blob(4);
        if (statement.get_integer(0) != to_underlying(key.kind) ||
            statement.get_integer(3) != compute_row_checksum(key, value)) {
          throw CorruptionError(fmt::format("summary row ({}, {}, {}) has a wrong checksum", statement.get_integer(0),
                                            key.major, key.minor));
        }
        return visitor(key, value);
      },
      static_cast<std::uint64_t>(parameters)...);
}

}  // namespace

SqliteStatement& SummaryTable::prepare_statement(std::optional<SqliteStatement>& statement,
                                                 std::string_view sql) const {
  return statement ? *statement : statement.emplace(database_, std::string(sql));
}

void SummaryTable::read_range(SummaryKind kind, std::int64_t first, std::int64_t last, SortOrder order,
                              const RowVisitor& visitor) {
  SqliteStatement& statement =
      order == SortOrder::ascending
          ? prepare_statement(select_ascending_,
                              "SELECT * FROM summaries WHERE kind = ? AND major BETWEEN ? AND ? ORDER BY major, minor")
          : prepare_statement(
                select_descending_,
                "SELECT * FROM summaries WHERE kind = ? AND major BETWEEN ? AND ? ORDER BY major DESC, minor DESC");
  visit_summary_rows(statement, visitor, kind, first, last);
}

std::optional<ByteVector> SummaryTable::find_value(const SummaryKey& key) {
  std::optional<ByteVector> found;
  const auto copy_value = [&](const SummaryKey& /*row_key*/, ByteSpan value) {
    found.emplace(value.begin(), value.end());
    return false;
  };
  visit_summary_rows(
      prepare_statement(select_row_, "SELECT * FROM summaries WHERE kind = ? AND major = ? AND minor = ?"), copy_value,
      key.kind, key.major, key.minor);
  return found;
}

void SummaryTable::put_value(const SummaryKey& key, ByteSpan value) {
  if (const std::optional<ByteVector> previous = find_value(key)) {
    digest_ -= compute_row_checksum(key, *previous);
  }
  const std::uint64_t checksum = compute_row_checksum(key, value);
  digest_ += checksum;
  prepare_statement(replace_row_, "REPLACE INTO summaries VALUES (?, ?, ?, ?, ?)")
      .execute_update(to_underlying(key.kind), key.major, key.minor, checksum, value);
}

void SummaryTable::erase_row(const SummaryKey& key) {
  if (const std::optional<ByteVector> previous = find_value(key)) {
    digest_ -= compute_row_checksum(key, *previous);
    prepare_statement(delete_row_, "DELETE FROM summaries WHERE kind = ? AND major = ? AND minor = ?")
        .execute_update(to_underlying(key.kind), key.major, key.minor);
  }
}

void SummaryTable::verify_digest() {
  SqliteStatement statement(database_, "SELECT * FROM summaries");
  std::uint64_t digest = 0;
  visit_summary_rows(statement, [&](const SummaryKey& /*key*/, ByteSpan /*value*/) {
    digest += statement.get_integer(3);
    return true;
  });
  if (digest != digest_) {
    throw CorruptionError(fmt::format("the summary rows have the digest {} instead of {}", digest, digest_));
  }
}

}  // namespace wabp

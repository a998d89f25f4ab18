#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wabp {

/// A column's documented name and its aliases, in order of preference and separated by '|'. A header matches if its
/// letters and digits do, in any case.
using ColumnNames = std::string_view;

/// Returns the lower-case ASCII letters and digits of `text`, with the symbols of units spelled out.
std::string normalize_label(std::string_view text);

/// Returns whether `text` matches one of `names`.
bool matches_label(std::string_view text, ColumnNames names);

class CsvTable;

/// A missing column, an empty cell and a placeholder such as "N/A" all read as absent. Invalid values throw InputError.
struct CsvRow {
  const CsvTable* table = nullptr;
  std::size_t line = 0;
  std::vector<std::string> cells;

  [[nodiscard]] std::string get_text(ColumnNames column) const;
  [[nodiscard]] std::string get_required_text(ColumnNames column) const;
  [[nodiscard]] std::optional<double> get_number(ColumnNames column, double min_value = -1e9,
                                                 double max_value = 1e9) const;
  [[nodiscard]] std::optional<bool> get_flag(ColumnNames column) const;

  /// Throws an InputError: `<file>:<line>: <column> "<value>" <problem>`.
  [[noreturn]] void throw_error(ColumnNames column, std::string_view problem) const;
};

/// A UTF-8 table separated by commas, semicolons, tabs or bars. The header is the first row that has `key_column`;
/// the rows above it, empty rows, comments and repeated headers are skipped.
class CsvTable {
 public:
  /// Throws InputError.
  CsvTable(std::string_view text, std::string file_name, ColumnNames key_column);
  CsvTable(const CsvTable&) = delete;
  CsvTable& operator=(const CsvTable&) = delete;

  [[nodiscard]] const std::vector<CsvRow>& get_rows() const { return rows_; }
  [[nodiscard]] const std::string& get_file_name() const { return file_name_; }
  [[nodiscard]] std::optional<std::size_t> find_column(ColumnNames column) const;

  /// Returns the headers of the columns that find_column has not returned so far.
  [[nodiscard]] std::vector<std::string> get_unused_headers() const;

 private:
  friend CsvRow;

  [[nodiscard]] std::string get_header(ColumnNames column) const;
  void add_row(CsvRow row);
  void detect_decimal_mark(char separator);

  std::string file_name_;
  std::vector<std::string> headers_;
  std::vector<CsvRow> rows_;
  /// Empty if the table does not show which one it uses.
  std::optional<char> decimal_mark_;
  mutable std::map<std::string, std::optional<std::size_t>, std::less<>> column_cache_;
};

}  // namespace wabp

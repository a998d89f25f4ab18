#include "planning/grid/csv_table.hpp"

#include <csv.h>
#include <fmt/core.h>
#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <set>
#include <utility>

#include "planning/grid/decimal_number.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/name_folding.hpp"

namespace wabp {
namespace {

constexpr std::size_t kHeaderSearchBytes = 65'536;
constexpr std::size_t kChunkBytes = 65'536;
constexpr std::size_t kMaxLineBytes = 1'000'000;
constexpr std::size_t kMaxRowCount = 1'000'000;
constexpr std::size_t kMaxCellCount = 20'000'000;

std::vector<std::string> split_names(ColumnNames names) {
  std::vector<std::string> labels;
  boost::split(labels, names, boost::is_any_of("|"));
  return labels;
}

bool is_placeholder(std::string_view cell) {
  return std::ranges::any_of(std::array{"", "-", "\u2013", "\u2014", "na", "n/a", "#n/a", "nan", "null", "none"},
                             [&](const char* placeholder) { return boost::iequals(cell, placeholder); });
}

/// Removes the unit of a cell such as "220 kV" if the column's header ends in the same unit.
std::string remove_unit(const std::string& cell, std::string_view header) {
  for (const std::string_view unit : {"kV", "km", "ms", "Hz", "MW", "MVA", "Mvar", "ohm", "Mbit/s", "Mbps", "%", "A"}) {
    if (boost::iends_with(cell, unit) && normalize_label(header).ends_with(normalize_label(unit))) {
      return boost::trim_copy(cell.substr(0, cell.size() - unit.size()));
    }
  }
  return cell;
}

/// Keeps the rows that have a cell, without their trailing empty cells.
struct RowCollector {
  std::vector<CsvRow> rows;
  CsvRow open_row{.line = 1};
  std::size_t open_row_line_count = 1;
  std::size_t pending_empty_count = 0;
  std::size_t cell_count = 0;
  bool is_complete = false;

  static void add_cell(void* data, std::size_t size, void* context) {
    auto& collector = *static_cast<RowCollector*>(context);
    std::string cell;
    if (size > 0) {
      cell.assign(static_cast<const char*>(data), size);
      collector.open_row_line_count += std::ranges::count(cell, '\n');
      boost::replace_all(cell, "\u00A0", " ");
      boost::trim(cell);
    }
    if (cell.empty()) {
      ++collector.pending_empty_count;
      return;
    }
    collector.cell_count += collector.pending_empty_count + 1;
    if (collector.cell_count <= kMaxCellCount) {
      std::vector<std::string>& cells = collector.open_row.cells;
      cells.resize(cells.size() + collector.pending_empty_count);
      cells.push_back(std::move(cell));
    }
    collector.pending_empty_count = 0;
  }

  static void end_row(int /*terminator*/, void* context) {
    auto& collector = *static_cast<RowCollector*>(context);
    const std::size_t next_line = collector.open_row.line + std::exchange(collector.open_row_line_count, 1);
    if (!collector.open_row.cells.empty()) {
      collector.rows.push_back(std::move(collector.open_row));
    }
    collector.open_row = {.line = next_line};
    collector.pending_empty_count = 0;
  }

  bool exceeds_limits() const { return cell_count > kMaxCellCount || rows.size() > kMaxRowCount; }
};

RowCollector parse_rows(std::string_view text, char separator) {
  RowCollector collector;
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  csv_set_delim(&parser, separator);
  for (std::size_t offset = 0; offset < text.size() && !collector.exceeds_limits(); offset += kChunkBytes) {
    const std::string_view chunk = text.substr(offset, kChunkBytes);
    csv_parse(&parser, chunk.data(), chunk.size(), RowCollector::add_cell, RowCollector::end_row, &collector);
  }
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  collector.is_complete = csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) == 0;
  csv_free(&parser);
  return collector;
}

/// Returns `text` with a line feed at the end of each line. Throws InputError for a line that is too long or not UTF-8.
std::string normalize_lines(std::string_view text, const std::string& file_name) {
  std::string unix_text;
  for (std::size_t line = 1; !text.empty(); ++line) {
    const std::string_view content = text.substr(0, text.substr(0, kMaxLineBytes + 1).find_first_of("\r\n"));
    if (content.size() > kMaxLineBytes) {
      throw_line_error(file_name, line, fmt::format("the line is longer than the limit of {} bytes", kMaxLineBytes));
    }
    check_utf8(content, file_name, line);
    unix_text.append(content).push_back('\n');
    text.remove_prefix(content.size());
    text.remove_prefix(std::min<std::size_t>(text.starts_with("\r\n") ? 2 : 1, text.size()));
  }
  return unix_text;
}

/// Returns the separator and the header row: the widest row that has `key_column`, since a title may match it too.
std::pair<char, CsvRow> find_header(std::string_view text, ColumnNames key_column) {
  std::pair<char, CsvRow> best;
  for (const char separator : {',', ';', '\t', '|'}) {
    const RowCollector collector = parse_rows(text.substr(0, kHeaderSearchBytes), separator);
    for (const CsvRow& row : collector.rows) {
      if (row.cells.size() > best.second.cells.size() &&
          std::ranges::any_of(row.cells, [&](const std::string& cell) { return matches_label(cell, key_column); })) {
        best = {separator, row};
      }
      if (best.first == separator && best.second.cells.size() > 1) {
        break;
      }
    }
  }
  return best;
}

}  // namespace

std::string normalize_label(std::string_view text) {
  std::string label = fold_name(text);
  // A header's unit distinguishes "X (%)" and "X (Ω)" from the per-unit column "x".
  for (const auto& [symbol, spelling] : {std::pair("\u03BC", "u"), {"\u03C9", "ohm"}, {"%", "percent"}}) {
    boost::replace_all(label, symbol, spelling);
  }
  std::erase_if(label, [](unsigned char character) { return std::isalnum(character) == 0; });
  return label;
}

bool matches_label(std::string_view text, ColumnNames names) {
  return std::ranges::count(split_names(names), normalize_label(text), normalize_label) > 0;
}

std::string CsvRow::get_text(ColumnNames column) const {
  const std::optional<std::size_t> index = table->find_column(column);
  return index && *index < cells.size() && !is_placeholder(cells[*index]) ? cells[*index] : "";
}

std::string CsvRow::get_required_text(ColumnNames column) const {
  const std::optional<std::size_t> index = table->find_column(column);
  if (!index || *index >= cells.size() || cells[*index].empty()) {
    throw_line_error(table->file_name_, line,
                     fmt::format("the column \"{}\" is {}", table->get_header(column), index ? "empty" : "missing"));
  }
  return cells[*index];
}

std::optional<double> CsvRow::get_number(ColumnNames column, double min_value, double max_value) const {
  const std::string text = get_text(column);
  if (text.empty()) {
    return std::nullopt;
  }
  const std::string number = remove_unit(text, table->get_header(column));
  const std::optional<double> with_point = parse_decimal_number(number, '.');
  const std::optional<double> with_comma = parse_decimal_number(number, ',');
  if (with_point && with_comma && with_point != with_comma && !table->decimal_mark_) {
    throw_error(column, fmt::format("is ambiguous: {} or {}; remove the thousands separator, or add a decimal digit",
                                    *with_point, *with_comma));
  }
  const std::optional<double> value =
      with_comma && (!with_point || table->decimal_mark_ == ',') ? with_comma : with_point;
  if (!value) {
    throw_error(column, "is not a number");
  }
  if (!(*value >= min_value && *value <= max_value)) {
    throw_error(column, fmt::format("is outside the range {} to {}", min_value, max_value));
  }
  return value;
}

std::optional<bool> CsvRow::get_flag(ColumnNames column) const {
  const std::string text = get_text(column);
  if (text.empty()) {
    return std::nullopt;
  }
  if (matches_label(text, "yes|y|true|t|x|on|in|in service|closed|active|energized|wahr|ja")) {
    return true;
  }
  if (matches_label(text, "no|n|false|f|off|out|out of service|open|inactive|planned|retired|falsch|nein")) {
    return false;
  }
  if (std::isdigit(static_cast<unsigned char>(text[0])) == 0) {
    throw_error(column, "is neither yes nor no");
  }
  return get_number(column, 0, 1) != 0;
}

void CsvRow::throw_error(ColumnNames column, std::string_view problem) const {
  throw_line_error(table->file_name_, line,
                   fmt::format("{} \"{}\" {}", table->get_header(column), get_text(column), problem));
}

std::string CsvTable::get_header(ColumnNames column) const {
  const std::optional<std::size_t> index = find_column(column);
  return index ? headers_[*index] : split_names(column)[0];
}

CsvTable::CsvTable(std::string_view text, std::string file_name, ColumnNames key_column)
    : file_name_(std::move(file_name)) {
  const std::string unix_text = normalize_lines(text, file_name_);
  const auto [separator, header] = find_header(unix_text, key_column);
  if (header.cells.empty()) {
    throw_line_error(file_name_, 1,
                     fmt::format("no header row has the column \"{}\"; the first line is \"{:.80}\"",
                                 split_names(key_column)[0], unix_text.substr(0, unix_text.find('\n'))));
  }
  headers_ = header.cells;
  RowCollector collector = parse_rows(unix_text, separator);
  if (collector.exceeds_limits()) {
    throw_line_error(file_name_, collector.open_row.line,
                     fmt::format("the table exceeds the limit of {} rows or {} cells", kMaxRowCount, kMaxCellCount));
  }
  if (!collector.is_complete) {
    throw_line_error(file_name_, collector.open_row.line, "a quoted cell has no closing quote");
  }
  for (CsvRow& row : collector.rows) {
    if (row.line > header.line) {
      add_row(std::move(row));
    }
  }
  detect_decimal_mark(separator);
}

void CsvTable::add_row(CsvRow row) {
  if (row.cells == headers_ || row.cells[0].starts_with("# ")) {
    return;
  }
  if (row.cells.size() > headers_.size()) {
    throw_line_error(file_name_, row.line,
                     fmt::format("the cell \"{}\" is beyond the header's {} columns; quote cells that contain the "
                                 "separator",
                                 row.cells.back(), headers_.size()));
  }
  row.table = this;
  rows_.push_back(std::move(row));
}

void CsvTable::detect_decimal_mark(char separator) {
  std::set<char> marks;
  for (const CsvRow& row : rows_) {
    for (const std::string& cell : row.cells) {
      const bool is_valid_with_point = parse_decimal_number(cell, '.').has_value();
      if (is_valid_with_point != parse_decimal_number(cell, ',').has_value()) {
        marks.insert(is_valid_with_point ? '.' : ',');
      }
    }
  }
  if (marks.size() == 1) {
    decimal_mark_ = *marks.begin();
  } else if (separator == ',') {
    decimal_mark_ = '.';
  }
}

std::optional<std::size_t> CsvTable::find_column(ColumnNames column) const {
  if (const auto cached = column_cache_.find(column); cached != column_cache_.end()) {
    return cached->second;
  }
  std::optional<std::size_t>& index = column_cache_[std::string(column)];
  for (const std::string& name : split_names(column)) {
    const std::string label = normalize_label(name);
    if (std::ranges::count(headers_, label, normalize_label) > 1) {
      throw_line_error(file_name_, 1, fmt::format("the header has the column \"{}\" more than once", name));
    }
    if (const auto header = std::ranges::find(headers_, label, normalize_label); header != headers_.end()) {
      index = header - headers_.begin();
      break;
    }
  }
  return index;
}

std::vector<std::string> CsvTable::get_unused_headers() const {
  std::vector<std::string> headers = headers_;
  for (const auto& [names, index] : column_cache_) {
    if (index) {
      headers[*index].clear();
    }
  }
  std::erase(headers, "");
  return headers;
}

}  // namespace wabp

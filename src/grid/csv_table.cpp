#include "grid/csv_table.hpp"

#include <csv.h>
#include <fmt/core.h>
#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <set>

#include "grid/decimal_number.hpp"
#include "grid/input_file.hpp"

namespace wabp {
namespace {

constexpr std::size_t kHeaderSearchBytes = 65'536;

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
  for (const std::string_view unit : {"kV", "km", "ms", "Hz", "MW", "MVA", "Mvar", "ohm", "Mbit/s", "Mbps"}) {
    if (boost::iends_with(cell, unit) && normalize_label(header).ends_with(normalize_label(unit))) {
      return boost::trim_copy(cell.substr(0, cell.size() - unit.size()));
    }
  }
  return cell;
}

struct RowCollector {
  std::vector<CsvRow> rows{{.line = 1}};
  bool is_complete = false;

  static void add_cell(void* data, std::size_t size, void* collector) {
    std::string& cell = static_cast<RowCollector*>(collector)->rows.back().cells.emplace_back();
    if (size > 0) {
      cell.assign(static_cast<const char*>(data), size);
    }
  }

  static void end_row(int /*terminator*/, void* collector) {
    std::vector<CsvRow>& rows = static_cast<RowCollector*>(collector)->rows;
    std::size_t next_line = rows.back().line + 1;
    for (std::string& cell : rows.back().cells) {
      next_line += std::ranges::count(cell, '\n');
      boost::replace_all(cell, "\u00A0", " ");
      boost::trim(cell);
    }
    while (!rows.back().cells.empty() && rows.back().cells.back().empty()) {
      rows.back().cells.pop_back();
    }
    rows.push_back({.line = next_line});
  }
};

RowCollector parse_rows(std::string_view text, char separator) {
  RowCollector collector;
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  csv_set_delim(&parser, separator);
  csv_parse(&parser, text.data(), text.size(), RowCollector::add_cell, RowCollector::end_row, &collector);
  csv_set_opts(&parser, CSV_STRICT | CSV_STRICT_FINI);
  collector.is_complete = csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) == 0;
  csv_free(&parser);
  return collector;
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
  std::string label = boost::to_lower_copy(boost::replace_all_copy(std::string(text), "\u00B5", "u"));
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
  std::vector<std::string> lines;
  boost::split(lines, boost::replace_all_copy(std::string(text), "\r\n", "\n"), boost::is_any_of("\r\n"));
  for (std::size_t index = 0; index < lines.size(); ++index) {
    check_utf8(lines[index], file_name_, index + 1);
  }
  const std::string unix_text = boost::join(lines, "\n");
  const auto [separator, header] = find_header(unix_text, key_column);
  if (header.cells.empty()) {
    throw_line_error(file_name_, 1,
                     fmt::format("no header row has the column \"{}\"; the first line is \"{:.80}\"",
                                 split_names(key_column)[0], lines[0]));
  }
  headers_ = header.cells;
  RowCollector collector = parse_rows(unix_text, separator);
  if (!collector.is_complete) {
    throw_line_error(file_name_, collector.rows.back().line, "a quoted cell has no closing quote");
  }
  for (CsvRow& row : collector.rows) {
    if (row.line > header.line) {
      add_row(std::move(row));
    }
  }
  detect_decimal_mark(separator);
}

void CsvTable::add_row(CsvRow row) {
  if (row.cells.empty() || row.cells == headers_ || row.cells[0].starts_with("# ")) {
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

#include "planning/grid/psse_records.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim_all.hpp>
#include <cmath>

#include "common/core/number_text.hpp"
#include "planning/grid/input_file.hpp"

namespace wabp {
namespace {

std::string_view skip_blanks(std::string_view text) {
  return text.substr(std::min(text.size(), text.find_first_not_of(" \t")));
}

constexpr std::string_view kFieldSeparators = ", \t/";

/// `text` starts with a quote. A doubled quote stands for itself, and so does one that no separator follows.
std::size_t find_closing_quote(std::string_view text) {
  std::size_t end = text.find(text[0], 1);
  while (end < text.size() - 1 && kFieldSeparators.find(text[end + 1]) == std::string_view::npos) {
    end = text.find(text[0], end + (text[end + 1] == text[0] ? 2 : 1));
  }
  return end;
}

/// A comma or blanks separate fields, and a slash outside quotes starts a comment.
void split_raw_fields(std::string_view text, PsseRecord& record) {
  constexpr std::size_t kMaxFieldCount = 1000;
  for (text = skip_blanks(text); !text.empty() && text[0] != '/';) {
    const bool is_quoted = text[0] == '\'' || text[0] == '"';
    const std::size_t end =
        is_quoted ? find_closing_quote(text) : std::min(text.size(), text.find_first_of(kFieldSeparators));
    std::string field(is_quoted ? text.substr(1, end - 1) : text.substr(0, end));
    if (std::ranges::any_of(field, [](unsigned char byte) { return byte < ' ' || byte > '~'; })) {
      check_utf8(field, record.file_name, record.line);
      if (!is_quoted) {
        record.throw_error(fmt::format("the unquoted field {:?} has a character that is not printable ASCII",
                                       fmt::format("{:.40}", field)));
      }
    }
    if (end == std::string_view::npos) {
      record.throw_error(fmt::format("the quoted field \"{:.40}\" has no closing quote", field));
    }
    if (record.fields.size() == kMaxFieldCount) {
      record.throw_error(fmt::format("the line has more than {} fields", kMaxFieldCount));
    }
    if (is_quoted) {
      boost::replace_all(field, std::string(2, text[0]), text.substr(0, 1));
      boost::trim_all(field);
    }
    record.fields.push_back(std::move(field));
    text = skip_blanks(text.substr(end + (is_quoted ? 1 : 0)));
    text = skip_blanks(text.substr(text.starts_with(',') ? 1 : 0));
  }
}

}  // namespace

void PsseRecord::throw_error(std::string_view message) const { throw_line_error(file_name, line, message); }

std::string PsseRecord::get_text(std::size_t field, std::string_view default_value) const {
  return field > fields.size() || fields[field - 1].empty() ? std::string(default_value) : fields[field - 1];
}

double PsseRecord::get_number(std::size_t field, std::string_view name, std::optional<double> default_value,
                              double min_value, double max_value) const {
  const std::string text = get_text(field);
  if (text.empty() && default_value) {
    return *default_value;
  }
  const std::optional<double> value = parse_signed_number<double>(text);
  if (!value) {
    throw_error(text.empty() ? fmt::format("{} (field {}) is missing", name, field)
                             : fmt::format("{} = \"{:.40}\" (field {}) is not a number", name, text, field));
  }
  if (!std::isfinite(*value) || *value < min_value || *value > max_value) {
    throw_error(fmt::format("{} = {} (field {}); expected {:g} to {:g}", name, *value, field, min_value, max_value));
  }
  return *value;
}

int PsseRecord::get_integer(std::size_t field, std::string_view name, std::optional<int> default_value, int min_value,
                            int max_value) const {
  const double value = get_number(field, name, default_value, min_value, max_value);
  if (value != std::floor(value)) {
    throw_error(fmt::format("{} = {} (field {}) is not an integer", name, value, field));
  }
  return static_cast<int>(value);
}

int PsseRecord::get_bus_number(std::size_t field, std::string_view name, std::optional<int> default_value) const {
  constexpr int kMaxBusNumber = 999'999'999;
  return std::abs(get_integer(field, name, default_value, -kMaxBusNumber, kMaxBusNumber));
}

PsseRecordReader::PsseRecordReader(std::string_view source, std::string_view file_name)
    : source_(source), file_name_(file_name) {
  constexpr char kDosEndOfFile = '\x1A';
  if (const std::size_t last_index = source.find_last_not_of(" \t\r\n");
      last_index != std::string_view::npos && source[last_index] == kDosEndOfFile) {
    source_ = source.substr(0, last_index);
  }
}

bool PsseRecordReader::has_data() const {
  for (PsseRecordReader reader = *this; !reader.source_.empty();) {
    const std::string_view text = skip_blanks(reader.read_line());
    if (!text.empty() && !text.starts_with('/') && !text.starts_with("@!")) {
      return true;
    }
  }
  return false;
}

std::string_view PsseRecordReader::read_line() {
  if (source_.empty()) {
    throw_line_error(file_name_, std::max<std::size_t>(line_, 1),
                     fmt::format("the file ends within the {} data; is it truncated?", section_name_));
  }
  const std::string_view text = source_.substr(0, source_.find_first_of("\r\n"));
  source_.remove_prefix(text.size());
  source_.remove_prefix(source_.starts_with("\r\n") ? 2 : std::min<std::size_t>(source_.size(), 1));
  ++line_;
  return text;
}

PsseRecord PsseRecordReader::read_continuation() {
  std::string_view text = read_line();
  while (skip_blanks(text).starts_with("@!")) {
    text = read_line();
  }
  PsseRecord record{file_name_, line_, {}};
  split_raw_fields(text, record);
  return record;
}

PsseRecord PsseRecordReader::read_case_identification() {
  PsseRecord record = read_continuation();
  while (record.fields.empty()) {
    record = read_continuation();
  }
  read_line();
  read_line();
  return record;
}

void PsseRecordReader::read_section(std::string_view name, const std::function<void(const PsseRecord&)>& read_record) {
  section_name_ = name;
  while (!has_quit_) {
    const PsseRecord record = read_continuation();
    const std::string first_field = record.get_text(1);
    has_quit_ = record.fields.size() == 1 && (first_field == "Q" || first_field == "q");
    // A continuation of an impedance correction table may also start with 0.
    if (has_quit_ || (first_field == "0" && !parse_signed_number<double>(record.get_text(2)))) {
      return;
    }
    if (!record.fields.empty()) {
      read_record(record);
    }
  }
}

}  // namespace wabp

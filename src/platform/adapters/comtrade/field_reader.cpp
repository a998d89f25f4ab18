#include "platform/adapters/comtrade/field_reader.hpp"

#include <fmt/core.h>

#include "common/core/number_text.hpp"
#include "planning/grid/input_file.hpp"

namespace wabp {
namespace {

using namespace std::string_view_literals;

std::string_view trim_characters(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

}  // namespace

FieldReader::FieldReader(FileSection section) : rest_(std::move(section)) {
  if (rest_.content.starts_with("\xFF\xFE") || rest_.content.starts_with("\xFE\xFF")) {
    throw_line_error(rest_.file_name, 1, "the encoding is UTF-16; save the file as UTF-8");
  }
}

bool FieldReader::read_line() {
  fields_.clear();
  const std::size_t next_line_offset = rest_.line_offset + 1;
  do {
    if (rest_.content.empty()) {
      return false;
    }
    line_ = rest_.content.substr(0, rest_.content.find_first_of("\r\n"));
    rest_.content.remove_prefix(line_.size());
    rest_.content.remove_prefix(rest_.content.starts_with("\r\n") ? 2 : std::min(rest_.content.size(), std::size_t{1}));
    ++rest_.line_offset;
  } while (trim_characters(line_, " \t,\x1A\0"sv).empty());
  follows_empty_line_ = rest_.line_offset > next_line_offset;

  for (std::size_t start = 0; start <= line_.size();) {
    const std::string_view field = line_.substr(start, line_.find(',', start) - start);
    fields_.push_back(trim_characters(field, " \t\x1A\0"sv));
    start += field.size() + 1;
  }
  return true;
}

FieldReader FieldReader::peek_line() const {
  FieldReader copy = *this;
  copy.read_line();
  return copy;
}

void FieldReader::require_line(std::string_view description, std::size_t field_count) {
  if (!read_line()) {
    throw_line_error(rest_.file_name, rest_.line_offset, fmt::format("the text ends here; expected {}", description));
  }
  if (fields_.size() < field_count) {
    throw_line_error(rest_.file_name, rest_.line_offset,
                     fmt::format(R"("{}" has {} comma-separated field(s); expected {} for {})", line_.substr(0, 80),
                                 fields_.size(), field_count, description));
  }
}

double FieldReader::get_number(std::size_t index, std::string_view name, double minimum, double maximum) const {
  const auto value = parse_signed_number<double>(get_text(index));
  if (value && *value >= minimum && *value <= maximum) {
    return *value;
  }
  throw_error(index, name, fmt::format("a number from {} to {}", minimum, maximum));
}

std::size_t FieldReader::get_count(std::size_t index, std::string_view name, std::size_t maximum, char suffix) const {
  std::string_view text = get_text(index);
  if (!text.empty() && std::toupper(static_cast<unsigned char>(text.back())) == suffix) {
    text = trim_characters(text.substr(0, text.size() - 1), " ");
  }
  const auto count = parse_signed_number<std::size_t>(text);
  if (!count || *count > maximum) {
    throw_error(index, name, fmt::format("an integer from 0 to {}", maximum));
  }
  return *count;
}

void FieldReader::throw_error(std::size_t index, std::string_view name, std::string_view expected) const {
  throw_line_error(
      rest_.file_name, rest_.line_offset,
      fmt::format(R"({} (field {}) is "{}"; expected {})", name, index + 1, get_text(index).substr(0, 80), expected));
}

}  // namespace wabp

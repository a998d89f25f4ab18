#include "planning/grid/matlab_lexer.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <charconv>

#include "planning/grid/input_file.hpp"

namespace wabp {
namespace {

/// Returns 0 past the end of `text`.
int get_character(std::string_view text, std::size_t index) {
  return index < text.size() ? static_cast<unsigned char>(text[index]) : 0;
}

std::size_t get_name_length(std::string_view text) {
  std::size_t length = 0;
  while (std::isalnum(get_character(text, length)) != 0 || get_character(text, length) == '_' ||
         (get_character(text, length) == '.' && std::isalpha(get_character(text, length + 1)) != 0)) {
    ++length;
  }
  return length;
}

}  // namespace

MatlabLexer::MatlabLexer(std::string_view source, std::string file_name)
    : rest_(source), file_name_(std::move(file_name)), token_{.text = "\n"} {
  read_token();
}

MatlabToken MatlabLexer::take_token() {
  MatlabToken token = token_;
  read_token();
  return token;
}

bool MatlabLexer::is_at(std::string_view text) const {
  return token_.kind != MatlabTokenKind::string && token_.text == text;
}

bool MatlabLexer::accept_token(std::string_view text) {
  if (!is_at(text)) {
    return false;
  }
  read_token();
  return true;
}

void MatlabLexer::expect_token(std::string_view text) {
  if (!accept_token(text)) {
    throw_unexpected_token(fmt::format("\"{}\"", text));
  }
}

void MatlabLexer::throw_error(std::string_view message) const { throw_line_error(file_name_, token_.line, message); }

void MatlabLexer::throw_unexpected_token(std::string_view expected) const {
  if (token_.kind == MatlabTokenKind::end_of_file || is_at("\n")) {
    throw_error(fmt::format("expected {} before the end of the {}", expected, is_at("\n") ? "line" : "file"));
  }
  throw_error(fmt::format("expected {}, found \"{}\"", expected, token_.text));
}

std::string_view MatlabLexer::get_rest_of_line() const { return rest_.substr(0, rest_.find_first_of("\r\n")); }

void MatlabLexer::skip_line() {
  rest_.remove_prefix(get_rest_of_line().size());
  rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, rest_.size()));
  ++line_;
}

void MatlabLexer::skip_block_comment() {
  int depth = 0;
  do {
    const std::string line = boost::trim_copy(std::string(get_rest_of_line()));
    depth += static_cast<int>(line == "%{") - static_cast<int>(line == "%}");
    skip_line();
  } while (depth > 0 && !rest_.empty());
}

void MatlabLexer::skip_space() {
  while (!rest_.empty()) {
    if (rest_[0] == ' ' || rest_[0] == '\t') {
      rest_.remove_prefix(1);
    } else if (rest_.starts_with("%{") && is_at("\n")) {
      skip_block_comment();
    } else if (rest_[0] == '%' || rest_[0] == '#') {
      rest_.remove_prefix(get_rest_of_line().size());
    } else if (rest_.starts_with("...")) {
      skip_line();
    } else {
      return;
    }
  }
}

std::size_t MatlabLexer::scan_string() {
  token_.kind = MatlabTokenKind::string;
  const std::string_view line = get_rest_of_line();
  for (std::size_t index = 1; index < line.size(); ++index) {
    // A doubled quote stands for one quote.
    if (line[index] == line[0] && get_character(line, ++index) != line[0]) {
      return index;
    }
    token_.text.push_back(line[index]);
  }
  throw_error("the string has no closing quote (the transpose operator is not supported)");
}

std::size_t MatlabLexer::scan_number() {
  token_.kind = MatlabTokenKind::number;
  const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), token_.number);
  const auto length = static_cast<std::size_t>(end - rest_.data());
  const std::string_view suffix = rest_.substr(length);
  const bool has_second_point = suffix.starts_with('.') && std::isdigit(get_character(suffix, 1)) != 0;
  if (error != std::errc() || get_name_length(suffix) > 0 || has_second_point) {
    throw_error(fmt::format("\"{}\" is not a number", rest_.substr(0, rest_.find_first_of(" \t\r\n,;]"))));
  }
  return length;
}

void MatlabLexer::read_token() {
  const std::size_t size_before = rest_.size();
  skip_space();
  token_ = {.line = line_, .has_space_before = rest_.size() != size_before};
  if (rest_.empty()) {
    return;
  }
  token_.kind = MatlabTokenKind::symbol;
  const int first = get_character(rest_, 0);
  std::size_t length = 1;
  if (first == '\r' || first == '\n') {
    token_.text = "\n";
    skip_line();
    return;
  }
  if (first == '\'' || first == '"') {
    length = scan_string();
  } else if (std::isdigit(get_character(rest_, first == '.' ? 1 : 0)) != 0) {
    length = scan_number();
  } else if (std::isalpha(first) != 0) {
    token_.kind = MatlabTokenKind::name;
    length = get_name_length(rest_);
  } else if (first == '.') {
    length = std::min<std::size_t>(2, get_rest_of_line().size());
  } else if (std::isprint(first) == 0) {
    length = get_rest_of_line().size();
  }
  if (token_.kind != MatlabTokenKind::string) {
    token_.text = rest_.substr(0, length);
  }
  check_utf8(token_.text, file_name_, line_);
  rest_.remove_prefix(length);
  token_.has_space_after = std::isspace(get_character(rest_, 0)) != 0;
}

}  // namespace wabp

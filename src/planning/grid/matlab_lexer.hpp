#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace wabp {

enum class MatlabTokenKind : std::uint8_t { number, name, string, symbol, end_of_file };

struct MatlabToken {
  MatlabTokenKind kind = MatlabTokenKind::end_of_file;
  /// A name includes its fields ("mpc.bus"). A string excludes its quotes. A line break is the symbol "\n".
  std::string text;
  double number = 0;
  std::size_t line = 1;
  /// Inside brackets, "1 -2" is two elements and "1 - 2" is one.
  bool has_space_before = false;
  bool has_space_after = false;
};

/// Splits MATLAB source into tokens, without comments and line continuations. Throws InputError.
class MatlabLexer {
 public:
  MatlabLexer(std::string_view source, std::string file_name);

  [[nodiscard]] const MatlabToken& peek_token() const { return token_; }
  MatlabToken take_token();

  /// Returns whether the next token is the symbol or name `text`.
  [[nodiscard]] bool is_at(std::string_view text) const;
  bool accept_token(std::string_view text);
  void expect_token(std::string_view text);

  /// Throws an InputError that names the line of the next token.
  [[noreturn]] void throw_error(std::string_view message) const;
  [[noreturn]] void throw_unexpected_token(std::string_view expected) const;

 private:
  [[nodiscard]] std::string_view get_rest_of_line() const;
  void skip_line();
  void skip_block_comment();
  void skip_space();
  void read_token();
  std::size_t scan_string();
  std::size_t scan_number();

  std::string_view rest_;
  std::string file_name_;
  std::size_t line_ = 1;
  MatlabToken token_;
};

}  // namespace wabp

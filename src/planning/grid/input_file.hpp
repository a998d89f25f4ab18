#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace wabp {

/// Returns the bytes of a text file after its UTF-8 byte order mark. Throws InputError.
std::string read_input_file(const std::filesystem::path& path);

/// Throws an InputError with the message "<file_name>:<line>: <message>".
[[noreturn]] void throw_line_error(std::string_view file_name, std::size_t line, std::string_view message);

/// Throws InputError unless `text`, which is from `line` of `file_name`, is UTF-8 without NUL bytes.
void check_utf8(std::string_view text, std::string_view file_name, std::size_t line);

/// Returns whether `value` is finite and small enough for any quantity of a grid.
bool is_plausible_quantity(double value);

}  // namespace wabp

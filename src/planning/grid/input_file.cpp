#include "planning/grid/input_file.hpp"

#include <fmt/core.h>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <fstream>

#include "common/core/errors.hpp"

namespace wabp {

std::string read_input_file(const std::filesystem::path& path) {
  constexpr std::uintmax_t kMaxFileSize = 512'000'000;
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) {
    throw InputError(fmt::format("{}: cannot read the file: {}", path.string(), error.message()));
  }
  if (size > kMaxFileSize) {
    throw InputError(fmt::format("{}: the file has {} bytes; the limit is {}", path.string(), size, kMaxFileSize));
  }
  std::string text(size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(text.data(), static_cast<std::streamsize>(size))) {
    throw InputError(fmt::format("{}: cannot read the file", path.string()));
  }
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

void throw_line_error(std::string_view file_name, std::size_t line, std::string_view message) {
  throw InputError(fmt::format("{}:{}: {}", file_name, line, message));
}

void check_utf8(std::string_view text, std::string_view file_name, std::size_t line) {
  std::string valid_part = boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
  std::erase(valid_part, '\0');
  if (valid_part.size() != text.size()) {
    throw_line_error(file_name, line,
                     fmt::format("the encoding of \"{:.60}\" is not UTF-8; save the file as UTF-8", valid_part));
  }
}

bool is_plausible_quantity(double value) { return std::abs(value) <= 1e9; }

}  // namespace wabp

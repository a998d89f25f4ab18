#include "platform/config/toml_key_depth.hpp"

#include <fmt/core.h>
#include <algorithm>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxKeyPartCount = 16;

/// Returns the index after the string whose first quote is at `start`.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const std::string_view triple_quote = quote == '"' ? R"(""")" : "'''";
  const bool is_multiline = text.substr(start).starts_with(triple_quote);
  const std::string_view delimiter = triple_quote.substr(0, is_multiline ? 3 : 1);
  for (std::size_t index = start + delimiter.size(); index < text.size(); ++index) {
    if (text.substr(index).starts_with(delimiter)) {
      // A multiline string may end in quotes of its own.
      return is_multiline ? text.find_first_not_of(quote, index) : index + 1;
    }
    index += quote == '"' && text[index] == '\\' ? 1 : 0;
  }
  return text.size();
}

}  // namespace

void check_toml_key_depth(std::string_view text, const std::filesystem::path& file) {
  std::size_t key_start = 0;
  std::size_t part_count = 1;
  for (std::size_t index = 0; index < text.size();) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
      continue;
    }
    if (character == '\n' || character == '=' || character == ',') {
      key_start = index + 1;
      part_count = 1;
    } else if (character == '.' && ++part_count > kMaxKeyPartCount) {
      throw InputError(fmt::format("{}:{}: the key \"{:.60}...\" has more than {} dotted parts", file.string(),
                                   1 + std::ranges::count(text.substr(0, index), '\n'),
                                   text.substr(key_start, index - key_start), kMaxKeyPartCount));
    }
    index = character == '#' ? text.find('\n', index) : index + 1;
  }
}

}  // namespace wabp

#include "platform/config/toml_writer.hpp"

#include <toml++/toml.h>
#include <sstream>

namespace wabp {

std::string quote_toml_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace wabp

#include "platform/config/toml_reader.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <fstream>
#include <sstream>

#include "common/core/errors.hpp"
#include "platform/config/toml_key_depth.hpp"

namespace wabp {
namespace {

constexpr std::uintmax_t kMaxFileSize = std::uintmax_t{64} << 20U;
constexpr std::size_t kMaxQuotedValueSize = 80;
/// About 31 years.
constexpr double kMaxMilliseconds = 1e12;

std::string format_location(const toml::source_region& source) {
  return fmt::format("{}:{}", source.path ? *source.path : "", std::max<toml::source_index>(source.begin.line, 1));
}

std::string format_value(const toml::node& node) {
  if (node.is_table() || node.is_array_of_tables()) {
    return node.is_table() ? "{...}" : "[{...}]";
  }
  if (const auto* decimal = node.as_floating_point()) {
    return fmt::to_string(decimal->get());
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  std::string text = stream.str();
  std::replace(text.begin(), text.end(), '\n', ' ');
  return text.size() > kMaxQuotedValueSize ? text.substr(0, kMaxQuotedValueSize) + "..." : text;
}

}  // namespace

toml::table parse_toml_file(const std::filesystem::path& file) {
  std::error_code size_error;
  const std::uintmax_t size = std::filesystem::file_size(file, size_error);
  if (size_error) {
    throw InputError(fmt::format("{}: {}", file.string(), size_error.message()));
  }
  if (size > kMaxFileSize) {
    throw InputError(
        fmt::format("{}: the size of {} bytes exceeds the limit of {}", file.string(), size, kMaxFileSize));
  }
  std::string text(size, '\0');
  if (!std::ifstream(file, std::ios::binary).read(text.data(), static_cast<std::streamsize>(size))) {
    throw InputError(fmt::format("{}: cannot read the file", file.string()));
  }
  return parse_toml_text(text, file);
}

toml::table parse_toml_text(std::string_view text, const std::filesystem::path& file) {
  check_toml_key_depth(text, file);
  try {
    return toml::parse(text, file.string());
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: {}", format_location(error.source()), error.description()));
  }
}

void TomlValue::throw_error(std::string_view problem) const {
  throw InputError(fmt::format("{}: {} = {}: {}", format_location(node.source()), key, format_value(node), problem));
}

bool TomlValue::get_boolean() const {
  if (!node.is_boolean()) {
    throw_error("expected true or false");
  }
  return node.as_boolean()->get();
}

std::int64_t TomlValue::get_integer(std::int64_t minimum, std::int64_t maximum) const {
  if (node.is_string()) {
    throw_error("expected an integer without quotes");
  }
  constexpr double kMaxExactDecimal = 0x1p53;
  const bool is_convertible =
      node.is_integer() || (node.is_floating_point() && std::abs(get_number()) <= kMaxExactDecimal);
  const auto value = is_convertible ? node.value<std::int64_t>() : std::nullopt;
  if (!value || *value < minimum || *value > maximum) {
    throw_error(fmt::format("expected an integer from {} to {}", minimum, maximum));
  }
  return *value;
}

double TomlValue::get_number() const {
  if (const auto* integer = node.as_integer()) {
    return static_cast<double>(integer->get());
  }
  if (!node.is_floating_point() || !std::isfinite(node.as_floating_point()->get())) {
    throw_error("expected a finite number without quotes");
  }
  return node.as_floating_point()->get();
}

Duration TomlValue::get_duration() const {
  const double milliseconds = get_number();
  if (std::abs(milliseconds) > kMaxMilliseconds) {
    throw_error(fmt::format("expected at most {} ms", kMaxMilliseconds));
  }
  return from_milliseconds(milliseconds);
}

const std::string& TomlValue::get_string() const {
  if (!node.is_string()) {
    throw_error("expected a string in quotes");
  }
  return node.as_string()->get();
}

std::size_t TomlValue::get_name_index(const std::vector<std::string_view>& names) const {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (boost::algorithm::iequals(names[index], get_string())) {
      return index;
    }
  }
  throw_error(fmt::format("expected one of {}", fmt::join(names, ", ")));
}

const toml::array& TomlValue::get_array(std::size_t minimum_size, std::size_t maximum_size) const {
  const toml::array* array = node.as_array();
  if (array == nullptr) {
    throw_error("expected an array");
  }
  if (array->size() < minimum_size) {
    throw_error(fmt::format("expected at least {} elements", minimum_size));
  }
  if (array->size() > maximum_size) {
    throw_error(fmt::format("expected at most {} elements", maximum_size));
  }
  return *array;
}

const toml::table& TomlValue::get_table() const {
  if (!node.is_table()) {
    throw_error("expected a table");
  }
  return *node.as_table();
}

const toml::node* TomlTableReader::find_node(std::string_view key) {
  if (std::find(known_keys_.begin(), known_keys_.end(), key) == known_keys_.end()) {
    known_keys_.emplace_back(key);
  }
  return table_.get(key);
}

void TomlTableReader::check_version(int supported_version) {
  int version = 0;
  read_required("version", version);
  if (version != supported_version) {
    throw_error("version", fmt::format("this program reads version {}", supported_version));
  }
}

void TomlTableReader::reject_unknown_keys() const {
  for (const auto& [key, node] : table_) {
    if (std::find(known_keys_.begin(), known_keys_.end(), key.str()) == known_keys_.end()) {
      throw_error(key.str(), fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void TomlTableReader::throw_error(std::string_view key, std::string_view problem) const {
  if (const toml::node* node = table_.get(key)) {
    TomlValue{*node, key}.throw_error(problem);
  }
  throw InputError(fmt::format("{}: {} is not set: {}", format_location(table_.source()), key, problem));
}

}  // namespace wabp

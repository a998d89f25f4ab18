#include "planning/scl/scl_document.hpp"

#include <fmt/core.h>
#include <unicode/ucnv.h>
#include <unicode/unistr.h>
#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "common/core/number_text.hpp"
#include "planning/grid/decimal_number.hpp"
#include "planning/grid/input_file.hpp"

namespace wabp {
namespace {

constexpr std::ptrdiff_t kMaxTagCount = 20'000'000;

/// Converts a text that has a byte order mark. The parser would too, but its offsets would then give no line.
std::string convert_to_utf8(std::string text) {
  const auto size = static_cast<std::int32_t>(text.size());
  UErrorCode status = U_ZERO_ERROR;
  const char* encoding = ucnv_detectUnicodeSignature(text.data(), size, nullptr, &status);
  if (encoding == nullptr) {
    return text;
  }
  std::string converted;
  icu::UnicodeString(text.data(), size, encoding).toUTF8String(converted);
  return converted;
}

/// Gives each element with the namespace prefix of `root` its local name.
void remove_namespace_prefix(pugi::xml_node root) {
  const std::string root_name = root.name();
  const std::string prefix = root_name.substr(0, root_name.find(':') + 1);
  if (prefix.empty()) {
    return;
  }
  root.parent().find_node([&](pugi::xml_node element) {
    if (std::string_view(element.name()).starts_with(prefix)) {
      element.set_name(std::string(element.name() + prefix.size()).c_str());
    }
    return false;
  });
}

}  // namespace

std::string sanitize_scl_text(std::string_view text) {
  std::string result = boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
  std::erase_if(result, [](unsigned char character) { return character < ' '; });
  boost::trim_if(result, [](char character) { return character == ' '; });
  return result;
}

std::string get_attribute(pugi::xml_node element, const char* name) {
  return sanitize_scl_text(element.attribute(name).value());
}

SclDocument::SclDocument(std::string text, std::string file_name)
    : file_name_(std::move(file_name)), text_(convert_to_utf8(std::move(text))) {
  if (const std::ptrdiff_t tag_count = std::ranges::count(text_, '<'); tag_count > kMaxTagCount) {
    throw_line_error(file_name_, 1, fmt::format("the file has {} tags; the limit is {}", tag_count, kMaxTagCount));
  }
  for (std::size_t offset = text_.find('\n'); offset != std::string::npos; offset = text_.find('\n', offset + 1)) {
    line_ends_.push_back(offset);
  }
  if (const std::size_t offset = text_.find('\0'); offset != std::string::npos) {
    throw_line_error(file_name_, get_line_at(static_cast<std::ptrdiff_t>(offset)),
                     "the line has a NUL byte; expected XML in UTF-8, or with a byte order mark");
  }
  const pugi::xml_parse_result result = tree_.load_buffer_inplace(
      text_.data(), text_.size(), pugi::parse_default | pugi::parse_embed_pcdata, pugi::encoding_utf8);
  if (!result) {
    const std::string_view rest = std::string_view(text_).substr(std::min<std::size_t>(result.offset, text_.size()));
    throw_line_error(
        file_name_, get_line_at(result.offset),
        fmt::format(R"(invalid XML at "{}": {})", sanitize_scl_text(rest.substr(0, 40)), result.description()));
  }
  remove_namespace_prefix(get_root());
  if (std::string_view(get_root().name()) != "SCL") {
    throw_error(get_root(), "is the root element; expected <SCL>");
  }
  if (const pugi::xml_node second_root = get_root().next_sibling()) {
    throw_error(second_root, "follows the root element; expected one document");
  }
}

std::size_t SclDocument::get_line_at(std::ptrdiff_t offset) const {
  return std::ranges::lower_bound(line_ends_, offset) - line_ends_.begin() + 1;
}

void SclDocument::throw_error(pugi::xml_node element, std::string_view problem) const {
  throw_line_error(file_name_, get_line(element), fmt::format("<{}> {}", sanitize_scl_text(element.name()), problem));
}

void SclDocument::throw_attribute_error(pugi::xml_node element, const char* name, std::string_view problem) const {
  throw_error(element, fmt::format(R"({}="{}": {})", name, get_attribute(element, name), problem));
}

std::uint32_t SclDocument::get_unsigned_attribute(pugi::xml_node element, const char* name,
                                                  std::uint32_t maximum) const {
  if (!element.attribute(name)) {
    throw_error(element, fmt::format("lacks the attribute {}", name));
  }
  return parse_unsigned(element, get_attribute(element, name), 10, maximum);
}

std::uint32_t SclDocument::parse_unsigned(pugi::xml_node element, const std::string& text, int base,
                                          std::uint32_t maximum) const {
  const auto value = parse_exact_number<std::uint32_t>(text, base);
  if (!value || *value > maximum) {
    throw_error(element, base == 16 ? fmt::format(R"(has "{}"; expected hexadecimal 0 to {:X})", text, maximum)
                                    : fmt::format(R"(has "{}"; expected an integer from 0 to {})", text, maximum));
  }
  return *value;
}

std::optional<double> SclDocument::parse_number(pugi::xml_node element, const std::string& text) const {
  const std::optional<double> value = parse_decimal_number(text, '.');
  // SCL has no thousands separator, and "0,001" must not read as 1.
  if (!text.empty() && (!value || text.find(',') != std::string::npos || !is_plausible_quantity(*value))) {
    throw_error(element, fmt::format(R"(has "{}"; expected a number with a decimal point)", text));
  }
  return value;
}

std::optional<double> SclDocument::get_quantity(pugi::xml_node element) const {
  const std::optional<double> value = parse_number(element, sanitize_scl_text(element.child_value()));
  const std::map<std::string, double> factors{{"", 1}, {"m", 1e-3}, {"k", 1e3}};
  const auto factor = factors.find(get_attribute(element, "multiplier"));
  if (factor == factors.end()) {
    throw_attribute_error(element, "multiplier", "expected m, k or none");
  }
  return value ? std::optional(*value * factor->second) : std::nullopt;
}

pugi::xml_node SclElementIndex::find_element(const std::string& key) const {
  const auto [first, last] = elements_.equal_range(key);
  if (first != last && std::next(first) != last) {
    document_.throw_error(std::next(first)->second,
                          fmt::format(R"("{}" is also defined in line {})", key, document_.get_line(first->second)));
  }
  return first == last ? pugi::xml_node() : first->second;
}

}  // namespace wabp

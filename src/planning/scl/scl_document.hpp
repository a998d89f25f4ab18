#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace wabp {

/// Returns the printable UTF-8 characters of `text`, without the surrounding spaces.
std::string sanitize_scl_text(std::string_view text);

/// Returns the sanitized value, or "" if `element` has no attribute `name`.
std::string get_attribute(pugi::xml_node element, const char* name);

/// The XML tree of an SCL file. Every failure is an InputError that names the file, the line and the value.
class SclDocument {
 public:
  /// Limits the nesting of containers and of data types.
  static constexpr int kMaxDepth = 16;

  SclDocument(std::string text, std::string file_name);

  pugi::xml_node get_root() const { return tree_.document_element(); }
  std::size_t get_line(pugi::xml_node element) const { return get_line_at(element.offset_debug()); }

  [[noreturn]] void throw_error(pugi::xml_node element, std::string_view problem) const;
  [[noreturn]] void throw_attribute_error(pugi::xml_node element, const char* name, std::string_view problem) const;

  std::uint32_t get_unsigned_attribute(pugi::xml_node element, const char* name, std::uint32_t maximum) const;
  /// `text` is the content or an attribute of `element`.
  std::uint32_t parse_unsigned(pugi::xml_node element, const std::string& text, int base, std::uint32_t maximum) const;
  /// Returns nullopt for an empty `text`.
  std::optional<double> parse_number(pugi::xml_node element, const std::string& text) const;
  /// Returns the content of `element` times its attribute `multiplier`, or nullopt if it has no content.
  std::optional<double> get_quantity(pugi::xml_node element) const;

 private:
  std::size_t get_line_at(std::ptrdiff_t offset) const;

  std::string file_name_;
  /// Parsed in place.
  std::string text_;
  std::vector<std::uint32_t> line_ends_;
  pugi::xml_document tree_;
};

/// Finds elements by a key that the schema requires to be unique. A duplicate is an error only when it is requested.
class SclElementIndex {
 public:
  explicit SclElementIndex(const SclDocument& document) : document_(document) {}

  void add_element(const std::string& key, pugi::xml_node element) { elements_.emplace(key, element); }
  /// Returns an empty node if no element has `key`.
  pugi::xml_node find_element(const std::string& key) const;

 private:
  const SclDocument& document_;
  std::multimap<std::string, pugi::xml_node> elements_;
};

}  // namespace wabp

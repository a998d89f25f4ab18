#pragma once

#include <set>

#include "operations/history/area_catalog.hpp"

namespace wabp {

/// A user's text for an element. "id:N" is only an id and "name:TEXT" only a name; a bare number may be either.
struct NameOrId {
  explicit NameOrId(std::string_view text);

  std::optional<std::string> name;
  std::optional<std::uint32_t> id;
};

/// Returns the zones that have the name `text` in one of `catalogs`, or else the one with that id. Throws InputError
/// for a bare number that is no name, if other lines or transformers have numbers as names.
std::set<ZoneId> match_zones(const std::string& text, const std::set<const AreaCatalog*>& catalogs);
std::set<ZoneId> match_zones(const std::string& text, const std::vector<const ZoneConfig*>& zones);

}  // namespace wabp

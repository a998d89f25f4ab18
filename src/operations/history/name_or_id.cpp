#include "operations/history/name_or_id.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "common/core/number_text.hpp"

namespace wabp {
namespace {

std::optional<std::uint32_t> parse_element_id(std::string_view text) { return parse_exact_number<std::uint32_t>(text); }

bool is_numbered_branch(const ZoneConfig& zone) { return is_branch_kind(zone.kind) && parse_element_id(zone.name); }

}  // namespace

NameOrId::NameOrId(std::string_view text) {
  constexpr std::string_view kIdPrefix = "id:";
  constexpr std::string_view kNamePrefix = "name:";
  if (text.starts_with(kIdPrefix) && parse_element_id(text.substr(kIdPrefix.size()))) {
    id = parse_element_id(text.substr(kIdPrefix.size()));
  } else if (text.starts_with(kNamePrefix)) {
    name = text.substr(kNamePrefix.size());
  } else {
    name = text;
    id = parse_element_id(text);
  }
}

std::set<ZoneId> match_zones(const std::string& text, const std::set<const AreaCatalog*>& catalogs) {
  std::vector<const ZoneConfig*> zones;
  for (const AreaCatalog* catalog : catalogs) {
    for (const ZoneConfig& zone : catalog->get_master().zones) {
      zones.push_back(&zone);
    }
  }
  return match_zones(text, zones);
}

std::set<ZoneId> match_zones(const std::string& text, const std::vector<const ZoneConfig*>& zones) {
  const NameOrId selector(text);
  std::set<ZoneId> name_matches;
  const ZoneConfig* id_match = nullptr;
  const ZoneConfig* numbered_branch = nullptr;
  for (const ZoneConfig* zone : zones) {
    if (selector.name == zone->name) {
      name_matches.insert(zone->id);
    }
    id_match = selector.id == to_underlying(zone->id) ? zone : id_match;
    numbered_branch = is_numbered_branch(*zone) ? zone : numbered_branch;
  }
  if (!name_matches.empty() || id_match == nullptr) {
    return name_matches;
  }
  if (selector.name && numbered_branch != nullptr) {
    throw InputError(fmt::format(
        R"(--zone "{0}": no zone has that name, and a number is a name here, as in "{1}". For "{2}", write id:{0})",
        text, numbered_branch->name, id_match->name));
  }
  return {id_match->id};
}

}  // namespace wabp

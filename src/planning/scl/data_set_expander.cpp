#include "planning/scl/data_set_expander.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>

namespace wabp {
namespace {

/// An Ethernet frame holds at most 500.
constexpr std::uint32_t kMaxMemberCount = 1000;
/// Of all data sets together, with their structures.
constexpr std::size_t kMaxDefinitionCount = 2'000'000;

bool is_definition(pugi::xml_node element) {
  const std::string_view tag = element.name();
  return tag == "DO" || tag == "SDO" || tag == "DA" || tag == "BDA";
}

bool matches_functional_constraint(pugi::xml_node definition, pugi::xml_node fcda) {
  return !definition.attribute("fc") || get_attribute(definition, "fc") == get_attribute(fcda, "fc");
}

bool is_array(pugi::xml_node definition) {
  const std::string count = get_attribute(definition, "count");
  return !count.empty() && count != "0";
}

std::vector<std::string> split_attribute_path(const std::string& path) {
  std::vector<std::string> names;
  boost::split(names, path, boost::is_any_of("."));
  std::erase(names, "");
  return names;
}

}  // namespace

DataSetExpander::DataSetExpander(const SclDocument& document) : document_(document), types_(document) {
  for (const pugi::xml_node type : document.get_root().child("DataTypeTemplates").children()) {
    types_.add_element(fmt::format("{} {}", type.name(), get_attribute(type, "id")), type);
  }
}

pugi::xml_node DataSetExpander::find_type(pugi::xml_node element) const {
  const std::string_view tag = element.name();
  const bool is_instance = tag.starts_with("LN");
  const bool is_attribute = tag.ends_with("DA");
  if (is_attribute && get_attribute(element, "bType") != "Struct") {
    return {};
  }
  const char* type_attribute = is_instance ? "lnType" : "type";
  const char* type_tag = is_instance ? "LNodeType" : is_attribute ? "DAType" : "DOType";
  const pugi::xml_node type =
      types_.find_element(fmt::format("{} {}", type_tag, get_attribute(element, type_attribute)));
  if (!type) {
    document_.throw_attribute_error(element, type_attribute, fmt::format("DataTypeTemplates has no such {}", type_tag));
  }
  return type;
}

pugi::xml_node DataSetExpander::find_child_definition(pugi::xml_node element, const std::string& name) const {
  if (!element) {
    return {};
  }
  return find_type(element).find_child(
      [&](pugi::xml_node child) { return is_definition(child) && name == child.attribute("name").value(); });
}

pugi::xml_node DataSetExpander::find_value(pugi::xml_node instance, const std::vector<std::string>& path) const {
  pugi::xml_node definition = instance;
  for (const std::string& name : path) {
    instance = instance.find_child_by_attribute("name", name.c_str());
    definition = find_child_definition(definition, name);
  }
  return (instance.child("Val").empty() ? definition : instance).child("Val");
}

void DataSetExpander::append_members(pugi::xml_node fcda, pugi::xml_node instance, const std::string& logical_node,
                                     std::vector<SclMember>& members) {
  const std::vector<std::string> names =
      split_attribute_path(get_attribute(fcda, "doName") + "." + get_attribute(fcda, "daName"));
  const SclMember member{.logical_node = logical_node,
                         .ln_class = get_attribute(instance, "lnClass"),
                         .path = boost::join(names, "."),
                         .is_nested = false,
                         .line = document_.get_line(fcda)};
  if (!fcda.attribute("ix").empty() || member.path.find('(') != std::string::npos) {
    document_.throw_error(fcda, fmt::format(R"("{}" is an element of an array, which is not supported)", member.path));
  }
  pugi::xml_node definition = instance;
  bool has_functional_constraint = true;
  for (const std::string& name : names) {
    definition = find_child_definition(definition, name);
    has_functional_constraint &= matches_functional_constraint(definition, fcda);
  }
  const std::size_t first_index = members.size();
  if (!definition.empty() && has_functional_constraint) {
    expand_definition(fcda, definition, member, 0, members);
  }
  if (members.size() == first_index) {
    document_.throw_error(fcda, fmt::format(R"("{}" with fc="{}" is not in the type of {})", member.path,
                                            get_attribute(fcda, "fc"), logical_node));
  }
  for (std::size_t index = first_index; index < members.size(); ++index) {
    if (members[index].path.ends_with(".instMag.i")) {
      read_scaling(instance, members[index]);
    }
  }
}

void DataSetExpander::expand_definition(pugi::xml_node fcda, pugi::xml_node definition, SclMember member, int depth,
                                        std::vector<SclMember>& members) {
  if (depth > SclDocument::kMaxDepth) {
    document_.throw_error(
        definition, fmt::format(R"("{}" is nested deeper than the limit of {})", member.path, SclDocument::kMaxDepth));
  }
  const pugi::xml_node type = find_type(definition);
  const std::uint32_t count =
      is_array(definition) ? document_.get_unsigned_attribute(definition, "count", kMaxMemberCount) : 1;
  const std::string path = member.path;
  member.is_nested |= !type.empty() || is_array(definition);
  for (std::uint32_t index = 0; index < count; ++index) {
    if (++definition_count_ > kMaxDefinitionCount || members.size() >= kMaxMemberCount) {
      document_.throw_error(fcda, fmt::format(R"("{}" exceeds the limit of {} values in a data set, or {} in the file)",
                                              path, kMaxMemberCount, kMaxDefinitionCount));
    }
    const std::string element_path = is_array(definition) ? fmt::format("{}({})", path, index) : path;
    if (!type) {
      member.path = element_path;
      member.basic_type = get_attribute(definition, "bType");
      members.push_back(member);
    }
    for (const pugi::xml_node child : type.children()) {
      if (is_definition(child) && matches_functional_constraint(child, fcda)) {
        member.path = (element_path.empty() ? "" : element_path + ".") + get_attribute(child, "name");
        expand_definition(fcda, child, member, depth + 1, members);
      }
    }
  }
}

void DataSetExpander::read_scaling(pugi::xml_node instance, SclMember& member) const {
  const std::string object = member.path.substr(0, member.path.find('.'));
  const auto read_number = [&](const char* name) {
    const pugi::xml_node value = find_value(instance, {object, "sVC", name});
    return document_.parse_number(value, sanitize_scl_text(value.child_value()));
  };
  member.scale_factor = read_number("scaleFactor");
  const std::string multiplier = sanitize_scl_text(find_value(instance, {object, "units", "multiplier"}).child_value());
  // The factor 1 has an empty name and the ordinal 0.
  member.has_offset_or_multiplier =
      read_number("offset").value_or(0) != 0 || (!multiplier.empty() && multiplier != "0");
}

}  // namespace wabp

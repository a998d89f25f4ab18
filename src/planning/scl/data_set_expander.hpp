#pragma once

#include "planning/scl/scl_document.hpp"
#include "planning/scl/scl_model.hpp"

namespace wabp {

/// Expands the entries of data sets to attributes of basic types, by the file's DataTypeTemplates.
class DataSetExpander {
 public:
  explicit DataSetExpander(const SclDocument& document);

  /// Appends the members of `fcda`. It refers to the LN or LN0 `instance`, whose reference is `logical_node`.
  /// Throws InputError.
  void append_members(pugi::xml_node fcda, pugi::xml_node instance, const std::string& logical_node,
                      std::vector<SclMember>& members);

 private:
  /// Returns the LNodeType, DOType or DAType of `element`, or an empty node if it has a basic type.
  pugi::xml_node find_type(pugi::xml_node element) const;
  /// Returns the DO, SDO, DA or BDA `name` of the type of `element`, or an empty node.
  pugi::xml_node find_child_definition(pugi::xml_node element, const std::string& name) const;
  /// Returns the Val of `instance` at `path`, or else that of its type. It is an empty node if neither has one.
  pugi::xml_node find_value(pugi::xml_node instance, const std::vector<std::string>& path) const;
  void expand_definition(pugi::xml_node fcda, pugi::xml_node definition, SclMember member, int depth,
                         std::vector<SclMember>& members);
  void read_scaling(pugi::xml_node instance, SclMember& member) const;

  const SclDocument& document_;
  SclElementIndex types_;
  std::size_t definition_count_ = 0;
};

}  // namespace wabp

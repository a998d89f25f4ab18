#pragma once

#include <gmock/gmock.h>
#include <algorithm>
#include <map>

#include "common/core/errors.hpp"
#include "planning/grid/grid_import.hpp"
#include "planning/grid/input_file.hpp"
#include "support/input_error_matcher.hpp"

namespace wabp {

inline std::filesystem::path get_example_grid_path() { return WABP_SOURCE_DIRECTORY "/examples/small-grid"; }

using Files = std::map<std::filesystem::path, std::string>;

inline Files read_example_files() {
  Files files;
  for (const std::filesystem::path& path : open_table_set(get_example_grid_path()).paths) {
    files[path.filename()] = read_input_file(path);
  }
  return files;
}

inline GridInput import_files(const Files& files) {
  TableSet tables{"grid", {}, [&](const std::filesystem::path& path) { return files.at(path); }};
  for (const auto& [path, text] : files) {
    tables.paths.push_back(path);
  }
  return import_tables(tables);
}

/// Throws std::out_of_range if no element has `name`.
template <class Elements>
auto& get_named(Elements& elements, std::string_view name) {
  return elements.at(std::ranges::find_if(elements, [&](const auto& element) { return element.name == name; }) -
                     elements.begin());
}

}  // namespace wabp

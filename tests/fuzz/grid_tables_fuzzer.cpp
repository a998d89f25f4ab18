#include <map>
#include <sstream>

#include "common/core/errors.hpp"
#include "planning/grid/grid_import.hpp"
#include "planning/planner/assessment/assessment.hpp"

// The input is a sequence of files, each of the form "<name>@<text>@".
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::map<std::filesystem::path, std::string> files;
  wabp::TableSet tables{"fuzz", {}, [&](const std::filesystem::path& path) { return files.at(path); }};
  std::istringstream stream(std::string(reinterpret_cast<const char*>(data), size));
  for (std::string name; std::getline(stream, name, '@') && std::getline(stream, files[name], '@');) {
    tables.paths.emplace_back(name);
  }
  try {
    wabp::assess_plan(wabp::make_plan(wabp::import_tables(tables), {.constraints = {2, 5}, .search_effort = 0.1}));
  } catch (const wabp::InputError&) {
  }
  return 0;
}

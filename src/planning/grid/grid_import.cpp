#include "planning/grid/grid_import.hpp"

#include <fmt/format.h>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/grid/link_table_reader.hpp"
#include "planning/grid/matpower_reader.hpp"
#include "planning/grid/plain_table_reader.hpp"
#include "planning/grid/psse_reader.hpp"
#include "planning/grid/pypsa_reader.hpp"
#include "planning/grid/switch_table_reader.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kLinksFile = "communication_links|communication|communications|comm links|comms";

GridInput finish_import(GridDraft draft, const TableSet& tables, ColumnNames links_file, const ImportOptions& options) {
  draft.grid.frequency_hz = options.frequency_hz.value_or(
      draft.grid.frequency_hz > 0 ? draft.grid.frequency_hz : options.default_frequency_hz.value_or(0));
  draft.infeed_buses = options.infeed_buses;
  if (options.links_path) {
    const std::filesystem::path& path = *options.links_path;
    tables.read_paths.insert(path);
    return complete_with_links(std::move(draft), {path.string(), {path}, read_input_file},
                               normalize_label(path.stem().string()));
  }
  return complete_with_links(std::move(draft), tables, links_file);
}

/// Ignoring the table would trip breakers that do not exist.
void reject_breaker_table(const TableSet& tables) {
  if (const std::optional<std::filesystem::path> path = tables.find_file(kBreakersFile)) {
    throw InputError(
        fmt::format("{}: a table of breakers is read only with plain tables, not with a PyPSA export", path->string()));
  }
}

void note_unread_tables(const TableSet& tables, GridModel& grid) {
  std::vector<std::string> names;
  bool has_reactors = false;
  for (const std::filesystem::path& path : tables.paths) {
    if (!tables.read_paths.contains(path)) {
      names.push_back(path.filename().string());
      has_reactors |= normalize_label(names.back()).find("reactor") != std::string::npos;
    }
  }
  if (!names.empty()) {
    grid.assumptions.insert(
        grid.assumptions.begin(),
        fmt::format("These tables were not read: {}.{}", fmt::join(names, ", "),
                    has_reactors
                        ? " A reactor inside a line's CTs trips the line unless lines.csv has its reactor_mvar."
                        : ""));
  }
}

GridInput import_case_file(const std::filesystem::path& path, const ImportOptions& options) {
  if (matches_label(path.extension().string(), "csv|tsv|xlsx|xls|ods|mat|json|sav|rawx")) {
    throw InputError(
        fmt::format("{}: expected a MATPOWER .m file, a PSS/E .raw file, or the directory that holds the CSV tables",
                    path.string()));
  }
  const auto parse_case = matches_label(path.extension().string(), "raw") ? parse_psse_case : parse_matpower_case;
  return finish_import(parse_case(read_input_file(path), path.string()), {}, kLinksFile, options);
}

}  // namespace

GridInput import_tables(const TableSet& tables, const ImportOptions& options) {
  const bool is_pypsa = is_pypsa_network(tables);
  if (is_pypsa) {
    reject_breaker_table(tables);
  }
  // PyPSA's own links.csv holds DC lines and converters, not communication links.
  GridInput input =
      is_pypsa ? finish_import(read_pypsa_network(tables, options), tables, kLinksFile, options)
               : finish_import(read_plain_tables(tables), tables, fmt::format("links|{}", kLinksFile), options);
  note_unread_tables(tables, input.grid);
  return input;
}

GridInput import_grid(const std::filesystem::path& path, const ImportOptions& options) {
  GridInput input = std::filesystem::is_directory(path) ? import_tables(open_table_set(path), options)
                                                        : import_case_file(path, options);
  input.grid.name = std::filesystem::canonical(path).stem().string();
  return input;
}

}  // namespace wabp

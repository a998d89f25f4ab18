#include "grid/grid_import.hpp"

#include <fmt/core.h>

#include "core/errors.hpp"
#include "grid/input_file.hpp"
#include "grid/link_table_reader.hpp"
#include "grid/matpower_reader.hpp"
#include "grid/plain_table_reader.hpp"
#include "grid/pypsa_reader.hpp"

namespace wabp {
namespace {

constexpr ColumnNames kLinksFile = "communication_links|communication|communications|comm links|comms";

GridInput finish_import(GridDraft draft, const TableSet& tables, ColumnNames links_file, const ImportOptions& options) {
  draft.grid.frequency_hz = options.frequency_hz.value_or(draft.grid.frequency_hz);
  if (options.links_path) {
    const std::filesystem::path& path = *options.links_path;
    return complete_with_links(std::move(draft), {path.string(), {path}, read_input_file},
                               normalize_label(path.stem().string()));
  }
  return complete_with_links(std::move(draft), tables, links_file);
}

GridInput import_matpower_case(const std::filesystem::path& path, const ImportOptions& options) {
  if (matches_label(path.extension().string(), "csv|tsv|xlsx|xls|ods|mat|json")) {
    throw InputError(
        fmt::format("{}: expected a MATPOWER .m file, or the directory that holds the CSV tables", path.string()));
  }
  return finish_import(parse_matpower_case(read_input_file(path), path.string()), {}, kLinksFile, options);
}

}  // namespace

GridInput import_tables(const TableSet& tables, const ImportOptions& options) {
  // PyPSA's own links.csv holds DC lines and converters, not communication links.
  return is_pypsa_network(tables)
             ? finish_import(read_pypsa_network(tables), tables, kLinksFile, options)
             : finish_import(read_plain_tables(tables), tables, fmt::format("links|{}", kLinksFile), options);
}

GridInput import_grid(const std::filesystem::path& path, const ImportOptions& options) {
  GridInput input = std::filesystem::is_directory(path) ? import_tables(open_table_set(path), options)
                                                        : import_matpower_case(path, options);
  input.grid.name = std::filesystem::canonical(path).stem().string();
  return input;
}

}  // namespace wabp

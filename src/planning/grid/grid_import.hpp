#pragma once

#include <filesystem>
#include <optional>

#include "planning/grid/communication_graph.hpp"
#include "planning/grid/table_set.hpp"

namespace wabp {

struct ImportOptions {
  /// Overrides the input's frequency.
  std::optional<double> frequency_hz;
  /// Applies if the input has no frequency.
  std::optional<double> default_frequency_hz;
  /// A table of communication links, which replaces the input's own.
  std::optional<std::filesystem::path> links_path;
  /// The names of the buses that get the assumed infeeds of an island without a generator, if it has any of them.
  std::set<std::string> infeed_buses;
};

/// Reads a MATPOWER or PSS/E RAW file, or a directory of PyPSA or plain CSV tables, and derives the missing data.
/// Throws InputError.
GridInput import_grid(const std::filesystem::path& path, const ImportOptions& options = {});

GridInput import_tables(const TableSet& tables, const ImportOptions& options = {});

}  // namespace wabp

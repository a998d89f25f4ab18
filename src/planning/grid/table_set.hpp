#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "planning/grid/csv_table.hpp"
#include "planning/grid/grid_model.hpp"

namespace wabp {

inline constexpr ColumnNames kInServiceColumn = "in_service|status|active|enabled";
inline constexpr ColumnNames kFromColumn =
    "from|from bus|from substation|from station|from id|from site|from node|substation a|substation 1|end a|end 1|"
    "site a|node a|source|start|a";
inline constexpr ColumnNames kToColumn =
    "to|to bus|to substation|to station|to id|to site|to node|substation b|substation 2|end b|end 2|site b|node b|"
    "target|destination|end|b";

/// An absent part is 0.
inline std::complex<double> get_complex(const CsvRow& row, ColumnNames real_column, ColumnNames imaginary_column) {
  return {row.get_number(real_column).value_or(0), row.get_number(imaginary_column).value_or(0)};
}

/// The CSV files of one grid.
struct TableSet {
  /// The directory's path, for error messages.
  std::string origin;
  std::vector<std::filesystem::path> paths;
  std::function<std::string(const std::filesystem::path&)> read_file;
  /// The files that read_rows() has opened.
  mutable std::set<std::filesystem::path> read_paths;

  /// Returns the file whose name, without its extension, matches `names`. Throws InputError if several do.
  [[nodiscard]] std::optional<std::filesystem::path> find_file(ColumnNames names) const;

  /// Calls `read_row` for each row in service of the file `names`, if there is one. Records the rows out of service
  /// and the columns that `read_row` did not use in the assumptions of `grid`. `read_omitted_row` gets the rows out of
  /// service.
  void read_rows(ColumnNames names, ColumnNames key_column, GridModel& grid,
                 const std::function<void(const CsvRow&)>& read_row,
                 const std::function<void(const CsvRow&)>& read_omitted_row = {}) const;
};

/// Lists the .csv, .tsv and .txt files of `directory`.
TableSet open_table_set(const std::filesystem::path& directory);

/// An azimuthal equidistant projection. Within 1,500 km of its center, distances are correct to 1%.
class MapProjection {
 public:
  /// The first call sets the center.
  Position project_point(double latitude_degrees, double longitude_degrees);

 private:
  std::optional<std::pair<double, double>> center_;
};

}  // namespace wabp

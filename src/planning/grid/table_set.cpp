#include "planning/grid/table_set.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <numbers>

#include "common/core/errors.hpp"
#include "planning/grid/grid_draft.hpp"
#include "planning/grid/input_file.hpp"

namespace wabp {

std::optional<std::filesystem::path> TableSet::find_file(ColumnNames names) const {
  std::optional<std::filesystem::path> found;
  for (const std::filesystem::path& path : paths) {
    if (!matches_label(path.stem().string(), names)) {
      continue;
    }
    if (found) {
      throw InputError(fmt::format("{} and {} are the same table; remove one", found->string(), path.string()));
    }
    found = path;
  }
  return found;
}

void TableSet::read_rows(ColumnNames names, ColumnNames key_column, GridModel& grid,
                         const std::function<void(const CsvRow&)>& read_row,
                         const std::function<void(const CsvRow&)>& read_omitted_row) const {
  const std::optional<std::filesystem::path> path = find_file(names);
  if (!path) {
    return;
  }
  read_paths.insert(*path);
  const CsvTable table(read_file(*path), path->string(), key_column);
  std::size_t in_service_count = 0;
  for (const CsvRow& row : table.get_rows()) {
    if (row.get_flag(kInServiceColumn).value_or(true)) {
      read_row(row);
      ++in_service_count;
    } else if (read_omitted_row) {
      read_omitted_row(row);
    }
  }
  const std::string table_name = normalize_label(path->stem().string());
  add_omission_count(grid, in_service_count, table.get_rows().size(), "rows of the table " + table_name);
  if (const std::vector<std::string> headers = table.get_unused_headers(); !headers.empty() && in_service_count > 0) {
    grid.assumptions.push_back(
        fmt::format("These columns of the table {} were not used: {}.", table_name, fmt::join(headers, ", ")));
  }
}

TableSet open_table_set(const std::filesystem::path& directory) {
  TableSet tables{directory.string(), {}, read_input_file};
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
    // Office programs and macOS leave files such as "~$lines.csv" and "._lines.csv" beside the real ones.
    const bool is_auxiliary = std::ispunct(static_cast<unsigned char>(entry.path().filename().string()[0])) != 0;
    if (!is_auxiliary && matches_label(entry.path().extension().string(), "csv|tsv|txt")) {
      tables.paths.push_back(entry.path());
    }
  }
  std::ranges::sort(tables.paths);
  return tables;
}

Position MapProjection::project_point(double latitude_degrees, double longitude_degrees) {
  constexpr double kEarthRadiusKm = 6371;
  const std::pair point(latitude_degrees * std::numbers::pi / 180, longitude_degrees * std::numbers::pi / 180);
  center_ = center_.value_or(point);
  const double longitude = point.second - center_->second;
  const double meridian = std::cos(point.first) * std::cos(longitude);
  const double east = std::cos(point.first) * std::sin(longitude);
  const double north = std::cos(center_->first) * std::sin(point.first) - std::sin(center_->first) * meridian;
  const double up = std::sin(center_->first) * std::sin(point.first) + std::cos(center_->first) * meridian;
  const auto position = std::polar(kEarthRadiusKm * std::atan2(std::hypot(east, north), up), std::atan2(north, east));
  return {position.real(), position.imag()};
}

}  // namespace wabp

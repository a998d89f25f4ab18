#pragma once

#include "planning/grid/csv_table.hpp"
#include "planning/grid/grid_draft.hpp"

namespace wabp {

inline constexpr ColumnNames kPhaseShiftColumn = "phase_shift_degrees|phase shift";
inline constexpr ColumnNames kThirdWindingColumn = "third|third bus|tertiary bus";
inline constexpr ColumnNames kTertiaryVoltageColumn = "tertiary_kv|tv kv|mv kv|third kv";

/// Reads the windings of the rows of transformers.csv.
class WindingReader {
 public:
  explicit WindingReader(GridDraft& draft) : draft_(draft) {}

  /// `transformer` has its two or three buses, and one section from buses[0] to buses[1]. Reads its vector group and,
  /// with three buses, replaces that section with the star equivalent. Throws InputError.
  void read_windings(const CsvRow& row, Branch& transformer);

  /// Records the defaults that the rows needed in GridModel::assumptions.
  void add_assumptions();

 private:
  void read_vector_group(const CsvRow& row, Branch& transformer);
  void read_star_equivalent(const CsvRow& row, Branch& transformer);

  GridDraft& draft_;
  std::vector<std::string> default_main_impedances_;
  std::vector<std::string> default_ratings_;
  std::vector<std::string> default_impedances_;
};

}  // namespace wabp

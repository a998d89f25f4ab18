#pragma once

#include <map>

#include "planning/grid/grid_draft.hpp"
#include "planning/grid/psse_records.hpp"

namespace wabp {

/// The state that the readers of a RAW file's sections share.
struct PsseCase {
  GridDraft draft;
  double base_mva = 0;
  bool is_version_35 = false;
  /// Empty for an isolated bus.
  std::map<int, std::optional<BusIndex>> buses_by_number;
  /// The names of the elements to which each note applies.
  std::map<std::string, std::vector<std::string>> notes;
  /// Whether the bus angles include the phase shift of a vector group.
  bool has_shifted_angles = false;

  /// Returns nothing for an isolated bus. Throws InputError for an unknown one.
  [[nodiscard]] std::optional<BusIndex> find_bus(const PsseRecord& record, std::size_t field,
                                                 std::string_view name) const;
};

inline constexpr const char* kOmittedBranchNote = "Branches out of service were left out";

/// Adds the transformer whose first line is `header` to `raw_case`, and takes its other lines from `records`. Throws
/// InputError.
void read_psse_transformer(const PsseRecord& header, PsseRecordReader& records, PsseCase& raw_case);

}  // namespace wabp

#pragma once

#include <cstdint>
#include <unordered_map>

#include "planning/grid/csv_table.hpp"
#include "planning/grid/name_folding.hpp"

namespace wabp {

/// Resolves the names by which one table refers to the rows of another. An exact match takes precedence over one that
/// differs in letter case, Unicode form or spacing.
class NameIndex {
 public:
  /// Returns false, and changes nothing, if exactly this name was added before.
  bool add_name(const std::string& name, std::uint32_t index) {
    if (!exact_.emplace(name, index).second) {
      return false;
    }
    std::optional<std::uint32_t>& folded = folded_.emplace(fold_name(name), index).first->second;
    if (folded != index) {
      folded.reset();
    }
    return true;
  }

  [[nodiscard]] std::optional<std::uint32_t> find_index(const std::string& name) const {
    if (exact_.contains(name)) {
      return exact_.at(name);
    }
    const auto entry = folded_.find(fold_name(name));
    return entry == folded_.end() ? std::nullopt : entry->second;
  }

  /// Resolves a required cell. Throws InputError, which says that the value is not `expected`.
  [[nodiscard]] std::uint32_t resolve_cell(const CsvRow& row, ColumnNames column, const std::string& expected) const {
    const std::optional<std::uint32_t> index = find_index(row.get_required_text(column));
    if (!index) {
      row.throw_error(column, "is not " + expected);
    }
    return *index;
  }

 private:
  std::unordered_map<std::string, std::uint32_t> exact_;
  /// An empty entry is ambiguous.
  std::unordered_map<std::string, std::optional<std::uint32_t>> folded_;
};

}  // namespace wabp

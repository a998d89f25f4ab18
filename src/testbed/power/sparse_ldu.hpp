#pragma once

#include <span>
#include <utility>
#include <vector>

#include "testbed/power/sequence_vector.hpp"

namespace wabp {

struct SparseTerm {
  std::uint32_t index = 0;
  SequenceVector value;
};

/// The solution for a sparse vector: its terms along one path of the elimination tree, in elimination order.
struct TreePath {
  std::vector<std::uint32_t> ranks;
  /// D^-1 L^-1 times the vector.
  std::vector<SequenceVector> column;
  /// The transposed vector times U^-1.
  std::vector<SequenceVector> row;
};

/// Returns the row of `first` times the column of `second`.
SequenceVector compute_dot_product(const TreePath& first, const TreePath& second);

/// The three sequence matrices of a reciprocal network, with one fixed pattern, and their factors L D U without
/// pivoting. U is the transpose of L, so it is not stored. Unlike a general sparse solver, it refactors only the
/// columns that a change affects, and solves for a sparse vector along one tree path.
class SparseLdu {
 public:
  using Edge = std::pair<std::uint32_t, std::uint32_t>;

  /// The pattern is the diagonal and both entries of each edge. All values start as 0.
  SparseLdu(std::size_t size, const std::vector<Edge>& edges);

  /// The caller must also add `value.transpose()` to the entry (`column`, `row`), unless that is the same one.
  void add_to_entry(std::uint32_t row, std::uint32_t column, const SequenceVector& value);
  /// Adds the same `value` in each sequence.
  void add_to_entry(std::uint32_t row, std::uint32_t column, Complex value) {
    add_to_entry(row, column, SequenceVector::fill_values(value));
  }
  /// Must be called between a change and a solve.
  void refactor_columns();

  /// Returns D^-1 L^-1 `right_side`, in elimination order. `right_side` is of the positive sequence.
  std::vector<SequenceVector> solve_forward(const std::vector<Complex>& right_side) const;
  /// Returns U^-1 `intermediate`, in the matrix's order.
  std::vector<SequenceVector> solve_backward(std::vector<SequenceVector> intermediate) const;
  std::vector<Complex> solve_positive_sequence(const std::vector<Complex>& right_side) const;
  /// Each pair of indices in `terms` must be an edge. Reuses the memory of `path`.
  void solve_path(std::span<const SparseTerm> terms, TreePath& path);

 private:
  struct EntryReference {
    std::uint32_t column = 0;
    std::uint32_t entry_index = 0;
  };
  struct Column {
    SequenceVector diagonal;
    /// Below the diagonal, in ascending order. The first is the column's parent in the elimination tree.
    std::vector<std::uint32_t> rows;
    std::vector<SequenceVector> values;
  };

  void refactor_column(std::uint32_t column_index);
  /// Subtracts `factor` times the entries of `column` from `first_index` on.
  static void subtract_column(const Column& column, std::size_t first_index, SequenceVector factor,
                              std::vector<SequenceVector>& target);

  /// The position of each row in elimination order, in which all other members are indexed.
  std::vector<std::uint32_t> ranks_;
  std::vector<Column> matrix_;
  std::vector<Column> factors_;
  std::vector<SequenceVector> inverse_pivots_;
  std::vector<std::vector<EntryReference>> row_entries_;
  std::vector<bool> is_stale_;
  /// Zero between calls.
  std::vector<SequenceVector> workspace_;
};

}  // namespace wabp

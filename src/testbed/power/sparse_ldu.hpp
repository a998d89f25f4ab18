#pragma once

#include <complex>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace wabp {

using Complex = std::complex<double>;

struct SparseTerm {
  std::uint32_t index = 0;
  Complex value;
};

/// The terms along one path of the elimination tree, to its root, indexed in elimination order.
using PathVector = std::vector<SparseTerm>;

Complex compute_dot_product(const PathVector& first, const PathVector& second);

/// A complex matrix with a fixed symmetric pattern and its factors L D U, without pivoting. Unlike a general sparse
/// solver, it refactors only the columns that a change affects, and solves for a sparse vector along one tree path.
class SparseLdu {
 public:
  using Edge = std::pair<std::uint32_t, std::uint32_t>;

  /// The pattern is the diagonal and both entries of each edge. All values start as 0.
  SparseLdu(std::size_t size, const std::vector<Edge>& edges);

  void add_to_entry(std::uint32_t row, std::uint32_t column, Complex value);
  /// Must be called between a change and a solve.
  void refactor_columns();

  /// Returns D^-1 L^-1 `right_side`, in elimination order.
  std::vector<Complex> solve_forward(const std::vector<Complex>& right_side) const;
  /// Returns U^-1 `intermediate`, in the matrix's order.
  std::vector<Complex> solve_backward(std::vector<Complex> intermediate) const;
  /// Returns D^-1 L^-1 `terms`. Each pair of indices in `terms` must be an edge.
  PathVector solve_column_path(std::span<const SparseTerm> terms) const;
  /// Returns the row vector `terms` U^-1.
  PathVector solve_row_path(std::span<const SparseTerm> terms) const;

 private:
  /// The values at (row, column) and at (column, row), where row > column.
  struct Entry {
    std::uint32_t row = 0;
    Complex lower;
    Complex upper;
  };
  struct EntryReference {
    std::uint32_t column = 0;
    std::uint32_t entry_index = 0;
  };
  struct Column {
    Complex diagonal;
    /// In ascending order of rows. The first row is the column's parent in the elimination tree.
    std::vector<Entry> entries;
  };

  void refactor_column(std::uint32_t column_index);
  PathVector solve_path(std::span<const SparseTerm> terms, Complex Entry::*triangle) const;

  /// The position of each row in elimination order, in which all other members are indexed.
  std::vector<std::uint32_t> ranks_;
  std::vector<Column> matrix_;
  std::vector<Column> factors_;
  std::vector<Complex> inverse_pivots_;
  std::vector<std::vector<EntryReference>> row_entries_;
  std::vector<bool> is_stale_;
  std::vector<Entry> workspace_;
};

}  // namespace wabp

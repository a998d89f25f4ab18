#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

// The operations throw std::invalid_argument for operands that are invalid or not supported.

namespace wabp {

/// A numeric matrix, a string or a cell array of strings.
struct MatlabMatrix {
  std::size_t row_count = 0;
  std::size_t column_count = 0;
  /// In row-major order.
  std::vector<double> numbers;
  std::vector<std::string> strings;
  /// The source line of each row of a matrix literal.
  std::vector<std::size_t> row_lines;
};

/// The zero-based rows and columns of a submatrix.
using MatlabSelection = std::array<std::vector<std::size_t>, 2>;

MatlabMatrix make_scalar(double value);
MatlabMatrix make_range(double first, double last);
double get_scalar(const MatlabMatrix& matrix);

/// Converts one-based indices of a dimension of size `extent`.
std::vector<std::size_t> convert_indices(const MatlabMatrix& indices, std::size_t extent);

MatlabMatrix get_submatrix(const MatlabMatrix& matrix, const MatlabSelection& selection);
void set_submatrix(MatlabMatrix& matrix, const MatlabSelection& selection, const MatlabMatrix& values);

/// Appends the columns of the single row `part` to `row`.
void append_columns(MatlabMatrix& row, const MatlabMatrix& part);
void append_row(MatlabMatrix& matrix, const MatlabMatrix& row, std::size_t line);

/// `symbol` is one of + - * / ^ .* ./ .^; products of two matrices are not supported.
MatlabMatrix apply_operator(std::string_view symbol, const MatlabMatrix& left, const MatlabMatrix& right);

}  // namespace wabp

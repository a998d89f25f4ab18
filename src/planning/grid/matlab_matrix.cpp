#include "planning/grid/matlab_matrix.hpp"

#include <fmt/core.h>
#include <cmath>
#include <numeric>
#include <stdexcept>

namespace wabp {
namespace {

void check_element_count(double element_count) {
  constexpr double kMaxElementCount = 10'000'000;
  if (!(element_count <= kMaxElementCount)) {
    throw std::invalid_argument(
        fmt::format("the matrix has {} elements; the limit is {}", element_count, kMaxElementCount));
  }
}

bool is_scalar(const MatlabMatrix& matrix) { return matrix.numbers.size() == 1; }

/// A scalar stands for a matrix of any size.
double get_element(const MatlabMatrix& matrix, std::size_t index) {
  return matrix.numbers[is_scalar(matrix) ? 0 : index];
}

void check_size(const MatlabMatrix& matrix, std::size_t row_count, std::size_t column_count) {
  if (!is_scalar(matrix) && (matrix.row_count != row_count || matrix.column_count != column_count)) {
    throw std::invalid_argument(fmt::format("the matrix sizes {}x{} and {}x{} differ", matrix.row_count,
                                            matrix.column_count, row_count, column_count));
  }
}

void append_elements(MatlabMatrix& matrix, const MatlabMatrix& part) {
  check_element_count(static_cast<double>(matrix.numbers.size() + matrix.strings.size()));
  matrix.numbers.insert(matrix.numbers.end(), part.numbers.begin(), part.numbers.end());
  matrix.strings.insert(matrix.strings.end(), part.strings.begin(), part.strings.end());
}

double apply_scalar_operator(char symbol, double left, double right) {
  switch (symbol) {
    case '+':
      return left + right;
    case '-':
      return left - right;
    case '*':
      return left * right;
    case '/':
      return left / right;
    default:
      return std::pow(left, right);
  }
}

}  // namespace

MatlabMatrix make_scalar(double value) { return {1, 1, {value}}; }

MatlabMatrix make_range(double first, double last) {
  const double count = std::floor(last - first + 1);
  check_element_count(count);
  MatlabMatrix range{1, static_cast<std::size_t>(std::max(0.0, count))};
  range.numbers.resize(range.column_count);
  std::iota(range.numbers.begin(), range.numbers.end(), first);
  return range;
}

double get_scalar(const MatlabMatrix& matrix) {
  if (!is_scalar(matrix)) {
    throw std::invalid_argument(fmt::format("expected one number, found {}", matrix.numbers.size()));
  }
  return matrix.numbers[0];
}

std::vector<std::size_t> convert_indices(const MatlabMatrix& indices, std::size_t extent) {
  std::vector<std::size_t> converted;
  for (const double index : indices.numbers) {
    if (index != std::floor(index) || index < 1 || index > static_cast<double>(extent)) {
      throw std::invalid_argument(fmt::format("the index {} is outside 1 to {}", index, extent));
    }
    converted.push_back(static_cast<std::size_t>(index) - 1);
  }
  return converted;
}

MatlabMatrix get_submatrix(const MatlabMatrix& matrix, const MatlabSelection& selection) {
  check_element_count(static_cast<double>(selection[0].size() * selection[1].size()));
  MatlabMatrix submatrix{selection[0].size(), selection[1].size()};
  for (const std::size_t row : selection[0]) {
    for (const std::size_t column : selection[1]) {
      submatrix.numbers.push_back(matrix.numbers[row * matrix.column_count + column]);
    }
  }
  return submatrix;
}

void set_submatrix(MatlabMatrix& matrix, const MatlabSelection& selection, const MatlabMatrix& values) {
  check_size(values, selection[0].size(), selection[1].size());
  std::size_t index = 0;
  for (const std::size_t row : selection[0]) {
    for (const std::size_t column : selection[1]) {
      matrix.numbers[row * matrix.column_count + column] = get_element(values, index++);
    }
  }
}

void append_columns(MatlabMatrix& row, const MatlabMatrix& part) {
  if (part.row_count > 1) {
    throw std::invalid_argument(fmt::format("concatenating a matrix of {} rows is not supported", part.row_count));
  }
  append_elements(row, part);
}

void append_row(MatlabMatrix& matrix, const MatlabMatrix& row, std::size_t line) {
  append_elements(matrix, row);
  if (row.numbers.empty()) {
    return;
  }
  if (matrix.row_count > 0 && row.numbers.size() != matrix.column_count) {
    throw std::invalid_argument(fmt::format("the row has {} columns, but the row on line {} has {}", row.numbers.size(),
                                            matrix.row_lines.back(), matrix.column_count));
  }
  matrix.column_count = row.numbers.size();
  ++matrix.row_count;
  matrix.row_lines.push_back(line);
}

MatlabMatrix apply_operator(std::string_view symbol, const MatlabMatrix& left, const MatlabMatrix& right) {
  const bool is_matrix_operation = (symbol == "*" && !is_scalar(left) && !is_scalar(right)) ||
                                   (symbol == "/" && !is_scalar(right)) ||
                                   (symbol == "^" && !(is_scalar(left) && is_scalar(right)));
  if (is_matrix_operation || !left.strings.empty() || !right.strings.empty()) {
    throw std::invalid_argument(fmt::format("the operator \"{}\" is not supported for these operands", symbol));
  }
  MatlabMatrix result = is_scalar(left) ? right : left;
  check_size(right, result.row_count, result.column_count);
  for (std::size_t index = 0; index < result.numbers.size(); ++index) {
    result.numbers[index] = apply_scalar_operator(symbol.back(), get_element(left, index), get_element(right, index));
  }
  return result;
}

}  // namespace wabp

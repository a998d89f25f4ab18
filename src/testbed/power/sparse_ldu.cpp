#include "testbed/power/sparse_ldu.hpp"

#include <Eigen/OrderingMethods>
#include <Eigen/SparseCore>
#include <algorithm>
#include <set>

namespace wabp {
namespace {

std::vector<std::uint32_t> compute_elimination_ranks(std::size_t size, const std::vector<SparseLdu::Edge>& edges) {
  const int dimension = static_cast<int>(size);
  std::vector<Eigen::Triplet<double>> triplets;
  triplets.reserve(size + edges.size());
  for (int index = 0; index < dimension; ++index) {
    triplets.emplace_back(index, index, 1);
  }
  for (const auto& [first, second] : edges) {
    triplets.emplace_back(first, second, 1);
  }
  Eigen::SparseMatrix<double> pattern(dimension, dimension);
  pattern.setFromTriplets(triplets.begin(), triplets.end());
  Eigen::AMDOrdering<int>::PermutationType order;
  Eigen::AMDOrdering<int>()(pattern, order);

  std::vector<std::uint32_t> ranks(size);
  for (int rank = 0; rank < dimension; ++rank) {
    ranks[order.indices()[rank]] = rank;
  }
  return ranks;
}

}  // namespace

SequenceVector compute_dot_product(const TreePath& first, const TreePath& second) {
  SequenceVector sum;
  for (std::size_t left = first.ranks.size(), right = second.ranks.size();
       left-- > 0 && right-- > 0 && first.ranks[left] == second.ranks[right];) {
    sum += first.row[left] * second.column[right];
  }
  return sum;
}

SparseLdu::SparseLdu(std::size_t size, const std::vector<Edge>& edges)
    : ranks_(compute_elimination_ranks(size, edges)),
      matrix_(size),
      inverse_pivots_(size),
      row_entries_(size),
      is_stale_(size, true),
      workspace_(size) {
  std::vector<std::set<std::uint32_t>> column_rows(size);
  for (const auto& [first, second] : edges) {
    const auto [column, row] = std::minmax(ranks_[first], ranks_[second]);
    column_rows[column].insert(row);
  }
  for (std::uint32_t column = 0; column < size; ++column) {
    const std::set<std::uint32_t>& rows = column_rows[column];
    for (const std::uint32_t row : rows) {
      row_entries_[row].push_back({column, static_cast<std::uint32_t>(matrix_[column].rows.size())});
      matrix_[column].rows.push_back(row);
    }
    matrix_[column].values.resize(rows.size());
    if (!rows.empty()) {
      column_rows[*rows.begin()].insert(std::next(rows.begin()), rows.end());
    }
  }
  factors_ = matrix_;
}

void SparseLdu::add_to_entry(std::uint32_t row, std::uint32_t column, const SequenceVector& value) {
  Column& target = matrix_[ranks_[column]];
  if (row == column) {
    target.diagonal += value;
  } else if (ranks_[row] > ranks_[column]) {
    target.values[std::ranges::lower_bound(target.rows, ranks_[row]) - target.rows.begin()] += value;
  }
  is_stale_[std::min(ranks_[row], ranks_[column])] = true;
}

void SparseLdu::refactor_columns() {
  for (std::uint32_t column = 0; column < matrix_.size(); ++column) {
    if (!is_stale_[column]) {
      continue;
    }
    refactor_column(column);
    is_stale_[column] = false;
    if (!matrix_[column].rows.empty()) {
      is_stale_[matrix_[column].rows.front()] = true;
    }
  }
}

void SparseLdu::subtract_column(const Column& column, std::size_t first_index, SequenceVector factor,
                                std::vector<SequenceVector>& target) {
  const std::span rows(column.rows);
  const std::span values(column.values);
  const std::span results(target);
  for (std::size_t index = first_index; index < rows.size(); ++index) {
    results[rows[index]] -= values[index] * factor;
  }
}

void SparseLdu::refactor_column(std::uint32_t column_index) {
  const Column& source = matrix_[column_index];
  workspace_[column_index] = source.diagonal;
  for (std::size_t index = 0; index < source.rows.size(); ++index) {
    workspace_[source.rows[index]] = source.values[index];
  }
  for (const auto& [earlier_index, entry_index] : row_entries_[column_index]) {
    const Column& earlier = factors_[earlier_index];
    subtract_column(earlier, entry_index, earlier.diagonal * earlier.values[entry_index].transpose(), workspace_);
  }
  Column& factor = factors_[column_index];
  factor.diagonal = std::exchange(workspace_[column_index], {});
  const SequenceValues pivots = factor.diagonal.unpack_values();
  inverse_pivots_[column_index] = make_sequence_vector([&](std::size_t sequence) { return 1.0 / pivots[sequence]; });
  for (std::size_t index = 0; index < factor.rows.size(); ++index) {
    factor.values[index] = std::exchange(workspace_[factor.rows[index]], {}) * inverse_pivots_[column_index];
  }
}

std::vector<SequenceVector> SparseLdu::solve_forward(const std::vector<Complex>& right_side) const {
  std::vector<SequenceVector> result(ranks_.size());
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    result[ranks_[index]] = SequenceVector::pack_values({0, right_side[index], 0});
  }
  for (std::size_t column = 0; column < result.size(); ++column) {
    if (const SequenceVector value = result[column]; value.unpack_values() != SequenceValues{}) {
      subtract_column(factors_[column], 0, value, result);
      result[column] = value * inverse_pivots_[column];
    }
  }
  return result;
}

std::vector<SequenceVector> SparseLdu::solve_backward(std::vector<SequenceVector> intermediate) const {
  for (std::size_t row = intermediate.size(); row-- > 0;) {
    const Column& column = factors_[row];
    SequenceVector value = intermediate[row];
    for (std::size_t index = 0; index < column.rows.size(); ++index) {
      value -= column.values[index].transpose() * intermediate[column.rows[index]];
    }
    intermediate[row] = value;
  }
  std::vector<SequenceVector> result(ranks_.size());
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    result[index] = intermediate[ranks_[index]];
  }
  return result;
}

std::vector<Complex> SparseLdu::solve_positive_sequence(const std::vector<Complex>& right_side) const {
  std::vector<Complex> result;
  for (const SequenceVector& value : solve_backward(solve_forward(right_side))) {
    result.push_back(value.unpack_values()[1]);
  }
  return result;
}

void SparseLdu::solve_path(std::span<const SparseTerm> terms, TreePath& path) {
  path.ranks.assign(1, UINT32_MAX);
  path.column.clear();
  path.row.clear();
  for (const SparseTerm& term : terms) {
    workspace_[ranks_[term.index]] += term.value;
    path.ranks[0] = std::min(path.ranks[0], ranks_[term.index]);
  }
  while (true) {
    const std::uint32_t rank = path.ranks.back();
    const SequenceVector value = std::exchange(workspace_[rank], {});
    path.row.push_back(value.transpose());
    path.column.push_back(value * inverse_pivots_[rank]);
    if (factors_[rank].rows.empty()) {
      return;
    }
    subtract_column(factors_[rank], 0, value, workspace_);
    path.ranks.push_back(factors_[rank].rows.front());
  }
}

}  // namespace wabp

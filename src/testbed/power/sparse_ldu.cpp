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

Complex compute_dot_product(const PathVector& first, const PathVector& second) {
  Complex sum;
  for (auto left = first.rbegin(), right = second.rbegin();
       left != first.rend() && right != second.rend() && left->index == right->index; ++left, ++right) {
    sum += left->value * right->value;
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
      row_entries_[row].push_back({column, static_cast<std::uint32_t>(matrix_[column].entries.size())});
      matrix_[column].entries.push_back({row});
    }
    if (!rows.empty()) {
      column_rows[*rows.begin()].insert(std::next(rows.begin()), rows.end());
    }
  }
  factors_ = matrix_;
}

void SparseLdu::add_to_entry(std::uint32_t row, std::uint32_t column, Complex value) {
  const auto [low_rank, high_rank] = std::minmax(ranks_[row], ranks_[column]);
  is_stale_[low_rank] = true;
  if (row == column) {
    matrix_[low_rank].diagonal += value;
    return;
  }
  Entry& entry = *std::ranges::lower_bound(matrix_[low_rank].entries, high_rank, {}, &Entry::row);
  (ranks_[row] == high_rank ? entry.lower : entry.upper) += value;
}

void SparseLdu::refactor_columns() {
  for (std::uint32_t column = 0; column < matrix_.size(); ++column) {
    if (!is_stale_[column]) {
      continue;
    }
    refactor_column(column);
    is_stale_[column] = false;
    if (!matrix_[column].entries.empty()) {
      is_stale_[matrix_[column].entries.front().row] = true;
    }
  }
}

void SparseLdu::refactor_column(std::uint32_t column_index) {
  Complex pivot = matrix_[column_index].diagonal;
  for (const Entry& entry : matrix_[column_index].entries) {
    workspace_[entry.row] = entry;
  }
  for (const EntryReference& reference : row_entries_[column_index]) {
    const Column& earlier = factors_[reference.column];
    const Entry& crossing = earlier.entries[reference.entry_index];
    const Complex scaled_upper = earlier.diagonal * crossing.upper;
    const Complex scaled_lower = earlier.diagonal * crossing.lower;
    pivot -= crossing.lower * scaled_upper;
    for (const Entry& entry : std::span(earlier.entries).subspan(reference.entry_index + 1)) {
      workspace_[entry.row].lower -= entry.lower * scaled_upper;
      workspace_[entry.row].upper -= entry.upper * scaled_lower;
    }
  }
  const Complex inverse_pivot = 1.0 / pivot;
  factors_[column_index].diagonal = pivot;
  inverse_pivots_[column_index] = inverse_pivot;
  for (Entry& entry : factors_[column_index].entries) {
    entry.lower = workspace_[entry.row].lower * inverse_pivot;
    entry.upper = workspace_[entry.row].upper * inverse_pivot;
  }
}

std::vector<Complex> SparseLdu::solve_forward(const std::vector<Complex>& right_side) const {
  std::vector<Complex> result(ranks_.size());
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    result[ranks_[index]] = right_side[index];
  }
  for (std::size_t column = 0; column < result.size(); ++column) {
    const Complex value = result[column];
    if (value == Complex{}) {
      continue;
    }
    for (const Entry& entry : factors_[column].entries) {
      result[entry.row] -= entry.lower * value;
    }
    result[column] = value * inverse_pivots_[column];
  }
  return result;
}

std::vector<Complex> SparseLdu::solve_backward(std::vector<Complex> intermediate) const {
  for (std::size_t row = intermediate.size(); row-- > 0;) {
    Complex value = intermediate[row];
    for (const Entry& entry : factors_[row].entries) {
      value -= entry.upper * intermediate[entry.row];
    }
    intermediate[row] = value;
  }
  std::vector<Complex> result(ranks_.size());
  for (std::size_t index = 0; index < ranks_.size(); ++index) {
    result[index] = intermediate[ranks_[index]];
  }
  return result;
}

PathVector SparseLdu::solve_column_path(std::span<const SparseTerm> terms) const {
  PathVector path = solve_path(terms, &Entry::lower);
  for (SparseTerm& term : path) {
    term.value *= inverse_pivots_[term.index];
  }
  return path;
}

PathVector SparseLdu::solve_row_path(std::span<const SparseTerm> terms) const {
  return solve_path(terms, &Entry::upper);
}

PathVector SparseLdu::solve_path(std::span<const SparseTerm> terms, Complex Entry::*triangle) const {
  const auto get_rank = [this](const SparseTerm& term) { return ranks_[term.index]; };
  PathVector path{{get_rank(*std::ranges::min_element(terms, {}, get_rank))}};
  while (!factors_[path.back().index].entries.empty()) {
    path.push_back({factors_[path.back().index].entries.front().row});
  }
  for (const SparseTerm& term : terms) {
    std::ranges::find(path, get_rank(term), &SparseTerm::index)->value = term.value;
  }
  for (auto term = path.begin(); term != path.end(); ++term) {
    const Complex value = term->value;
    auto target = term;
    for (const Entry& entry : factors_[term->index].entries) {
      while (target->index != entry.row) {
        ++target;
      }
      target->value -= entry.*triangle * value;
    }
  }
  return path;
}

}  // namespace wabp

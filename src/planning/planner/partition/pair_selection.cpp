#include "planning/planner/partition/pair_selection.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>

#include "common/core/integer_division.hpp"

namespace wabp {
namespace {

/// For each host of a query, the set of the query's corridors that it covers.
class CoverageMasks {
 public:
  CoverageMasks(const PartitionProblem& problem, const PairQuery& query)
      : corridors_(query.corridors),
        word_count_(divide_rounding_up(corridors_.size(), kWordBits)),
        words_(query.hosts.size() * word_count_),
        weights_(query.hosts.size()) {
    std::vector<DelayUs> delays_us(query.hosts.size());
    for (std::size_t bit = 0; bit < corridors_.size(); ++bit) {
      std::ranges::fill(delays_us, 0);
      for (const SubstationIndex end : problem.corridors[corridors_[bit].corridor].substations) {
        const std::span<const DelayUs> row = problem.delays.get_row(end);
        for (std::size_t host = 0; host < delays_us.size(); ++host) {
          delays_us[host] = std::max(delays_us[host], row[query.hosts[host]]);
        }
      }
      for (std::size_t host = 0; host < delays_us.size(); ++host) {
        const auto is_covered = static_cast<std::uint8_t>(delays_us[host] <= query.radius_us);
        words_[host * word_count_ + bit / kWordBits] |= std::uint64_t{is_covered} << bit % kWordBits;
        weights_[host] += is_covered * corridors_[bit].weight;
      }
    }
  }

  [[nodiscard]] double get_weight(std::size_t host) const { return weights_[host]; }

  /// Returns the weight that both hosts cover, or any value up to `threshold` if it is not above that.
  [[nodiscard]] double get_common_weight(std::size_t first, std::size_t second, double threshold) const {
    double weight = weights_[first];
    for (std::size_t word = 0; word < word_count_; ++word) {
      std::uint64_t lost_bits = words_[first * word_count_ + word] & ~words_[second * word_count_ + word];
      for (; lost_bits != 0 && weight > threshold; lost_bits &= lost_bits - 1) {
        weight -= corridors_[word * kWordBits + std::countr_zero(lost_bits)].weight;
      }
    }
    return weight;
  }

 private:
  static constexpr std::size_t kWordBits = 64;

  std::span<const WeightedCorridor> corridors_;
  std::size_t word_count_;
  std::vector<std::uint64_t> words_;
  std::vector<double> weights_;
};

/// The bounding box of a set of positions.
class PositionBounds {
 public:
  void add_position(const Position& position) {
    low_ = {std::min(low_.x_km, position.x_km), std::min(low_.y_km, position.y_km)};
    high_ = {std::max(high_.x_km, position.x_km), std::max(high_.y_km, position.y_km)};
  }

  /// Returns an upper bound on the distance from `position` to each added one.
  [[nodiscard]] double bound_distance_km(const Position& position) const {
    return compute_distance_km({}, {std::max(position.x_km - low_.x_km, high_.x_km - position.x_km),
                                    std::max(position.y_km - low_.y_km, high_.y_km - position.y_km)});
  }

 private:
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  Position low_{kInfinity, kInfinity};
  Position high_{-kInfinity, -kInfinity};
};

}  // namespace

std::vector<ScoredPair> select_host_pairs(const PartitionProblem& problem, const PairQuery& query) {
  const CoverageMasks masks(problem, query);
  std::vector<std::size_t> order(query.hosts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t host) { return masks.get_weight(host); });

  std::vector<ScoredPair> pairs;
  double threshold = query.min_weight;
  PositionBounds heavier_bounds;
  // A pair covers no more than its lighter host.
  for (std::size_t lighter = 1; lighter < order.size(); ++lighter) {
    // Where no two hosts are far enough apart, `threshold` never rises, and every pair would be tested.
    heavier_bounds.add_position(problem.positions[query.hosts[order[lighter - 1]]]);
    if (heavier_bounds.bound_distance_km(problem.positions[query.hosts[order[lighter]]]) <
        problem.limits.min_master_distance_km) {
      continue;
    }
    for (std::size_t heavier = 0; heavier < lighter && masks.get_weight(order[lighter]) > threshold; ++heavier) {
      const HostPair hosts{query.hosts[order[lighter]], query.hosts[order[heavier]]};
      if (problem.delays.get_row(hosts[0])[hosts[1]] > query.radius_us || get_distance_deficit_km(problem, hosts) > 0) {
        continue;
      }
      const double weight = masks.get_common_weight(order[lighter], order[heavier], threshold);
      if (weight <= threshold || (query.is_eligible && !query.is_eligible(hosts))) {
        continue;
      }
      pairs.insert(std::ranges::upper_bound(pairs, weight, std::greater(), &ScoredPair::covered_weight),
                   {hosts, weight});
      if (pairs.size() >= query.pair_count) {
        pairs.resize(query.pair_count);
        threshold = pairs.back().covered_weight;
      }
    }
  }
  return pairs;
}

}  // namespace wabp

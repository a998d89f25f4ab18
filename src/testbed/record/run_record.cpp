#include "testbed/record/run_record.hpp"

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

namespace wabp {
namespace {

/// Only one part has such a field.
template <class T>
void merge_part(std::optional<T>& total, std::optional<T>& part) {
  if (part) {
    total = std::move(part);
  }
}

/// Concatenates sequences, and merges aggregates field by field.
template <class T>
void merge_part(T& total, T& part) {
  if constexpr (std::is_aggregate_v<T>) {
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto index) {
      merge_part(boost::pfr::get<decltype(index)::value>(total), boost::pfr::get<decltype(index)::value>(part));
    });
  } else {
    total.insert(total.end(), std::make_move_iterator(part.begin()), std::make_move_iterator(part.end()));
  }
}

}  // namespace

void merge_traffic_record(TrafficRecord& total, TrafficRecord part) { merge_part(total, part); }

void merge_run_record(RunRecord& total, RunRecord part) { merge_part(total, part); }

}  // namespace wabp

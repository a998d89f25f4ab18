#pragma once

#include <boost/icl/interval_set.hpp>

#include "common/core/time.hpp"

namespace wabp {

using TickSet = boost::icl::interval_set<Tick::rep>;

inline TickSet::interval_type make_interval(Tick from, Tick until) {
  return boost::icl::interval<Tick::rep>::right_open(from.time_since_epoch().count(), until.time_since_epoch().count());
}

}  // namespace wabp

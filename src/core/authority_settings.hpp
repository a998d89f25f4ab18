#pragma once

#include <boost/describe/class.hpp>

#include "core/time.hpp"

namespace wabp {

struct AuthoritySettings {
  Duration bid_interval = 500us;
  Duration failure_timeout = 2ms;
  Duration grant_margin = 4ms;
  /// Largest error of any node's clock under which two masters never hold authority at the same instant.
  Duration clock_error_bound = 100us;
};
BOOST_DESCRIBE_STRUCT(AuthoritySettings, (), (bid_interval, failure_timeout, grant_margin, clock_error_bound))

}  // namespace wabp

#pragma once

#include <boost/describe/class.hpp>

#include "common/core/time.hpp"

namespace wabp {

struct AuthoritySettings {
  /// The holder's heartbeat. An idle standby bids at a quarter of this rate.
  Duration bid_interval = 500us;
  /// How long the holder may be silent while a staged decision awaits release.
  Duration failure_timeout = 1250us;
  /// How long the holder may be silent otherwise.
  Duration idle_failure_timeout = 15ms;
  /// How long a grant is still valid when it reaches the holder.
  Duration grant_margin = 3ms;
  /// Largest error of any node's clock under which two masters never hold authority at the same instant.
  Duration clock_error_bound = 100us;
};
BOOST_DESCRIBE_STRUCT(AuthoritySettings, (),
                      (bid_interval, failure_timeout, idle_failure_timeout, grant_margin, clock_error_bound))

}  // namespace wabp

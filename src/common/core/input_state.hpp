#pragma once

#include <cstdint>

#include "common/core/time.hpp"

namespace wabp {

/// The valid value of a position or trip input, which a substation process passes to its replacement.
struct InputState {
  /// Identifies the published signal, and the settings with which it is read.
  std::uint64_t signal_digest = 0;
  bool is_open = false;
  Timestamp received_at;
  Timestamp expires_at;

  /// Also true after a backward clock step, which leaves the age of the value unknown.
  bool is_expired(Timestamp time, Timestamp now) const { return time > expires_at || now < received_at; }
};

}  // namespace wabp

#pragma once

#include <algorithm>
#include <cstddef>

namespace wabp {

/// The access link that docs/requirements.md requires of a substation, and the most terminals that it serves.
inline constexpr double kMinSubstationLinkMbitS = 10;
inline constexpr std::size_t kMaxTerminalsOnMinLink = 64;

/// A witness needs kMinSubstationLinkMbitS more, for its grants. See journal/large-station-links.md.
constexpr double get_required_link_mbit_s(std::size_t terminal_count) {
  return kMinSubstationLinkMbitS * std::max(1.0, static_cast<double>(terminal_count) / kMaxTerminalsOnMinLink);
}

}  // namespace wabp

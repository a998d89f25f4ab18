#pragma once

#include "protection/rule/window_tracker.hpp"

namespace wabp {

/// The bounds of a master that has always held authority and is the only node that refuses.
class SoleMasterBounds final : public ConflictBounds {
 public:
  Timestamp get_refusal_bound(const ZoneConfig& /*zone*/, Timestamp /*deadline*/) const override { return {}; }
  Timestamp get_leader_term_start() const override { return {}; }
  bool may_refuse(const Window& /*window*/) const override { return true; }
};
inline const SoleMasterBounds kSoleMasterBounds;

}  // namespace wabp

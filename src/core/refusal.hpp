#pragma once

#include "core/decision.hpp"

namespace wabp {

enum class RefusalReason : std::uint8_t {
  missing_frames,
  bad_quality,
  contradictory_evidence,
  before_start,
  no_holder
};
BOOST_DESCRIBE_ENUM(RefusalReason, missing_frames, bad_quality, contradictory_evidence, before_start, no_holder)

/// A window that closed without a decision although the zone may be faulted.
struct Refusal {
  Window window;
  RefusalReason reason = RefusalReason::missing_frames;
  /// The substations whose records were missing or of bad quality.
  StaticVector<NodeId, kMaxZoneSubstations> substations;

  bool operator==(const Refusal&) const = default;
};

}  // namespace wabp

#pragma once

#include "node/substation/local_zone.hpp"
#include "node/substation/station_services.hpp"

namespace wabp {

/// Checks everything about `content` but its epoch: configuration, deadline, window, required set, tags and the fault
/// rule. Returns Verdict::executed if the breakers may trip. `evidence` receives the records that were verified.
Verdict verify_decision(const ProvenDecision& content, const LocalZone& zone, const TimingSettings& timing,
                        const StationServices& station, Timestamp now, Evidence& evidence);

}  // namespace wabp

#pragma once

#include "node/substation/local_zone.hpp"
#include "node/substation/order_receiver.hpp"
#include "node/substation/station_services.hpp"

namespace wabp {

// The conditions of a trip that do not depend on a fault. Commands and dry runs both pass through these functions, so a
// condition that is added here also shows in the status.

/// Checks the settings, the clock and the deadline. A command's evidence is verified only if these hold.
std::optional<Verdict> find_command_error(const LocalZone& zone, ConfigHash config_hash, Timestamp deadline,
                                          const StationServices& station, Timestamp now);

/// Checks that the substation may act on a valid command for `zone`.
std::optional<Verdict> find_readiness_error(const ZoneConfig& zone, const OrderReceiver& order_receiver);

/// Checks that one of the tags of `block` shows that `source` measured its record of `tick`, and not before a recent
/// step of all clocks.
std::optional<Verdict> find_tag_error(const RecordBlock& block, Tick tick, NodeId source,
                                      const StationServices& station);

}  // namespace wabp

#pragma once

#include "operations/monitor/area_event.hpp"

namespace wabp {

/// Returns the substations that have recorded a command of `event`, or its fault, but whose recording no master has. A
/// log is merged in order, so their breakers' changes may be missing too.
std::set<std::string> find_unmerged_substations(const AreaEvent& event);

/// Returns one warning for each reason why the sequence of events may lack rows. `statuses` are the present ones of the
/// area's masters, from MasterClient::fetch_status().
std::vector<std::string> describe_omissions(const AreaEvent& event, std::span<const OrderedJson> statuses = {});

}  // namespace wabp

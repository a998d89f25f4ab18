#pragma once

#include "protection/measurement/busbar_selection.hpp"

// A fault between an open coupler and its CT is fed by one busbar, and unbalances the sum of the other. The position
// and the voltages must agree on whether the coupler is open, unless a current shows that it is closed.
namespace wabp {

/// Returns the couplers that are proven open although their CTs carry current.
BaySet find_faulted_open_couplers(const BusbarLayout& layout, const BusbarEvidence& evidence);

/// Returns whether only the CT of a coupler that may be open unbalances the busbars of `selection`.
bool may_be_behind_open_coupler(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                const BusbarSelection& selection);

/// Returns whether a part outside `selection` is balanced only by the coupler core that reads less, as an open one
/// does.
bool may_coupler_core_hide_fault(const BusbarLayout& layout, const BusbarEvidence& evidence,
                                 const BusbarSelection& selection);

}  // namespace wabp

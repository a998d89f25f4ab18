#pragma once

#include "protocol/replication/log_store.hpp"

namespace wabp {

/// The reporter, and the only substation, of the CoverageEntry that read_legacy_coverage() derives. No log stores it.
inline constexpr NodeId kLegacyPeriodId{0xFFFE};

CoverageEntry make_legacy_entry(TickInterval period);

/// Reads the entries that releases up to 0.4.0, which logged no coverage, wrote at the start of a log that was never
/// salvaged. Returns their outage refusals, and a CoverageEntry from the first of them through the last.
std::vector<ByteVector> read_legacy_coverage(LogStore& store);

}  // namespace wabp

#pragma once

#include "testbed/record/run_record.hpp"

namespace wabp {

/// Release 0.6.0 wrote version 6. Version 7 stores each trace of a node's log as its hash.
inline constexpr std::uint32_t kRecordVersion = 7;
inline constexpr std::uint32_t kOldestRecordVersion = 3;

/// Consumes a record of a `version` before kRecordVersion from `input`. Throws std::length_error at malformed input.
void decode_earlier_record(ByteSpan& input, std::uint32_t version, RunRecord& record);

}  // namespace wabp

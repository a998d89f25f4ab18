#pragma once

#include "platform/adapters/comtrade/comtrade_configuration.hpp"

namespace wabp {

/// Returns the time of each sample. `timestamps` are as stored, and NaN where they are missing. The sample rates apply
/// where there are any, except across a gap that the timestamps show. Appends to `notes` where the two disagree.
/// Throws InputError.
std::vector<Duration> compute_sample_offsets(const ComtradeConfiguration& configuration,
                                             const std::vector<double>& timestamps, const std::string& file_name,
                                             std::vector<std::string>& notes);

}  // namespace wabp

#pragma once

#include "platform/adapters/comtrade/comtrade_configuration.hpp"

namespace wabp {

/// Returns the record of `configuration` with the samples of a .dat file. Rows after the last declared
/// sample are ignored, with a note. Throws InputError.
ComtradeRecord parse_comtrade_data(const ComtradeConfiguration& configuration, const FileSection& section);

}  // namespace wabp

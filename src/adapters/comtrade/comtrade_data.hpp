#pragma once

#include "adapters/comtrade/comtrade_configuration.hpp"

namespace wabp {

/// Returns the record of `configuration` with the samples of a .dat file. Ignores what follows the last declared
/// sample. Throws InputError.
ComtradeRecord parse_comtrade_data(const ComtradeConfiguration& configuration, const FileSection& section);

}  // namespace wabp

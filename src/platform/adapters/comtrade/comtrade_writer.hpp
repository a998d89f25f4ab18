#pragma once

#include <filesystem>

#include "platform/adapters/comtrade/comtrade_record.hpp"

namespace wabp {

/// Returns "dd/mm/yyyy,hh:mm:ss.ssssss".
std::string format_comtrade_time(Timestamp time);

/// Writes `stem`.cfg and `stem`.dat in the ASCII format of 1999. Throws InputError if a file cannot be written.
void write_comtrade(const std::filesystem::path& stem, const ComtradeRecord& record);

}  // namespace wabp

#pragma once

#include "common/core/enum_names.hpp"
#include "platform/adapters/comtrade/comtrade_record.hpp"
#include "platform/adapters/comtrade/field_reader.hpp"

namespace wabp {

enum class ComtradeEncoding : std::uint8_t { ascii, binary, binary32, float32 };
BOOST_DESCRIBE_ENUM(ComtradeEncoding, ascii, binary, binary32, float32)

/// Converts a stored value to a primary value.
struct ChannelScale {
  double multiplier = 1;
  double offset = 0;
};

struct RateSegment {
  /// Samples a second; 0 if the timestamps apply.
  double rate = 0;
  /// The number of samples up to the end of the segment.
  std::size_t end_sample = 0;
};

/// The content of a .cfg file.
struct ComtradeConfiguration {
  /// Has no samples.
  ComtradeRecord record;
  /// 1991, 1999 or 2013.
  int revision = 1991;
  std::vector<ChannelScale> scales;
  /// Never empty.
  std::vector<RateSegment> segments;
  ComtradeEncoding encoding = ComtradeEncoding::ascii;
  double timestamp_unit_s = 1e-6;
};

/// Throws InputError.
ComtradeConfiguration parse_comtrade_configuration(const FileSection& section);

}  // namespace wabp

#pragma once

#include "platform/adapters/iec61850/ber.hpp"

namespace wabp {

/// One value of a data set: a current in mA or a voltage in units of 10 mV, and its quality.
struct SampledValue {
  std::int32_t value = 0;
  std::uint32_t quality = 0;

  /// False if it is invalid, questionable, substituted, a test value or blocked by an operator.
  bool is_good() const { return (quality & 0x1C03U) == 0; }
};

/// One sample of a stream (IEC 61850-9-2). The views point into the frame.
struct SampledValuesAsdu {
  static constexpr std::uint8_t kGlobalSynchronization = 2;

  std::string_view sv_id;
  std::uint16_t smp_cnt = 0;
  std::uint32_t conf_rev = 0;
  std::uint8_t smp_synch = 0;
  ByteSpan seq_data;

  std::size_t get_value_count() const { return seq_data.size() / sizeof(SampledValue); }
  SampledValue get_value(std::size_t index) const;
};

using AsduList = StaticVector<SampledValuesAsdu, 64>;

/// Returns no ASDU for a malformed savPdu.
AsduList decode_sampled_values(ByteSpan apdu);

/// Appends `sample` to the `seq_data` of an ASDU.
void append_sampled_value(FrameBuffer& seq_data, SampledValue sample);
/// `asdus` must fit one frame.
FrameBuffer encode_sampled_values(const AsduList& asdus);

}  // namespace wabp

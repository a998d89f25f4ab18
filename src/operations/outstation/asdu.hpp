#pragma once

#include "operations/outstation/point_table.hpp"
#include "protocol/replication/log_record.hpp"

// The application data of IEC 60870-5-104: a cause of transmission and a common address of 2 bytes, and object
// addresses of 3.

namespace wabp {

enum class TypeId : std::uint8_t {
  /// M_SP_NA_1
  single_point = 1,
  /// M_SP_TB_1
  single_point_with_time = 30,
  /// C_IC_NA_1
  interrogation = 100,
};

enum class TransmissionCause : std::uint8_t {
  spontaneous = 3,
  activation = 6,
  activation_confirmation = 7,
  activation_termination = 10,
  interrogated_by_station = 20,
  unknown_type = 44,
  unknown_cause = 45,
  unknown_common_address = 46,
  unknown_object_address = 47,
};

inline constexpr std::size_t kAsduHeaderSize = 6;
inline constexpr std::size_t kObjectAddressSize = 3;
inline constexpr std::size_t kMaxAsduSize = 249;
inline constexpr std::size_t kMaxValuesPerAsdu = (kMaxAsduSize - kAsduHeaderSize) / (kObjectAddressSize + 1);
inline constexpr std::size_t kMaxEventsPerAsdu = (kMaxAsduSize - kAsduHeaderSize) / (kObjectAddressSize + 8);

/// The data unit identifier.
struct AsduHeader {
  TypeId type{};
  /// The variable structure qualifier, whose high bit is 0 in all that the outstation originates.
  std::uint8_t object_count = 0;
  TransmissionCause cause{};
  bool is_negative = false;
  bool is_test = false;
  std::uint8_t originator_address = 0;
  std::uint16_t common_address = 0;
};

/// `asdu` must have at least kAsduHeaderSize bytes.
AsduHeader decode_asdu_header(ByteSpan asdu);
ByteVector encode_asdu(const AsduHeader& header, ByteSpan objects = {});

/// Each appends one information object.
void append_value(ByteVector& asdu, const PointValue& value);
void append_event(ByteVector& asdu, const PointEvent& event);

}  // namespace wabp

#pragma once

#include "platform/adapters/iec61850/ber.hpp"

namespace wabp {

inline constexpr std::uint8_t kBooleanDataTag = 0x83;
inline constexpr std::uint8_t kBitStringDataTag = 0x84;

/// A goosePdu (IEC 61850-8-1). After decoding, the views point into the frame.
struct GoosePdu {
  std::string_view gocb_ref;
  std::uint32_t time_allowed_to_live_ms = 0;
  std::string_view dat_set;
  std::string_view go_id;
  /// The time of the last change of `st_num`.
  Timestamp t;
  std::uint32_t st_num = 1;
  std::uint32_t sq_num = 0;
  /// Named `test` in the first edition.
  bool simulation = false;
  std::uint32_t conf_rev = 0;
  bool nds_com = false;
  std::uint32_t num_dat_set_entries = 0;
  /// One element for each entry.
  ByteSpan all_data;
  /// From the quality of `t`: the publisher's clock had neither failed nor lost its synchronization.
  bool is_clock_synchronized = true;
};

std::optional<GoosePdu> decode_goose(ByteSpan apdu);
FrameBuffer encode_goose(const GoosePdu& pdu);

/// `index` counts each member of a structure or array. Returns an empty element if there is no such value.
BerElement get_goose_entry(const GoosePdu& pdu, std::size_t index);

/// Changes with the data set's revision and name, and with the type and nesting of each member, but not with its
/// values.
std::size_t compute_layout_digest(const GoosePdu& pdu);

/// stNum and sqNum roll over to 1.
constexpr std::uint32_t increment_goose_counter(std::uint32_t counter) { return std::max(counter + 1, 1U); }

}  // namespace wabp

#pragma once

#include <fmt/core.h>
#include <boost/algorithm/hex.hpp>

#include "protocol/replication/log_record.hpp"

namespace wabp {

inline ByteVector parse_hex(std::string text) {
  std::erase(text, ' ');
  ByteVector bytes;
  boost::algorithm::unhex(text, std::back_inserter(bytes));
  return bytes;
}

inline constexpr const char* kStartFrame = "68 04 07 00 00 00";
inline constexpr const char* kTestFrame = "68 04 43 00 00 00";
/// A station interrogation of the broadcast address, from the originator 3.
inline constexpr const char* kInterrogationAsdu = "64 01 06 03 FFFF 000000 14";

/// A client's sequence numbers.
struct ClientFrames {
  ByteVector make_data_frame(const std::string& asdu_hex) {
    const ByteVector asdu = parse_hex(asdu_hex);
    ByteVector frame{0x68, static_cast<std::uint8_t>(4 + asdu.size())};
    append_encoded(frame, static_cast<std::uint16_t>(2 * sent_count++), static_cast<std::uint16_t>(2 * asdus.size()));
    frame.insert(frame.end(), asdu.begin(), asdu.end());
    return frame;
  }

  ByteVector make_acknowledgement() const {
    ByteVector frame = parse_hex("68 04 01 00");
    append_encoded(frame, static_cast<std::uint16_t>(2 * asdus.size()));
    return frame;
  }

  /// Adds the ASDUs of the frames that `bytes` complete.
  void add_bytes(ByteSpan bytes) {
    input.insert(input.end(), bytes.begin(), bytes.end());
    for (; input.size() >= 2 && input.size() >= input[1] + 2U;
         input.erase(input.begin(), input.begin() + input[1] + 2)) {
      if (input[1] > 4) {
        asdus.emplace_back(input.begin() + 6, input.begin() + input[1] + 2);
      }
    }
  }

  /// Returns the address and the quality descriptor of each object in the ASDUs of `type`, which is 1 or 30.
  std::vector<std::pair<int, int>> list_objects(int type) const {
    std::vector<std::pair<int, int>> objects;
    for (const ByteVector& asdu : asdus) {
      for (std::size_t offset = 6; asdu[0] == type && offset < asdu.size(); offset += type == 1 ? 4 : 11) {
        objects.emplace_back(asdu[offset] | asdu[offset + 1] << 8U | asdu[offset + 2] << 16U, asdu[offset + 3]);
      }
    }
    return objects;
  }

  bool is_interrogation_complete() const { return !asdus.empty() && asdus.back()[2] == 10; }

  std::size_t sent_count = 0;
  ByteVector input;
  std::vector<ByteVector> asdus;
};

}  // namespace wabp

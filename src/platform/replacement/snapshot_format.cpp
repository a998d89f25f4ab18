#include "platform/replacement/snapshot_format.hpp"

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

constexpr std::uint8_t kSnapshotVersion = 5;

}  // namespace

std::vector<std::uint8_t> encode_snapshot(const SubstationSnapshot& snapshot) {
  std::vector<std::uint8_t> bytes(sizeof kSnapshotVersion + get_encoded_size(snapshot));
  Encoder encoder(bytes);
  encoder.write(kSnapshotVersion);
  encoder.write(snapshot);
  return bytes;
}

std::optional<SubstationSnapshot> decode_snapshot(ByteSpan bytes) {
  Decoder decoder(bytes);
  if (decoder.read_value<std::uint8_t>() != kSnapshotVersion) {
    return std::nullopt;
  }
  auto snapshot = decoder.read_value<SubstationSnapshot>();
  return decoder.is_valid() && decoder.is_at_end() ? std::optional(std::move(snapshot)) : std::nullopt;
}

}  // namespace wabp

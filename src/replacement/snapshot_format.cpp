#include "replacement/snapshot_format.hpp"

#include "wire/codec.hpp"

namespace wabp {
namespace {

constexpr std::uint8_t kSnapshotVersion = 1;
/// The fields that release 0.1.0 sends.
constexpr std::size_t kRequiredFieldCount = 6;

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
  SubstationSnapshot snapshot;
  boost::pfr::for_each_field(snapshot, [&](auto& field, std::size_t index) {
    if (index < kRequiredFieldCount || !decoder.is_at_end()) {
      decoder.read(field);
    }
  });
  return decoder.is_valid() ? std::optional(std::move(snapshot)) : std::nullopt;
}

}  // namespace wabp
